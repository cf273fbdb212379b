#!/bin/bash
# Runs etcd members from a layout file. See README.md.
set -euo pipefail
kinds=etcd
# shellcheck source=deploy/lib.sh
. "$(dirname "$0")/lib.sh"
etcd=${ETCD:-$here/../bin/etcd}

scheme=http:// asking=() serving=()
if [[ -n ${KEYS:-} ]]; then
	KEYS=$(realpath "$KEYS") scheme=https://
	asking=(--cacert "$KEYS/ca.pem" --cert "$KEYS/cert.pem" --key "$KEYS/key.pem")
	for side in -- --peer-; do
		serving+=("${side}client-cert-auth" "${side}trusted-ca-file=$KEYS/ca.pem" "${side}cert-file=$KEYS/cert.pem" "${side}key-file=$KEYS/key.pem")
	done
	serving+=(--peer-cert-allowed-hostname=etcd.forkyard.internal)
fi

default_layout() {
	for i in 0 1 2; do echo "etcd$i 127.0.0.1 $((${BASE_PORT:-12379} + 2 * i))"; done
}

client_url() { echo "$scheme$(address "$1"):$(port "$1")"; }
peer_url() { echo "$scheme$(address "$1"):$(($(port "$1") + 1))"; }
post() { curl -sf --noproxy '*' -m 3 "${asking[@]}" "$(client_url "$1")/v3/$2" -d "$3"; }

# ask NAME PATH JSON: posts to the first member but NAME that agrees.
ask() {
	local other
	for other in $(members etcd); do
		if [[ $other != "$1" ]] && post "$other" "$2" "$3"; then return; fi
	done
	return 1
}

# entry NAME: what a quorum knows of the member, as JSON; empty if it is not one.
entry() {
	ask "$1" cluster/member/list '{"linearizable":true}' | { grep -o "{\"ID\":[^}]*\"$(peer_url "$1")\"[^}]*}" || true; }
}
id_in() { cut -d'"' -f4 <<<"$1"; }

remove() {
	local old list
	# A learner that has yet to start, and so has no name, would exit if the members changed.
	list=$(ask "$1" cluster/member/list '{"linearizable":true}') || return
	! grep -o '{"ID":[^}]*isLearner[^}]*}' <<<"$list" | grep -v -e '"name"' -e "\"$(peer_url "$1")\"" >/dev/null || return
	old=$(entry "$1") || return
	[[ -z $old ]] || ask "$1" cluster/member/remove "{\"ID\":\"$(id_in "$old")\"}" >/dev/null
}

add_learner() {
	local new
	new=$(entry "$1") || return
	[[ -n $new ]] || ask "$1" cluster/member/add "{\"peerURLs\":[\"$(peer_url "$1")\"],\"isLearner\":true}" >/dev/null
}

# etcd refuses to promote a learner until it has caught up.
promote() {
	local now
	now=$(entry "$1") || return
	[[ $now != *isLearner* ]] || ask "$1" cluster/member/promote "{\"ID\":\"$(id_in "$now")\"}" >/dev/null
}

others_suffice() { remove "$1"; }

format() { :; }

# The old identity has cast votes that this disk does not remember, so it is
# retired, and the member comes back as a learner with a new one.
reformat() {
	retry remove "$1"
	retry add_learner "$1"
	touch "$dir/$1/joined"
}

# present NAME: the members of the layout that a quorum knows. One that joins must be told just those.
present() {
	local name list
	list=$(ask "$1" cluster/member/list '{"linearizable":true}') || return
	for name in $(members etcd); do [[ $list != *\"$(peer_url "$name")\"* ]] || echo "$name"; done
}

serve() {
	[[ -x $etcd ]] || die "$etcd is missing: run '$0 build'"
	local name all state=new peers=()
	all=$(members etcd)
	if [[ -e $dir/$1/joined && ! -e $dir/$1/data/member/wal ]]; then
		sleep 1 # for a removal that was on its way when this learner was added
		all=$(retry present "$1")
	fi
	for name in $all; do peers+=("$name=$(peer_url "$name")"); done
	if [[ -e $dir/$1/joined ]]; then
		state=existing
		(until promote "$1"; do kill -0 $$ && sleep 0.5 || exit; done) &
	fi
	exec "$etcd" --name "$1" --data-dir "$dir/$1/data" --log-level warn "${serving[@]}" \
		--listen-client-urls "$(client_url "$1")" --advertise-client-urls "$(client_url "$1")" \
		--listen-peer-urls "$(peer_url "$1")" --initial-advertise-peer-urls "$(peer_url "$1")" \
		--initial-cluster "$(IFS=,; echo "${peers[*]}")" --initial-cluster-state "$state" \
		--quota-backend-bytes $((8 << 30)) --max-txn-ops 1024 --max-request-bytes $((8 << 20)) \
		--auto-compaction-mode periodic --auto-compaction-retention 5m --grpc-keepalive-min-time 1s
}

# Only a voter that has caught up answers a linearizable read.
await() {
	local name awaited
	if [[ $verb == replace ]]; then awaited=$names; else awaited=$(members etcd); fi # another may be out too
	for name in $awaited; do retry post "$name" kv/range '{"key":"AA=="}' >/dev/null; done
}

if [[ ${1:-} == build ]]; then
	cd "$here/.."
	go build -o "$(dirname "$etcd")/etcdutl" go.etcd.io/etcd/etcdutl/v3
	exec go build -o "$etcd" go.etcd.io/etcd/server/v3
fi
(($# >= 2)) || die "usage: $0 build | DIR up|create|start|run|stop|replace|wait|url [NAME...]"
etcd=$(realpath -m "$etcd")
export ETCD=$etcd
open_dir "$1"
shift
if [[ -z ${KEYS:-} ]] && starts "$1"; then refuse_strangers etcd "set KEYS"; fi
case $1 in
url) join $scheme etcd ;;
*) dispatch "$@" ;;
esac
