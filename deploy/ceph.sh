#!/bin/bash
# Runs Ceph with an S3 gateway from a layout file, without installing it. See README.md.
set -euo pipefail
kinds='mon|mgr|osd|rgw'
# shellcheck source=deploy/lib.sh
. "$(dirname "$0")/lib.sh"
root=$(realpath -m "${CEPH_ROOT:-${FORKYARD_CACHE:-$HOME/.cache/forkyard}/ceph}")
export CEPH_ROOT=$root
libs=$root/usr/lib/$(uname -m)-linux-gnu
access=${S3_ACCESS_KEY:-forkyard}
[[ -z ${KEYS:-} ]] || KEYS=$(realpath "$KEYS")

# Unpacks Ceph and all that it needs, but for the C library, which must be the machine's own.
fetch() {
	[[ -d $root ]] && return
	mkdir -p "$(dirname "$root")"
	local work deb packages
	work=$(mktemp -d "$root.XXXX")
	chmod 755 "$work"
	mapfile -t packages < <(apt-get install -s --no-install-recommends -o Dir::State::status=/dev/null \
		ceph-mon ceph-osd ceph-mgr radosgw ceph-common | awk '/^Inst/ && $2 != "libc6" && $2 !~ /perl/ { print $2 }')
	((${#packages[@]})) || die "apt knows no Ceph packages: run apt-get update"
	(cd "$work" && apt-get download -qq -o APT::Sandbox::User="$(id -un)" "${packages[@]}")
	for deb in "$work"/*.deb; do dpkg -x "$deb" "$work/root"; done
	rm -rf "$work"/root/usr/share/{doc,man,locale}
	mv -T "$work/root" "$root" || [[ -d $root ]]
	rm -rf "$work"
}

default_layout() {
	local i base=${BASE_PORT:-13300}
	for i in 0 1 2; do echo "mon$i 127.0.0.1 $((base + i))"; done
	for i in 0 1; do echo "rgw$i 127.0.0.1 $((base + 4 + i))"; done
	echo "mgr0 127.0.0.1 $((base + 10))"
	for i in 0 1 2 3; do echo "osd$i 127.0.0.1 $((base + 20 + 10 * i))"; done
}

# Every machine derives the same id from the layout, so none has to hand it out.
fsid() { join '' mon | md5sum | sed -E 's/(.{8})(.{4})(.{4})(.{4})(.{12}).*/\1-\2-\3-\4-\5/'; }

# make_secrets OUT: one from which Ceph's own keys derive, and one for S3's clients.
make_secrets() {
	local name draft
	draft=$(mktemp -d "$1.XXXX")
	for name in ceph-secret s3-secret; do (umask 077 && od -An -N20 -tx1 /dev/urandom | tr -d ' \n' >"$draft/$name"); done
	sync "$draft"/*
	mv -T "$draft" "$1" 2>/dev/null || rm -r "$draft" # another has made them
	[[ -s $1/s3-secret ]] || die "$1 exists already, and has no secrets"
}

# Sets $secrets to their directory, or to nothing for a cluster that lets anybody in. One that was made so stays so.
find_secrets() {
	secrets=${KEYS:-$dir/secrets}
	if grep -qs 'auth_cluster_required = none' ceph.conf; then
		secrets=
	elif [[ -s $secrets/s3-secret ]]; then
		return
	elif grep -qs 'auth_cluster_required = cephx' ceph.conf; then
		die "$secrets has no secrets: set KEYS as when this cluster was made"
	elif insecure || exposed "$kinds"; then
		secrets=
	else
		secrets=$dir/secrets
		[[ -s $secrets/s3-secret ]] || make_secrets "$secrets"
		return
	fi
	refuse_strangers "$kinds" "give every machine of a new cluster KEYS from '$(basename "$0") secrets'"
}

# key ENTITY: every machine derives the same, so none has to hand it out. The header says: AES, no date, 16 bytes.
key() {
	local bytes
	bytes=$({ cat "$secrets/ceph-secret" && echo " $1"; } | sha256sum | cut -c1-32 | sed 's/../\\x&/g')
	printf '%b' "\x01\0\0\0\0\0\0\0\0\0\x10\0$bytes" | base64
}

# keyring ENTITY...
keyring() {
	local entity
	for entity; do
		printf '[%s]\nkey = %s\n' "$entity" "$(key "$entity")"
		printf 'caps %s = "allow *"\n' mon osd mgr
	done
}

entity() {
	case $1 in
	rgw*) echo "client.$1" ;;
	*) echo "${1:0:3}.${1:3}" ;;
	esac
}

write_keyring() {
	local name entities=(mon. client.admin)
	[[ -s $secrets/ceph-secret ]] || die "$secrets has no ceph-secret"
	for name in $(members 'mgr|osd|rgw'); do entities+=("$(entity "$name")"); done
	(umask 077 && keyring "${entities[@]}" >"keyring.$$")
	mv "keyring.$$" keyring
}

configure() {
	local name domain=osd leaf=0 auth=none keyring=/dev/null mode=crc osds
	osds=$(members osd | wc -l)
	if [[ -n $secrets ]]; then
		write_keyring
		auth=cephx keyring=$dir/keyring
		# Ceph's messages carry keys too, its own and S3's.
		if exposed "$kinds"; then mode=secure; fi
	fi
	if (($(join '' osd | tr , '\n' | cut -d: -f1 | sort -u | wc -l) >= 3)); then domain=host leaf=1; fi
	cat >"ceph.conf.$$" <<-CONF
		[global]
		fsid = $(fsid)
		mon_host = $(join v2: mon)
		ms_bind_msgr1 = false
		$(printf "ms_%s_mode = $mode\n" cluster service client mon_cluster mon_service mon_client)
		auth_cluster_required = $auth
		auth_service_required = $auth
		auth_client_required = $auth
		auth_allow_insecure_global_id_reclaim = false
		keyring = $keyring
		run_dir = $dir
		admin_socket = ""
		log_file = $dir/log/\$name.log
		mon_cluster_log_file = $dir/log/cluster.log
		mon_cluster_log_file_level = info
		crash_dir = $dir/log/crash
		debug_rgw = 0
		debug_rocksdb = 1
		plugin_dir = $libs/ceph
		erasure_code_dir = $libs/ceph/erasure-code
		osd_class_dir = $(dirname "$(find "$root/usr/lib" -name 'libcls_rgw.so' -print -quit)")
		mgr_module_path = $root/usr/share/ceph/mgr
		mgr_initial_modules = iostat
		mon_data = $dir/mon\$id/data
		mgr_data = $dir/mgr\$id
		osd_data = $dir/osd\$id
		rgw_data = $dir
		# A monitor exits at this many whole percent free. With 1 it did so with 4 GB left on a large disk.
		mon_data_avail_crit = 0
		mon_max_pg_per_osd = 1000

		osd_pool_default_size = 3
		osd_pool_default_min_size = 2
		osd_pool_default_pg_num = 8
		osd_pool_default_pg_autoscale_mode = off
		osd_crush_chooseleaf_type = $leaf
		osd_objectstore = bluestore
		bluestore_block_create = true
		bluestore_block_size = $((${OSD_GIB:-8} << 30))
		# Each blob of a write counts as a seek. With blobs of 64 KiB, a disk that claims to rotate takes one pack at a time.
		bluestore_max_blob_size = 524288
		osd_memory_target = $((${OSD_MEMORY_MIB:-1024} << 20))

		# A silent daemon stalls S3 for 6-9 s with these, and for about 30 s without.
		mon_osd_reporter_subtree_level = $domain
		osd_heartbeat_interval = 1
		osd_heartbeat_grace = 4
		osd_mon_report_interval = 1
		mon_osd_adjust_heartbeat_grace = false
		mon_client_ping_interval = 1
		mon_client_ping_timeout = 3
		mon_client_hunt_interval = 1
		mon_lease = 2
		mon_election_timeout = 2
		# An OSD that was cut off and marked down five times would otherwise exit.
		osd_max_markdown_count = 1000
		# Virtual disks claim to rotate, which slows recovery to a few objects a second.
		osd_recovery_sleep_hdd = 0
		osd_max_backfills = 8
		# Each write takes its index shard's lock twice, so one slow OSD allows a shard 20 a second. With the default of 11 shards, 400 hosts
		# queued for a minute there. Those that waited then kept all other requests from that OSD. See journal/runs/fleet-table.md.
		rgw_override_bucket_index_max_shards = $((osds > 11 ? 2 * osds + 1 : 11))
		osd_client_message_cap = 0
		# Deleted packs give their space back in minutes, not hours.
		rgw_gc_obj_min_wait = 60
		rgw_gc_processor_period = 60

		[osd]
		# Relative, because a socket's path is short. Without one, "ceph tell" hangs.
		admin_socket = osd\$id.asok
		${OSD_DISKS:+bluestore_block_path = $OSD_DISKS\$id}
	CONF
	mv "ceph.conf.$$" ceph.conf
}

# The environment is for Ceph's programs only: the machine's own must not load these libraries.
ceph_env() {
	inside=(env "LD_LIBRARY_PATH=$libs:$libs/ceph:$root/usr/lib:${libs/\/usr\/lib\//\/lib\/}" "PATH=$root/usr/bin:$PATH"
		"PYTHONHOME=$root/usr" PYTHONDONTWRITEBYTECODE=1 "CEPH_CONF=$dir/ceph.conf")
}
ceph() { timeout 20 "${inside[@]}" python3 "$root/usr/bin/ceph" "$@"; }
rgw_admin() { timeout 60 "${inside[@]}" radosgw-admin "$@"; }

make_mon() {
	local founders=()
	if [[ -n $secrets ]]; then
		keyring mon. client.admin >"$dir/$1/founders"
		founders=(--keyring "$dir/$1/founders")
	fi
	"${inside[@]}" ceph-mon --mkfs -i "${1#mon}" --monmap "$dir/$1/monmap" "${founders[@]}"
}

# enrol NAME: tells the monitors the key of a manager or a gateway.
enrol() { [[ -z $secrets ]] || keyring "$(entity "$1")" | ceph auth import -i -; }

# new_osd UUID NAME
new_osd() {
	if [[ -z $secrets ]]; then
		ceph osd new "$1" "${2#osd}"
	else
		echo "{\"cephx_secret\": \"$(key "$(entity "$2")")\"}" | ceph osd new "$1" "${2#osd}" -i -
	fi
}

make_osd() {
	local uuid
	uuid=$(</proc/sys/kernel/random/uuid)
	retry new_osd "$uuid" "$1"
	"${inside[@]}" ceph-osd -i "${1#osd}" --mkfs --osd-uuid "$uuid"
}

retire_osd() { ceph osd down "${1#osd}" && ceph osd destroy "${1#osd}" --yes-i-really-mean-it; }

# One gateway makes the pools and the user, while the others wait.
make_store() {
	local osds groups=32
	osds=$(members osd | wc -l)
	while ((groups < 16 * osds)); do groups=$((2 * groups)); done
	retry osds_up
	retry ceph osd pool create default.rgw.buckets.data "$groups"
	retry ceph osd pool create default.rgw.buckets.index $((groups / 4))
	retry make_user
	retry ceph config-key set forkyard/ready yes
}

make_user() {
	rgw_admin user create --uid=forkyard --display-name=forkyard --access-key="$access" --secret="$secret" >/dev/null ||
		rgw_admin user info --uid=forkyard >/dev/null
}

format() {
	local name all=()
	case $1 in
	mon*)
		for name in $(members mon); do all+=(--addv "${name#mon}" "[v2:$(address "$name"):$(port "$name")]"); done
		"${inside[@]}" monmaptool --create --fsid "$(fsid)" "${all[@]}" "$dir/$1/monmap"
		make_mon "$1"
		;;
	osd*) make_osd "$1" ;;
	mgr*) retry enrol "$1" ;;
	rgw*)
		retry enrol "$1"
		if [[ $1 == "$(members rgw | sed -n 1p)" ]]; then make_store; else retry ceph config-key exists forkyard/ready; fi
		;;
	esac
}

others_suffice() { [[ $1 != mon* ]] || ceph mon getmap -o "$dir/$1.monmap"; }

# A new monitor copies the quorum's store before it votes. A new OSD serves a
# placement group only once it holds it, or can fetch what is asked for.
reformat() {
	case $1 in
	mon*) retry ceph mon getmap -o "$dir/$1/monmap" && make_mon "$1" ;;
	osd*) retry retire_osd "$1" && make_osd "$1" ;;
	mgr* | rgw*) retry enrol "$1" ;;
	esac
}

serve() {
	local at first
	at=$(address "$1") first=$(port "$1")
	local bind=(--public-addr "$at" --cluster-addr "$at" --ms-bind-port-min "$first" --ms-bind-port-max $((first + 9)))
	case $1 in
	mon*) exec "${inside[@]}" ceph-mon -f -i "${1#mon}" --public-addr "v2:$at:$first" ;;
	mgr*) exec "${inside[@]}" ceph-mgr -f -i "${1#mgr}" "${bind[@]}" ;;
	osd*) exec "${inside[@]}" ceph-osd -f -i "${1#osd}" "${bind[@]}" --crush-location "root=default host=at-${at//./-}" ;;
	rgw*) exec "${inside[@]}" radosgw -f -n "client.$1" --rgw-frontends "beast endpoint=$at:$first tcp_nodelay=1" ;;
	esac
}

osds_up() { [[ $(ceph osd stat 2>/dev/null) == *" $(members osd | wc -l) up"* ]]; }
all_vote() { (($(ceph quorum_status 2>/dev/null | grep -o '"quorum":[^]]*' | tr , '\n' | wc -l) == $(members mon | wc -l))); }
all_clean() { [[ $(ceph pg stat 2>/dev/null) =~ ^[0-9]+\ pgs:(,?\ [0-9]+\ active\+clean(\+scrubbing(\+deep)?)?)+\; ]]; }

# Statistics lag, so "clean" is believed only once each OSD has sent in its own.
reported() {
	local seq
	seq=$(ceph osd last-stat-seq "osd.$1") && ((seq >= $2))
}
flush_stats() {
	local seq
	seq=$(ceph tell "osd.$1" flush_pg_stats) && retry reported "$1" "$seq"
}

await() {
	local name flushes=()
	for name in $(members rgw); do
		retry curl -sf --noproxy '*' -m 2 -o /dev/null "http://$(address "$name"):$(port "$name")"
	done
	retry all_vote
	retry osds_up
	for name in $(members osd); do
		retry flush_stats "${name#osd}" &
		flushes+=($!)
	done
	for name in "${flushes[@]}"; do wait "$name"; done
	retry all_clean
}

if [[ ${1:-} == fetch ]]; then
	fetch
	echo "$root"
	exit
fi
if [[ ${1:-} == secrets ]]; then
	make_secrets "${2:?name a new directory for them}"
	exit
fi
(($# >= 2)) || die "usage: $0 fetch | secrets OUT | DIR up|create|start|run|stop|replace|wait|url|cli [NAME...]"
open_dir "$1"
shift
if [[ $1 == stop ]]; then
	dispatch "$@"
	exit
fi
find_secrets
secret=${S3_SECRET_KEY:-forkyard-secret}
[[ -n ${S3_SECRET_KEY:-} || -z $secrets ]] || secret=$(<"$secrets/s3-secret")
if [[ $1 == url ]]; then
	echo "s3://$access:$secret@$(join '' rgw)/${2:-forkyard}?tls=0"
	exit
fi
[[ -d $root ]] || die "Ceph is not in $root: run '$0 fetch', or copy that directory from a machine that did"
[[ ceph.conf -nt layout ]] || configure
ceph_env
case $1 in
cli) ceph "${@:2}" ;;
*) dispatch "$@" ;;
esac
