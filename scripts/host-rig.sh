#!/bin/bash
# The main job at a quarter of its size, with the full job's load on each core. journal/host-rig.md describes the report.
# Needs root, cgroup v1, 8 idle cores and 2 more for the slow disk, 32 GiB of memory and 30 GB of free disk.
#
#   scripts/host-rig.sh slow SEED     run on a disk that takes a burst of 2 GiB and then 80 MiB/s, and reads four times as fast
#   scripts/host-rig.sh fast SEED     run on the disk as it is
#   scripts/host-rig.sh all [SEED]    both
#   scripts/host-rig.sh prepare SEED  only install, build, touch the memory and measure the floor, as a seed's first run does
#
# A run prints a line of JSON, which it adds to $WORK/runs.jsonl, and then its main figures. WORK decides which disk is used.
# BINARY is another build to measure, with this checkout's driver. CORES (the first 8) is a list for taskset.
# DISK_MIB (80), BURST_MIB (2048), DISK_GIB (32) and FILE_SYSTEM (ext4, or xfs) change the slow disk.
# DISK_TEST is for how many seconds the disk's speed is measured: 20 before each slow run, and 40 once for the real disk.
# TASKS (12), INTERVAL (4s between groups), MEMORY (4608MiB a host), CEILING (24G for everything) and LIMIT (480 seconds) change the size.
# STORE (directory) is as for performance.sh, SAMPLES (0) adds probes, and FASTER (1) divides all thinking.
set -euo pipefail
repo=$(cd "$(dirname "$0")/.." && pwd)
performance=$repo/scripts/performance.sh
export WORK=${WORK:-/var/tmp/forkyard-host-rig}
tasks=${TASKS:-12}
store=${STORE:-directory}
file_system=${FILE_SYSTEM:-ext4}

prepare() {
	"$repo/scripts/install.sh" debian python3 curl procps
	[[ $file_system != xfs ]] || "$repo/scripts/install.sh" debian xfsprogs
	[[ $store == directory ]] || "$repo/deploy/ceph.sh" fetch
	PYTHONPATH=$repo/scripts python3 -Bc 'import rig; rig.build("slowdisk")'
	local list='import os; print(*sorted(os.sched_getaffinity(0)), sep=",")'
	cores=$(taskset -c "${CORES:-$(python3 -c "$list" | cut -d, -f-8)}" python3 -c "$list")
	# A floor is saved for a number of cores, so it is measured on the rig's.
	local floor=$WORK/floor-$tasks-$1-$cores.json
	[[ ! -s $floor ]] || return 0
	TOUCH_GIB=${TOUCH_GIB:-24} "$performance" touch_memory
	taskset -c "$cores" "$repo/bin/forkyard" bench floor --tasks "$tasks" --seed "$1" --json >"$floor"
}

run() {
	local disk=$1 cap=$2 seed=$3 out
	prepare "$seed" >&2
	out=$(mktemp -d "$WORK/$disk-$seed.XXXX")
	mkdir "$out/rig"
	ln -s "$(realpath "${BINARY:-$repo/bin/forkyard}")" "$out/rig/forkyard"
	WORK=$out MEMORY=${MEMORY:-4608MiB} HOST_CACHE=${HOST_CACHE:-2GiB} exec python3 -B "$repo/scripts/host_rig.py" \
		--out "$out" --log "$out/rig/$store-weight-$tasks-$seed.log" --record "$WORK/runs.jsonl" --cores "$cores" --ceiling "${CEILING:-24G}" \
		--disk-mib "$cap" --burst-mib "${BURST_MIB:-2048}" --disk-gib "${DISK_GIB:-32}" --disk-test "${DISK_TEST:-0}" --file-system "$file_system" -- \
		"$performance" run rig "$store" weight "$tasks" "$seed" --samples "${SAMPLES:-0}" --interval "${INTERVAL:-4s}" --faster "${FASTER:-1}" --hurry --verbose
}

# The slow disk is run although the fast one failed.
all() {
	local seed=${1:-$SRANDOM} status=0
	"$0" fast "$seed" || status=$?
	"$0" slow "$seed" || status=$?
	return $status
}

mkdir -p "$WORK"
case ${1:-}/$# in
all/[12] | prepare/2) "$@" ;;
fast/2) run fast 0 "$2" ;;
slow/2) run slow "${DISK_MIB:-80}" "$2" ;;
*) sed -n '2,15s/^# \?//p' "$0" >&2 && exit 2 ;;
esac
