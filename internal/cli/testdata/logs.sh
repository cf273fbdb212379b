# The command log follows parking, forks, pauses and rollbacks, is bounded, and resumes nothing.
box=$(forkyard create)
forkyard exec "$box" -- 'echo prepared'
snap=$(forkyard snapshot "$box")
fails 3 "" forkyard exec "$box" -- 'seq 100000; printf "\e[2Jwhy" >&2; exit 3'
fails 125 "cannot work in" forkyard exec "$box" -w /nowhere -- echo "a b"
fails 125 "" forkyard exec "$box" --timeout 100ms -- sleep 60
forkyard exec "$box" -d -- 'sleep 600'
forkyard park "$box"
expected='*exit 0 after*$ echo prepared*| prepared*exit 3 after*| …*| 100000*! \[2Jwhy*failed*$ echo "a b"*/nowhere*exit 137*running*$ sleep 600'
is "$(forkyard logs "$box")" "$expected"
[[ $(forkyard logs "$box") != *$'\e'* ]]
is "$(forkyard logs "$box" --json | json 'j["entries"][1]["stdout_size"], j["saved"]')" "588895 False"
is "$(forkyard logs "$snap" --json | json 'len(j["entries"])')" 1

forkyard pause "$box" --hold
is "$(forkyard logs "$box")" "$expected"
child=$(forkyard fork "$box")
is "$(forkyard inspect "$box" | json 'j["state"]')" paused
forkyard exec "$child" -- 'echo only here'
is "$(forkyard logs "$child")" "*, in $box*echo prepared*only here*running, in $box*"
forkyard resume "$box"
is "$(forkyard logs "$box")" "$expected"
forkyard rollback "$box" "$snap"
is "$(forkyard logs "$box" --json | json 'len(j["entries"])')" 1

for i in $(seq 40); do forkyard exec "$box" -- "seq 2000; seq 2000 >&2; exit $i" >/dev/null 2>&1 || true; done
is "$(forkyard logs "$box" --json | json 'len(j["entries"]) + j["dropped"], 10 < len(j["entries"]) < 17')" "41 True"
is "$(forkyard logs "$box" -n 1)" "*exit 40 after*"

fails 6 "network is closed" forkyard exec "$box" -- 'curl -sS http://example.invalid'
forkyard rm "$box" "$child" "$snap"
is "$(forkyard logs "$box" -n 1)" "*exit 6 after*"
fails 1 "there is no" forkyard logs "$snap"
