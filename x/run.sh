#!/bin/bash
# run.sh SEED VIEW: the rig at half size on 32 cores, then its timeline or its CPU account.
export WORK=/var/tmp/rig-$(basename $PWD) CORES=0-31 TASKS=${TASKS:-24} FASTER=${FASTER:-2} INTERVAL=1s MEMORY=${MEMORY:-8704MiB} HOST_CACHE=${HOST_CACHE:-4GiB} CEILING=110G STORE=ceph-in-ram SAMPLES=${SAMPLES:-85} LIMIT=${LIMIT:-230}
rm -rf $WORK; mkdir -p $WORK
printf '#!/bin/bash\nif [[ $1 == up && $2 != --help ]]; then exec %s "$@" --monitor; fi\nexec %s "$@"\n' $PWD/bin/forkyard $PWD/bin/forkyard > $WORK/wrap; chmod +x $WORK/wrap
BINARY=$WORK/wrap scripts/host-rig.sh fast $1 >$WORK/json 2>$WORK/err & p=$!
await() { until grep -qs "$1" $WORK/*/rig/*[0-9].log; do kill -0 $p 2>/dev/null || return 1; sleep 0.3; done; }
rec() { [[ $VIEW != cpu ]] || perf record -N -q -e cpu-clock -F 49 -g -a -o $WORK/$1.data sleep 8 &>/dev/null; }
VIEW=$2
await 'INFO forking' && { ps -o pid,args -C exe,forkyard >$WORK/ps; sleep $((TASKS * 11 / 10 + 10 / FASTER - 10)); rec before; }
await 'answered again' && { sleep 1; rec after; }
if [[ -n $CUT ]]; then sleep $CUT; else await 'all are graded'; fi && for a in $(grep -h 'monitoring part=daemon' $WORK/*/run.*/yard/logs/host?.log | grep -o '127.0.0.1:[0-9]*'); do curl -sm 3 $a/metrics; done >$WORK/metrics
[[ -n $WHOLE ]] || for d in $(cat $(find /sys/fs/cgroup/memory -maxdepth 4 -name host-rig-$p)/cgroup.procs); do [[ $(tr '\0' ' ' </proc/$d/cmdline) != /*'forkyard bench weight'* ]] || kill -INT $d; done 2>/dev/null
wait $p || [[ -z $WHOLE ]] || tail -c 300 $WORK/err
if [[ $VIEW == cpu ]]; then python3 x/cpu.py $WORK/before.data $WORK/ps 4 >$WORK/1 & python3 x/cpu.py $WORK/after.data $WORK/ps 4 >$WORK/2; wait; cat $WORK/[12]
else python3 scripts/host_timeline.py $WORK/fast* --every ${EVERY:-4} | tail -n +2; fi | head -c 1500
awk -F'[" ]' '/^forkyard_policy_actions/{n[$2]+=$NF} /^forkyard_policy_wait_sec/{n["w"$2]+=$NF} END{for(k in n) if (k!~/drop_c|set_p/) printf "%s:%d ",k,n[k]}' $WORK/metrics
python3 -c "
import json,sys
j=json.load(open('$WORK/json'));r=j['rollouts'];print('ok',j['ok'],j.get('interrupted_commands'),'wait',j.get('group_wait_p50_ms'),j.get('group_wait_p99_ms'),'pause',j.get('pause_all_ms'),j.get('resume_all_ms'),'n',j.get('correct_rollouts'),'disk',*j['disk'].values(),'r',*r.values(),j.get('first_problem','')[:99])"
python3 - $WORK/*/rig/*[0-9].log <<'P'
import re,sys,time
end=None;W={};t=lambda l:time.mktime(time.strptime(l[:19],"%Y/%m/%d %H:%M:%S"))
for l in open(sys.argv[1]):
    if 'pausing everything' in l and W: print('at the pause: worst',int(max(W.values())),'mean',int(sum(W.values())/len(W)))
    if 'answered again' in l: end=t(l)+25
    m=re.search(r'call sandbox=(\S+) .*waited=([\d.]+)',l)
    if m and (not end or t(l)<=end): W[m[1]]=float(m[2])
print('25 s after: worst',int(max(W.values())),'mean',int(sum(W.values())/len(W)))
P
