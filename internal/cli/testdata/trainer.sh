box=$(forkyard create --label script=trainer)
task=$(forkyard snapshot $box)

forkyard exec $box --shell agent -- 'mkdir /repo; cd /repo; A=fix'
forkyard exec $box --shell agent --key turn-1 -- 'echo $A >>a'
forkyard exec $box --shell agent --key turn-1 -- 'echo $A >>a'
fails 125 'has started another command' forkyard exec $box --key turn-1 -- true
is "$(forkyard exec $box --keep 1,5 -- seq 1000 | xargs)" '1 ?... 3887 bytes left out ...? 1000'
is "$(forkyard exec $box --json -- true | json 'j["peak_memory"] > 0 and j["cpu_seconds"] > 0')" True

rollout=$(forkyard snapshot $box)
grader=$(forkyard fork $task --files /repo=$rollout --mount /all=$rollout --mount /part=$rollout:/repo)
is "$(forkyard exec $grader -- cat /repo/a /all/repo/a /part/a /proc/sys/kernel/domainname | xargs)" "fix fix fix $grader"

is "$(forkyard exec $grader --max-lost 1h,10% -- echo graded)" graded
job=$(forkyard exec $grader --max-lost 0s --detach -- 'until [ -e /graded ]; do sleep 0.05; done')
forkyard pause $grader
is "$(forkyard exec $grader --json -- touch /graded | json 'j["stalled_total"] > 0, j["connection_cut"]')" "True False"
fails 125 "was interrupted" forkyard attach $grader "$job"
fails 1 "write it as 1s" forkyard exec $grader --max-lost 1 -- true
fails 125 "from 0 to 100%" forkyard exec $grader --max-lost 200% -- true

forkyard update $box --label reward=none
forkyard rm --label script=trainer --snapshots
is "$(forkyard logs $box)" '*$ seq 1000*'
is "$(forkyard logs --label reward=none)" "== $box *\$ seq 1000*"
