#!/bin/bash
# Benchmarks a throwaway cluster on machines that reach no registry. See fleet/README.md.
set -euo pipefail
# shellcheck source=deploy/lib.sh
. "$(dirname "$0")/lib.sh"
top=$(dirname "$here")
export LC_ALL=C TZ=UTC

# deal PLAN ADDRESSES: cluster.sh's list of machines.
deal() {
	awk '
		{ sub(/#.*/, ""); sub(/\r$/, "") }
		!NF { next }
		FILENAME == ARGV[1] { n = $1; $1 = $2 = ""; while (n-- > 0) roles[wanted++] = $0; next }
		{ print $1 roles[given++] }
		END { if (given != wanted) { printf "the plan needs %d addresses, and there are %d\n", wanted, given >"/dev/stderr"; exit 1 } }' "$1" "$2"
}

# squeeze OUT DIR NAME...: a compressed tar, unless OUT is there already.
squeeze() { [[ -e $1 ]] || { tar -C "$2" -c "${@:3}" | zstd -qf -T0 -o "$1.part" && mv "$1.part" "$1"; }; }

bundle() {
	local list out cache=${FORKYARD_CACHE:-${XDG_CACHE_HOME:-$HOME/.cache}/forkyard}
	list=$(deal "$1" "$2")
	compgen -G "$cache/base-*.tar" >/dev/null || die "there is no base image in $cache: 'make demo' builds it"
	mkdir -p "$3/large"
	out=$(realpath "$3")
	(
		cd "$top"
		export CGO_ENABLED=0
		go build -ldflags=-w -o "$out/bin/forkyard" ./cmd/forkyard
		go build -ldflags=-w -o "$out/bin/faults" ./test/faults/cmd
		ETCD=$out/bin/etcd "$here/etcd.sh" build
	)
	squeeze "$out/large/ceph.tar.zst" "$("$here/ceph.sh" fetch)" .
	(cd "$cache" && squeeze "$out/large/base.tar.zst" . base-*.tar)
	rm -rf "$out/deploy" "$out/cluster"
	mkdir "$out/deploy" "$out/cluster"
	cp "$here"/*.sh "$here/sample.py" "$out/deploy"
	echo "$list" >"$out/cluster/machines"
	"$out/deploy/cluster.sh" "$out/cluster/machines" "$out/cluster/scratch" keys "$out/cluster/keys"
	rm -r "$out/cluster/scratch" "$out/cluster/keys/authority"
}

cluster() { "$here/cluster.sh" "$top/cluster/machines" "$dir" "$@"; }

ceph() { KEYS=$CLUSTER_KEYS/storage "$here/ceph.sh" "$dir" cli "$@"; }

# This machine's, each once, joined by +.
roles() {
	awk -v mine=" $(hostname -I) " '$1 ~ /^127\./ || index(mine, " " $1 " ") { for (i = 2; i <= NF; i++) print $i }' "$top/cluster/machines" | sort -u | paste -sd+
}

# unpack ROLE ARCHIVE TO
unpack() {
	[[ $(roles) != *$1* || -e $dir/$2.unpacked ]] || { mkdir -p "$3" && tar -C "$3" -xf "$top/large/$2.tar.zst" && touch "$dir/$2.unpacked"; }
}

sample() { cd "$dir" && exec nice -n -10 python3 -B "$here/sample.py"; }

# Sandboxes' mounts fill the kernel's own buffer in minutes.
kernel() { cd "$dir" && exec dmesg --follow --time-format iso --level emerg,alert,crit,err,warn; }

up() {
	unpack storage ceph "$FORKYARD_CACHE/ceph"
	unpack driver base "$FORKYARD_CACHE"
	spawn sample samples
	spawn kernel kernel
	cluster create
	# Ceph's wait asks every OSD, so one machine does it for all.
	cluster wait etcd gateway janitor host
	[[ -e $dir/rgw0.pid ]] || return 0
	# The balancer would move data about all through a new cluster's first half hour.
	retry ceph balancer off
	cluster wait storage
}

# Every daemon's log is kept. Ceph's own are large, so only its cluster's is.
collect() {
	mkdir -p "$1"
	echo "$(roles) $(nproc) $(uname -r) $(awk '/^cpu family/ { family = $4 } /^model\t/ { print family "/" $3; exit }' /proc/cpuinfo)" >"$1/machine"
	if compgen -G "$dir/driver*.json" >/dev/null; then cp "$dir"/driver*.json "$dir/log"; fi
	# tar exits with 1 if a log grows meanwhile.
	{ tar -C "$dir" -c --warning=no-file-changed --exclude='osd.*' --exclude='mon.*' --exclude='mgr.*' log || (($? == 1)); } | zstd -qf -15 -T0 -o "$1/log.tar.zst"
}

if [[ ${1:-} == bundle && $# == 4 ]]; then
	bundle "${@:2}"
	exit
fi
[[ $# -ge 2 && $1 != bundle ]] || die "usage: $0 bundle PLAN ADDRESSES OUT | DIR up | DIR collect OUT | DIR ceph ARG... | DIR COMMAND_OF_CLUSTER.SH..."
[[ -e $top/cluster/machines ]] || die "this is no bundle's copy of the script: make one with 'bundle'"
mkdir -p "$1/log"
dir=$(cd "$1" && pwd -P)
shift
export CLUSTER_KEYS=$top/cluster/keys FORKYARD_CACHE=$dir/cache OSD_GIB=${OSD_GIB:-19} FORKYARD_HOST_FLAGS=${FORKYARD_HOST_FLAGS:---memory 4GiB}
export FORKYARD_HOST_CORES=${FORKYARD_HOST_CORES-1}
case $1 in
up | sample | kernel) "$1" ;;
collect) collect "${2:?name a directory for what is collected}" ;;
ceph) "$@" ;;
stop)
	cluster "$@"
	(($# > 1)) || stop samples kernel
	;;
*) cluster "$@" ;;
esac
