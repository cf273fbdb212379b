#!/bin/bash
# Runs this machine's part of a whole cluster, from a list of machines. See README.md.
set -euo pipefail
# shellcheck source=deploy/lib.sh
. "$(dirname "$0")/lib.sh"
forkyard=${FORKYARD:-$here/../bin/forkyard}
all_roles=(etcd storage gateway janitor host)

# write_layout MACHINES: the same on every machine. Names follow the order of the list.
write_layout() {
	awk '
		function add(kind, port) { print kind count[kind]++, $1, port + 100 * on[kind, $1]++ }
		{ sub(/#.*/, "") }
		{
			for (i = 2; i <= NF; i++) {
				if ($i == "etcd") add("etcd", 2379)
				else if ($i == "gateway") add("gateway", 7780)
				else if ($i == "host") add("host", 7781)
				else if ($i == "janitor") add("janitor", 7782)
				else if ($i == "driver") add("driver", 0)
				else if ($i != "storage") { print FILENAME ": unknown role " $i >"/dev/stderr"; exit 1 }
				else {
					if (count["mon"] < 3 && !on["mon", $1]) add("mon", 3300)
					if (count["mgr"] < 2 && !on["mgr", $1]) add("mgr", 6800)
					if (!on["rgw", $1]) add("rgw", 7480)
					add("osd", 6810)
				}
			}
		}' "$1" >"$dir/layout.$$" || { rm "$dir/layout.$$"; exit 1; }
	if cmp -s "$dir/layout.$$" "$dir/layout"; then rm "$dir/layout.$$"; else mv "$dir/layout.$$" "$dir/layout"; fi
}

addresses() {
	local name
	for name in $(members "$1"); do address "$name"; done | paste -sd,
}

make_keys() {
	local role
	mkdir -p "$1"
	"$forkyard" keygen "$1/authority" >/dev/null
	for role in etcd gateway; do "$forkyard" keygen issue "$1/authority" "$1/$role" --role $role --names "$(addresses $role)" >/dev/null; done
	for role in janitor host; do "$forkyard" keygen issue "$1/authority" "$1/$role" --role $role >/dev/null; done
	"$here/ceph.sh" secrets "$1/storage"
	for role in janitor host; do cp -p "$1/storage/s3-secret" "$1/$role"; done
	mkdir -m 700 "$1/driver"
	cp "$1"/authority/{ca.pem,api-keys} "$1/driver"
}

client_env() {
	local scheme=https://
	# On loopback a gateway serves clients without TLS.
	[[ -n $keys && $(addresses gateway) != 127.* ]] || scheme=http://
	echo "export FORKYARD_URL=$(join $scheme gateway)"
	[[ -z $keys ]] || echo "export FORKYARD_CA=$keys/driver/ca.pem FORKYARD_API_KEY=$(head -1 "$keys/driver/api-keys")"
}

# for_role VERB ROLE: has the role's script do that with its daemons on this machine, if there are any.
for_role() {
	local verb=$1 kinds=$2 script=forkyard.sh mine
	case $2 in
	etcd) script=etcd.sh ;;
	storage) script=ceph.sh kinds='mon|mgr|osd|rgw' ;;
	gateway | janitor | host) ;;
	*) die "unknown role '$2'" ;;
	esac
	mapfile -t mine < <(local_members)
	((${#mine[@]} == 0)) || KEYS=${keys:+$keys/$2} "$here/$script" "$dir" "$verb" "${mine[@]}"
}

for_roles() {
	local verb=$1 role
	shift
	for role; do for_role "$verb" "$role"; done
}

# A host's warden holds its port until all is saved.
# shellcheck disable=SC2016 # the inner shell expands them
listens() { timeout 2 bash -c ': </dev/tcp/$0/$1' "$(address "$1")" "$(port "$1")" 2>/dev/null; }

# Hosts on other machines may be stopping too, and need this one's etcd and storage for that.
await_other_hosts() {
	local name end=$((SECONDS + patience))
	for name in $(members host); do
		! listens "$name" || echo "waiting for $name to stop" >&2
		while listens "$name"; do
			((SECONDS < end)) || die "$name still runs, so this machine's etcd and storage do too; to stop them all the same, name the roles"
			sleep 0.3
		done
	done
}

stop_machine() {
	for_role stop host
	[[ -z $(kinds='etcd|mon|osd|rgw' local_members) ]] || await_other_hosts
	for_roles stop janitor gateway storage etcd
}

all_hosts_are_live() {
	(($("$forkyard" status --quick --json 2>/dev/null | grep -c '"state": "live"') >= $(members host | wc -l)))
}

# bench PROFILE FLAG...: runs the benchmark as this machine's drivers, each into DIR/NAME.json.
bench() {
	local kinds=driver name drivers=() failed=0
	for name in $(local_members); do
		"$forkyard" bench "$@" --shard "${name#driver}/$(members driver | wc -l)" --record "$dir/log/$name" --json >"$dir/$name.json" 2>>"$dir/log/$name.log" &
		drivers+=($!)
	done
	((${#drivers[@]})) || die "this machine is no driver"
	for name in "${drivers[@]}"; do wait "$name" || failed=1; done
	return $failed
}

(($# >= 3)) || die "usage: $0 MACHINES DIR up|create|start|stop|wait [ROLE...] | keys OUT | env | ready [IMAGE] | bench PROFILE --seed N [FLAG...]"
mkdir -p "$2/log"
dir=$(cd "$2" && pwd -P) keys=${CLUSTER_KEYS:+$(realpath -m "$CLUSTER_KEYS")} verb=$3
write_layout "$1"
shift 3
if [[ -z $keys ]]; then
	if starts "$verb"; then refuse_strangers '[a-z]+' "make them with 'keys' and set CLUSTER_KEYS"; fi
	# All is on loopback, or that was asked for. Roles may each have a DIR of their own, and so could agree on no secret.
	export INSECURE=1
fi
case $verb in
up | create | start | wait | stop)
	[[ -n $(kinds='[a-z]+' local_members) ]] || die "the list has none of this machine's addresses: $(hostname -I)"
	(($#)) || [[ $verb == stop ]] || set -- "${all_roles[@]}"
	;;
ready | bench) eval "$(client_env)" ;;
esac
case $verb in
up)
	for_roles create "$@"
	for_roles wait "$@"
	;;
create | start | wait) for_roles "$verb" "$@" ;;
stop)
	(($#)) || stop_machine
	for ((i = $#; i > 0; i--)); do for_role stop "${!i}"; done
	;;
keys) make_keys "${1:?name a directory for the keys}" ;;
env) client_env ;;
ready)
	retry all_hosts_are_live
	"$forkyard" image import "${1:-base}" base
	;;
bench) bench "$@" ;;
*) die "unknown command '$verb'; see $here/README.md" ;;
esac
