#!/bin/bash
# box.sh build | box.sh "VARIANT OPTS"...: each call runs the next variant, at the full load of weight for half as long.
export WORK=/var/tmp/lab WAITS=/var/tmp/lab/waits
if [[ $1 == build ]]; then
	mkdir -p $WORK/lab
	make -s run-deps build && cp bin/forkyard $WORK/lab/ || exit 1
	[[ -e $WAITS ]] && exit
	(cd lab/waits && go build -o $WAITS .) || exit 1
	TOUCH_GIB=64 scripts/performance.sh prepare
	exit
fi
n=$(cat $WORK/n 2>/dev/null || echo 0); echo $((n + 1)) >$WORK/n
all=("$@"); read -r variant opts <<<"${all[n % $#]}"
rm -f $WORK/lab/*.log
MEMORY=8704MiB PEAK_AT=16 PEAK_FOR=13 LIMIT=400 python3 lab/peak.py "$WORK/lab/*-${SEED:-9041}.log" "$variant" $opts -- \
	scripts/performance.sh run lab ceph-in-ram weight 24 "${SEED:-9041}" --hurry --verbose --faster 2 --samples 250
