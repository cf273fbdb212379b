#!/bin/bash
# Reproduces docs/performance.md. Needs root, and an idle machine of 32 cores and 128 GiB with 65 GB of free disk.
#
#   scripts/performance.sh all OLD_COMMIT NEW_COMMIT [SEED SEED SEED]     everything, in over three hours
#   scripts/performance.sh steps OLD_COMMIT NEW_COMMIT [SEED SEED SEED]   only list what that runs
#
# Or step by step. Each measurement prints one line of JSON, and adds it to $WORK/runs.jsonl.
#
#   scripts/performance.sh prepare COMMIT...        install, build, and touch TOUCH_GIB (112) of memory
#   scripts/performance.sh floor TASKS SEED
#   scripts/performance.sh run COMMIT STORE PROFILE TASKS SEED [BENCH FLAGS]
#   scripts/performance.sh where COMMIT STORE TASKS SEED [BENCH FLAGS]     a run of weight, and a table of where its time went
#   scripts/performance.sh pool COMMIT STORE PROFILE TASKS
#   scripts/performance.sh density COMMIT TASKS SEED
#   scripts/performance.sh preemption COMMIT STORE TASKS SEED
#   scripts/performance.sh cold COMMIT
#   scripts/performance.sh runsc SEED
#   scripts/performance.sh plot
#
# Whether the main job passes on this checkout, with DELAY_MS added to each request to the store. It fails on any Interrupted.
#
#   scripts/performance.sh check DELAY_MS [PROFILE [TASKS [SEED]]]
#
# STORE is "directory", "ceph", "ceph-in-ram", which has its OSDs on tmpfs, or "ceph-in-ram-once", which also keeps
# one copy instead of three. A run is cut off after LIMIT seconds: 480, or 780 for density and check.
# DELAY_MS in the environment adds that to each request to Ceph, in any run.
# The disk's sustained speed is measured once, for 40 s, and kept in DISK_SPEED ($WORK/disk.json). Every report states it.
# RUN_DIR ($WORK) holds a run's cluster. STORE_DIR, if set, holds the store "directory" apart from it.
# A binary that is already at $WORK/COMMIT/forkyard is used as it is.
set -euo pipefail
repo=$(cd "$(dirname "$0")/.." && pwd)
work=${WORK:-/var/tmp/forkyard-performance}
# The same driver measures every commit.
driver=$repo/bin/forkyard
disk_speed=${DISK_SPEED:-$work/disk.json}

measure_disk() { [[ -s $disk_speed ]] || "$driver" bench disk "$work" --json >"$disk_speed"; }

record() { python3 "$repo/scripts/digest.py" "$@" | tee -a "$work/runs.jsonl"; }

prepare() {
	local commit
	"$repo/scripts/install.sh" debian python3 python3-venv curl procps
	make -s -C "$repo" run-deps build
	for commit; do
		[[ ! -x $work/$commit/forkyard ]] || continue
		mkdir -p "$work/$commit/source"
		git -C "$repo" archive "$commit" | tar -x -C "$work/$commit/source"
		make -s -C "$work/$commit/source" build
		mv "$work/$commit/source/bin/forkyard" "$work/$commit"
	done
	"$repo/deploy/ceph.sh" fetch >/dev/null
	# This builds the base image.
	"$driver" bench floor --profile smoke --tasks 1 &>"$work/log" || { cat "$work/log" >&2 && exit 1; }
	measure_disk
}

# A VM can be slow the first time that a page is used, and the first run would pay for it.
touch_memory() {
	python3 - "${TOUCH_GIB:-112}" <<-'PY'
		import ctypes, mmap, sys
		from concurrent.futures import ThreadPoolExecutor
		def touch(_):
		    pages = mmap.mmap(-1, 1 << 30, mmap.MAP_PRIVATE)
		    ctypes.memset(ctypes.byref(ctypes.c_char.from_buffer(pages)), 1, len(pages))
		    return pages
		list(ThreadPoolExecutor(16).map(touch, range(int(sys.argv[1]))))
	PY
}

floor() {
	measure_disk
	"$driver" bench floor --tasks "$1" --seed "$2" --disk "$disk_speed" --json 2>"$work/log" | record
}

# A host that is asked to stop pauses its sandboxes first, which after a run that was cut off is not worth the wait.
stop_cluster() {
	if [[ -n ${up:-} ]] && kill "$up"; then
		timeout 20 tail --pid "$up" -s 0.2 -f /dev/null || kill -KILL "$up"
		wait "$up" || true
	fi
	# The roles are in the session of `up`.
	[[ -z ${up:-} ]] || ps -o pid= --sid "$up" | xargs -r kill -KILL || true
	[[ ! -e $dir/ceph/layout ]] || "$repo/deploy/ceph.sh" "$dir/ceph" stop >&2 || true
	! mountpoint -q "$dir/ceph" || umount -l "$dir/ceph"
	jobs -p | xargs -r kill 2>/dev/null || true
	rm -rf "$dir" || { sleep 10 && rm -rf "$dir"; }
}

keep_one_copy() {
	local ceph=("$repo/deploy/ceph.sh" "$dir/ceph")
	"${ceph[@]}" cli config set global mon_allow_pool_size_one true
	"${ceph[@]}" cli osd pool set default.rgw.buckets.data size 1 --yes-i-really-mean-it
	"${ceph[@]}" wait
}

# The bench's own calls queue for room, so they hide refusals. This asks the host that the job starts on for one
# sandbox, without queueing, for as long as groups arrive there. It prints "admitted" or the error.
try_admission() {
	local log=$1 box
	until grep -qs forking "$log"; do sleep 1; done
	until grep -q 'pausing everything' "$log"; do
		if box=$(timeout 30 "$driver" create --host host0 2>&1); then
			echo admitted
			"$driver" rm "$box" &>/dev/null || true
		else
			head -1 <<<"${box:-no answer in 30 s}"
		fi
		sleep 1
	done
}

# Its log is $3.up.log.
start_cluster() {
	local binary=$1 store=$2 name=$3 delay=${DELAY_MS:-0} flags=()
	dir=$(mktemp -d "${RUN_DIR:-$work}/run.XXXX")
	trap stop_cluster EXIT
	mkdir "$dir/ceph"
	[[ $store != ceph-in-ram* ]] || mount -t tmpfs -o size=90% none "$dir/ceph"
	if [[ $store != directory ]]; then
		OSD_GIB=${OSD_GIB:-32} "$repo/deploy/ceph.sh" "$dir/ceph" up >&2
		[[ $store != *-once ]] || keep_one_copy >&2
		flags=(--store "$("$repo/deploy/ceph.sh" "$dir/ceph" url)")
	elif [[ -n ${STORE_DIR:-} ]]; then
		flags=(--store "$STORE_DIR")
	fi
	if ((delay > 0)); then
		[[ $store != directory ]] || { echo "DELAY_MS needs Ceph" >&2 && exit 2; }
		(cd "$repo" && go build -o "$dir/distant" ./scripts/distant)
		mkfifo "$dir/url"
		FORKYARD_STORE=${flags[1]} "$dir/distant" -delay "${delay}ms" >"$dir/url" &
		read -r 'flags[1]' <"$dir/url"
		proxy=$(sed -E 's|.*@([^,/]*).*|\1|' <<<"${flags[1]}")
	fi
	# Two caches of the default size do not fit the disk. The baseline has no such flag.
	[[ $("$binary" up --help) != *--host-cache* ]] || flags+=(--host-cache "${HOST_CACHE:-8GiB}")
	setsid "$binary" up --dir "$dir/yard" --listen 127.0.0.1:0 --hosts 2 --host-memory "${MEMORY:-16GiB}" "${flags[@]}" &>"$name.up.log" &
	up=$!
	until [[ -e $dir/yard/env ]]; do
		kill -0 $up || { cat "$name.up.log" >&2 && exit 1; }
		sleep 0.2
	done
	# shellcheck source=/dev/null
	. "$dir/yard/env"
}

run() {
	local commit=$1 store=$2 profile=$3 tasks=$4 seed=$5 delay=${DELAY_MS:-0} status=0
	shift 5
	local binary=$work/$commit/forkyard name=$work/$commit/$store-$profile-$tasks-$seed
	((delay == 0)) || name=$work/$commit/$store+${delay}ms-$profile-$tasks-$seed
	[[ $* != *--from-scratch* ]] || name=$work/$commit/scratch-$tasks-$seed
	measure_disk
	start_cluster "$binary" "$store" "$name"
	while df -BG --output=avail "$dir" | tail -1; do sleep 2; done >"$name.disk" 2>/dev/null &
	rm -f "$name.log" "$name.admission"
	# Off, as its sandboxes add to the load; that cost was not measured. It shows when a host begins to refuse, so `density` turns it on.
	# See journal/full-host.md.
	if [[ -n ${TRY_ADMISSION:-} ]]; then try_admission "$name.log" >"$name.admission" & fi
	timeout -k 45 "${LIMIT:-480}" "$driver" bench "$profile" --tasks "$tasks" --seed "$seed" --disk "$disk_speed" --json "$@" >"$name.json" 2>"$name.log" &
	local bench=$!
	local watcher=
	if [[ -n ${watch:-} ]]; then
		"$repo/scripts/where.py" watch "$name" "$dir" $bench &
		watcher=$!
	fi
	# Just before the cut, which would cancel the calls that hang.
	timeout $((${LIMIT:-480} - 5)) tail --pid $bench -s 0.2 -f /dev/null || "$repo/scripts/goroutines.sh" "$dir/yard" | tee "$name.goroutines" >&2
	wait $bench || status=$?
	[[ -z $watcher ]] || wait $watcher
	record "commit=$commit" "store=$store" "delay_ms=$delay" "least_free_disk=$(sort -n "$name.disk" | awk 'NR == 1 { print $1 }')" \
		--log "$name.log" --admission "$name.admission" <"$name.json"
	return $status
}

where() {
	local watch=1 status=0
	"$repo/scripts/install.sh" debian linux-perf
	run "$1" "$2" weight "${@:3}" --verbose || status=$?
	"$repo/scripts/where.py" table "$work/$1/$2-weight-$3-$4"
	return $status
}

check() {
	[[ -e $work/checkout ]] || { prepare && touch_memory; }
	make -s -C "$repo" build
	install -D "$driver" "$work/checkout/forkyard"
	local profile=${2:-weight} tasks=47
	[[ $profile == weight ]] || tasks=4
	DELAY_MS=${1:?give a delay in ms} LIMIT=${LIMIT:-780} run checkout "${STORE:-ceph-in-ram}" "$profile" "${3:-$tasks}" "${4:-$SRANDOM}"
}

# Three copies of more than 47 tasks fit neither in memory nor on the disk. Probes would add the same CPU at every size.
density() { TRY_ADMISSION=1 LIMIT=${LIMIT:-780} run "$1" ceph-in-ram-once weight "$2" "$3" --samples 0; }

pool() {
	{ "$driver" bench merge --json "$work/$1/$2-$3-$4"-*.json || true; } | record "commit=$1" "store=$2"
}

# Only the pause and the resume of the main job, in a minute or two.
preemption() {
	(cd "$repo" && go build -o "$work/cost" ./test/cost)
	start_cluster "$work/$1/forkyard" "$2" "$work/$1/preemption"
	timeout "${LIMIT:-480}" "$work/cost" -preempt "$3" -seed "$4"
}

# What a cold host costs an ordinary program, with a store that is 30 ms away.
cold() {
	make -s -C "$repo" "$repo/.cache/venv/ready"
	[[ -d $work/packages ]] || "$repo/.cache/venv/bin/pip" install -q --target "$work/packages" pandas sympy
	DELAY_MS=${DELAY_MS:-30} start_cluster "$work/$1/forkyard" ceph-in-ram-once "$work/$1/cold"
	PATH=$work/$1:$PATH "$repo/.cache/venv/bin/python" "$repo/scripts/cold.py" "$work/packages" "$proxy" |
		while read -r line; do record "commit=$1" <<<"$line"; done
}

runsc() {
	"$repo/scripts/install.sh" debian runsc
	(cd "$repo" && go run ./scripts/runsc "$1") | record
}

plot() {
	[[ -d $work/venv ]] || python3 -m venv "$work/venv"
	"$work/venv/bin/pip" install -q matplotlib
	"$work/venv/bin/python" "$repo/scripts/plot_density.py" "$work/runs.jsonl" "$work/density.svg"
	echo "The figures are in $work/runs.jsonl, and the plot in $work/density.svg."
}

steps() {
	local old=$1 new=$2 seeds=("${3:-$SRANDOM}" "${4:-$SRANDOM}" "${5:-$SRANDOM}") seed commit tasks job
	for seed in "${seeds[@]}"; do printf 'floor %s\n' "47 $seed" "12 $seed"; done
	for job in "ceph-in-ram weight 47" "ceph weight 12" "directory chain 1"; do
		for seed in "${seeds[@]}"; do
			for commit in "$old" "$new"; do echo "run $commit $job $seed"; done
		done
		[[ $job == *chain* ]] || printf 'pool %s\n' "$old $job" "$new $job"
	done
	for tasks in 12 24 47 70; do echo "density $new $tasks ${seeds[0]}"; done
	printf "run $new directory weight 3 ${seeds[0]} %s\n" "--samples 0" --from-scratch
	echo "runsc ${seeds[0]}"
	echo plot
}

# A step that fails is reported, and the rest go on.
all() {
	local step
	"$0" prepare "$1" "$2"
	steps "$@" | while read -ra step; do
		"$0" "${step[@]}" </dev/null || echo "failed: ${step[*]}" >&2
	done
}

mkdir -p "$work"
case ${1:-} in
prepare)
	"$@"
	touch_memory
	;;
all | steps | check | floor | run | where | pool | density | preemption | cold | runsc | plot | touch_memory) "$@" ;;
*) sed -n '2,29s/^# \?//p' "$0" >&2 && exit 2 ;;
esac
