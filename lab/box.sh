#!/bin/bash
# box.sh build | box.sh "VARIANT OPTS"...: each call runs the next variant, at the full load of weight for half as long.
export WORK=/var/tmp/lab WAITS=/var/tmp/lab/waits
if [[ $1 == build ]]; then
	mkdir -p $WORK/lab
	make -s run-deps build && cp bin/forkyard $WORK/lab/ || exit 1
	[[ -e $WAITS ]] && exit
	(cd lab/waits && go build -o $WAITS .) || exit 1
	TOUCH_GIB=64 scripts/performance.sh prepare
	PYTHONPATH=scripts python3 -Bc 'import rig; rig.build("slowdisk")'
	exit
fi
n=$(cat $WORK/n 2>/dev/null || echo 0); echo $((n + 1)) >$WORK/n
all=("$@"); read -r variant opts <<<"${all[n % $#]}"
rm -f $WORK/lab/*.log
if [[ $variant == slow ]]; then # three rigs side by side, each MIB:VARIANT
	first=0
	for arm in $opts; do
		dir=$WORK/rig$first; mkdir -p $dir
		echo '{}' >"$dir/floor-12-7731-$(seq -s, $first $((first + 7))).json" # no floor is measured
		WORK=$dir CORES=$first-$((first + 7)) DISK_MIB=${arm%:*} DISK_TEST=5 LIMIT=330 taskset -c $first-$((first + 9)) \
			python3 lab/peak.py "$dir/slow-*/rig/*-7731.log" "${arm#*:},${arm%:*}" whole -- scripts/host-rig.sh slow 7731 >$dir/table 2>&1 &
		first=$((first + 10))
	done
	wait
	for dir in $WORK/rig*; do grep -v '^star' $dir/table | head -c 660; grep -q top16.*max $dir/table || tail -c 300 $dir/out; done
	exit
fi
MEMORY=8704MiB PEAK_AT=16 PEAK_FOR=13 LIMIT=400 python3 lab/peak.py "$WORK/lab/*-${SEED:-9041}.log" "$variant" $opts -- \
	scripts/performance.sh run lab ceph-in-ram weight 24 "${SEED:-9041}" --hurry --verbose --faster 2 --samples 250
