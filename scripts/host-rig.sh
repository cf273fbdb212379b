#!/bin/bash
# The main job at a quarter of its size, with the full job's load on each core. journal/host-rig.md describes the report.
# Needs root, cgroup v1, 8 idle cores, 32 GiB of memory and 25 GB of free disk.
#
#   scripts/host-rig.sh all [SEED]    all of the steps below, in turn
#   scripts/host-rig.sh prepare       install, build, and touch the memory that a run uses
#   scripts/host-rig.sh floor SEED    measure the floor, and save it for runs of that seed
#   scripts/host-rig.sh fast SEED     run on the disk as it is
#   scripts/host-rig.sh slow SEED     run with reads and writes capped at DISK_MIB (160) MiB/s each
#
# A run prints one line of JSON, and adds it to $WORK/runs.jsonl. WORK decides which disk is used.
# BINARY is another build to measure, with this checkout's driver. CORES (the first 8) is a list for taskset.
# TASKS (12), INTERVAL (4s between groups), MEMORY (4608MiB a host), CEILING (24G for everything) and LIMIT (480 seconds) change the size.
# STORE (directory) is as for performance.sh, SAMPLES (0) adds probes, and FASTER (1) divides all thinking.
set -euo pipefail
repo=$(cd "$(dirname "$0")/.." && pwd)
performance=$repo/scripts/performance.sh
export WORK=${WORK:-/var/tmp/forkyard-host-rig}
tasks=${TASKS:-12}
store=${STORE:-directory}
cores=${CORES:-$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:8], sep=",")')}
declare -A groups=()

prepare() {
	"$repo/scripts/install.sh" debian python3 curl procps
	make -s -C "$repo" run-deps build
	# This builds the base image.
	"$repo/bin/forkyard" bench floor --profile smoke --tasks 1 &>"$WORK/log" || { cat "$WORK/log" >&2 && exit 1; }
	TOUCH_GIB=${TOUCH_GIB:-24} "$performance" touch_memory
}

# A floor is saved for a number of cores, so it is measured on the rig's.
floor() { taskset -c "$cores" "$performance" floor "$tasks" "$1"; }

# The hosts make their cgroups beneath these, so that one ceiling and one clean-up cover everything.
make_groups() {
	local controller own
	for controller in blkio cpu cpuacct freezer memory pids; do
		own=$(awk -F: -v want=",$controller," 'index("," $2 ",", want) { print $3 }' /proc/self/cgroup)
		[[ -n $own ]] || { echo "the rig needs the $controller controller of cgroup v1" >&2 && exit 2; }
		groups[$controller]=/sys/fs/cgroup/$controller${own%/}/host-rig-$$
		mkdir -p "${groups[$controller]}"
	done
	echo "${CEILING:-24G}" >"${groups[memory]}/memory.limit_in_bytes"
	echo 32768 >"${groups[pids]}/pids.max"
}

# After a run that was interrupted, the cluster is still in the cgroups, and some of it may be frozen.
clean_up() {
	local group
	set +e
	jobs -p | xargs -r kill 2>/dev/null
	wait
	for _ in {1..100}; do
		for group in "${!groups[@]}"; do
			find "${groups[$group]}" -name cgroup.procs -exec cat {} + | xargs -r kill -KILL
			find "${groups[$group]}" -name freezer.state -exec sh -c 'echo THAWED >"$1"' - {} \;
			find "${groups[$group]}" -depth -type d -delete
			[[ -d ${groups[$group]} ]] || unset "groups[$group]"
		done 2>/dev/null
		((${#groups[@]})) || break
		sleep 0.2
	done
	((${#groups[@]} == 0)) || echo "could not remove ${groups[*]}" >&2
	rm -rf --one-file-system "$out"/run.* "$out/rig/forkyard"
}

run() {
	local disk=$1 cap=$2 seed=$3
	out=$(mktemp -d "$WORK/$disk-$seed.XXXX")
	trap clean_up EXIT
	trap 'exit 130' INT TERM
	make_groups
	install -D "${BINARY:-$repo/bin/forkyard}" "$out/rig/forkyard"
	WORK=$out MEMORY=${MEMORY:-4608MiB} HOST_CACHE=${HOST_CACHE:-2GiB} taskset -c "$cores" python3 -B "$repo/scripts/host_rig.py" \
		--out "$out" --log "$out/rig/$store-weight-$tasks-$seed.log" --cap-mib "$cap" --record "$WORK/runs.jsonl" \
		--blkio "${groups[blkio]}" --cpuacct "${groups[cpuacct]}" --memory "${groups[memory]}" --join "${groups[@]}" -- \
		"$performance" run rig "$store" weight "$tasks" "$seed" --samples "${SAMPLES:-0}" --interval "${INTERVAL:-4s}" --faster "${FASTER:-1}" --hurry --verbose &
	wait $!
}

# The slow disk is run although the fast one failed.
all() {
	local seed=${1:-$SRANDOM} status=0
	prepare
	floor "$seed"
	"$0" fast "$seed" || status=$?
	"$0" slow "$seed" || status=$?
	return $status
}

mkdir -p "$WORK"
case ${1:-}/$# in
all/[12] | prepare/1 | floor/2) "$@" ;;
fast/2) run fast 0 "$2" ;;
slow/2) run slow "${DISK_MIB:-160}" "$2" ;;
*) sed -n '2,14s/^# \?//p' "$0" >&2 && exit 2 ;;
esac
