#!/bin/bash
# Reproduces docs/performance.md: runs `weight` on two commits in turn, on fresh seeds, each beside its floor.
# Needs root and an idle machine. With --one it makes a single run of a built binary, and prints its report.
#
#   scripts/performance.sh OLD_COMMIT NEW_COMMIT [BENCH FLAGS]
#   scripts/performance.sh --one BINARY REPORT.json [BENCH FLAGS]
#
# MEMORY is each host's (16GiB). STORE is "ceph" or "directory". WORK is where the data goes.
set -euo pipefail
repo=$(cd "$(dirname "$0")/.." && pwd)
work=${WORK:-/var/tmp/forkyard-performance}
# The same driver measures every binary.
driver=$repo/bin/forkyard

one() {
	local binary=$1 report=$2 store=() up
	shift 2
	run=$(mktemp -d "$work/run.XXXX")
	if [[ ${STORE:-ceph} == ceph ]]; then
		"$repo/deploy/ceph.sh" fetch >/dev/null
		OSD_GIB=${OSD_GIB:-32} "$repo/deploy/ceph.sh" "$run/ceph" up
		store=(--store "$("$repo/deploy/ceph.sh" "$run/ceph" url)")
	fi
	"$binary" up --dir "$run/yard" --listen 127.0.0.1:0 --hosts 2 --host-memory "${MEMORY:-16GiB}" "${store[@]}" >"$run/log" 2>&1 &
	up=$!
	# shellcheck disable=SC2064 # the values are wanted now
	trap "kill $up; wait $up; [[ ! -d $run/ceph ]] || '$repo/deploy/ceph.sh' $run/ceph stop; rm -rf $run" EXIT
	until [[ -e $run/yard/env ]]; do
		kill -0 $up || { cat "$run/log" >&2 && exit 1; }
		sleep 0.2
	done
	# shellcheck source=/dev/null
	. "$run/yard/env"
	"$driver" bench weight --json "$@" >"$report" || true
	"$driver" bench merge "$report"
}

mkdir -p "$work"
if [[ ${1:-} == --one ]]; then
	one "${@:2}"
	exit
fi
(($# >= 2)) || { sed -n '2,8s/^# \?//p' "$0" >&2 && exit 2; }

make -s -C "$repo" run-deps build
commits=("$1" "$2")
shift 2
for i in 0 1; do
	rm -rf "${work:?}/$i" && mkdir "$work/$i"
	git -C "$repo" archive "${commits[i]}" | tar -x -C "$work/$i"
	make -s -C "$work/$i" build
done
for _ in 1 2 3; do
	seed=$SRANDOM
	for i in 0 1; do
		echo "== ${commits[i]}, seed $seed"
		"$0" --one "$work/$i/bin/forkyard" "$work/$i/$seed.json" --seed "$seed" --floor "$@" || true
	done
done
for i in 0 1; do
	echo "== ${commits[i]}, all three seeds"
	"$driver" bench merge "$work/$i"/[0-9]*.json || true
done
