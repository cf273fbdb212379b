box=$(forkyard create --label run=fork)
forkyard exec "$box" -- 'echo 1 >/state; touch /doomed'
snap=$(forkyard snapshot "$box")
children=($(forkyard fork "$snap" -n 3))
is ${#children[@]} 3
forkyard exec "${children[0]}" -- 'echo 22 >/state; rm /doomed; touch /new'
is "$(forkyard diff "${children[0]}" --json | json '[c["kind"] + c["path"] for c in j]' | tr -d "[]',")" "removed/doomed added/new modified/state"
is "$(forkyard tree --label run=fork)" "base  image*─ $snap  snapshot of $box*─ ${children[2]}  live on host*"
is "$(forkyard __complete fork "${snap:0:8}" 2>/dev/null)" "$snap*"

# Debugging sees the rollout as it is, and leaves no trace.
is "$(echo 'cat /state; rm /state' | forkyard debug "${children[0]}")" 22
is "$(forkyard exec "${children[0]}" -- cat /state)" 22
is "$(forkyard ls -q --label run=fork | wc -l) $(forkyard ls -qs --label run=fork)" "4 $snap"

forkyard rollback "${children[0]}" "$snap"
forkyard park "${children[0]}"
is "$(forkyard pause --label run=fork)" "Paused 4 sandboxes*"
is "$(forkyard ls --label run=fork --json | json '{x["state"] for x in j}')" "{'paused'}"
forkyard evict
is "$(forkyard resume "${children[0]}" --host host1 --json | json 'j[0]["host"]')" host1
is "$(forkyard exec "${children[0]}" -- cat /state)" 1
forkyard update "${children[0]}" --ttl 1h

forkyard rm --label run=fork --snapshots
is "$(forkyard tree --label run=fork)" ""
fails 1 "no sandbox or snapshot" forkyard rm "$snap"
forkyard rm --force "$snap"
