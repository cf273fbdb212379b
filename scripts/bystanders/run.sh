#!/bin/bash
# run.sh build | extras | run
export PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$PWD/sdk/python/src:$PWD/../shared/round3/stress
S=scripts/bystanders P=$PWD/.v/bin/python
case $1 in
build)
	make -s run-deps build && scripts/install.sh debian nftables iproute2 python3-venv curl && python3 -m venv .v && .v/bin/pip -q install aiohttp multidict &&
		deploy/etcd.sh build && deploy/ceph.sh fetch && $P -c 'import cluster
with cluster.up("--hosts", "1", "--host-memory", "1GiB"): pass' ;;
extras)
	{ for a in "" --control "" --control; do echo -n "outgrow $a "; timeout 90 taskset -c 0-3 $P ../shared/round3/stress/outgrow.py $a 2>&1 | tail -1; done
	echo -n "outgrow 32 cores "; timeout 90 $P ../shared/round3/stress/outgrow.py 2>&1 | tail -1
	for a in "5s write 8GiB" "5s grow 2GiB"; do echo "wb $a"; timeout 120 taskset -c 0-4 $P $S/wb.py $a 2>&1 | tail -5 | cut -c1-220; done; } >extras.txt; true ;;
run)
	timeout 170 taskset -c 0-4 $P $S/by.py a.jsonl 0.9 >a.out 2>&1 &
	timeout 170 taskset -c 5-9 $P $S/by.py b.jsonl 0.9 >b.out 2>&1 &
	PIN=16 timeout 170 taskset -c 10-15 $P $S/by.py c.jsonl 1.6 >c.out 2>&1 &
	wait
	[[ ! -e extras.txt ]] || { head -c 850 extras.txt; tail -c +851 extras.txt >rest; mv rest extras.txt; echo; }
	for f in a b c; do echo "$f $(grep -a ^calm $f.out || tail -c 370 $f.out)"; done ;;
esac
