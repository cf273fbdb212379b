box=$(forkyard create --env A=a,b --workdir /etc --memory 512MiB --cpus 3 --cpu-weight 50 --open-files 999)
is "$(forkyard exec "$box" -- 'echo $(nproc) $(cat /sys/fs/cgroup/cpu.weight) $(ulimit -n)')" "3 50 999"
is "$(forkyard exec --json "$box" -- 'echo a; echo b >&2; exit 3' | json 'j["exit_code"], j["stdout"].split(), j["stderr"].strip()' || true)" "3 ?'a'? b"
is "$(forkyard exec "$box" -- 'echo $A $PWD')" "a,b /etc"
is "$(forkyard exec "$box" -u user -- id -un)" user
is "$(forkyard inspect "$box" | json 'j["spec"]["limits"]["memory_mb"] + 1')" 513
is "$(head -c 3000000 /dev/zero | forkyard exec "$box" -- wc -c)" 3000000
is "$(forkyard exec "$box" -- 'head -c 16 | wc -c' </dev/urandom)" 16 # CW-9
fails 3 oops forkyard exec "$box" -- 'echo oops >&2; exit 3'
fails 125 "Raise --timeout" forkyard exec "$box" --timeout 200ms -- sleep 60

command=$(forkyard exec "$box" --detach -- 'echo early; sleep 0.3; echo late')
is "$(forkyard attach "$box" "$command")" $'early\nlate'

# A signal reaches the command.
mkfifo out
"$FORKYARD" exec "$box" -- 'trap "exit 7" TERM; echo ready; while :; do sleep 0.1; done' >out &
{ read -r && kill $! && cat; } <out
status=0 && wait $! || status=$?
is $status 7

# CZ-7: under nohup a hangup is not passed on. Signals are passed on in their order.
nohup "$FORKYARD" exec "$box" --no-stdin -- 'trap "echo hangup" HUP; trap "echo term; exit 0" TERM; touch /trapped; while :; do sleep 0.1; done' >nohup.txt 2>/dev/null &
forkyard exec "$box" -- 'until [ -e /trapped ]; do sleep 0.05; done'
kill -HUP $!
kill -TERM $!
wait $!
is "$(cat nohup.txt)" term

# On a terminal the shell has one too, of the same size.
is "$(echo 'stty size; exit' | script -qec "stty rows 33 cols 99; $FORKYARD shell $box" /dev/null)" "*33 99*"
is "$(echo 'echo $((6 * 7))' | forkyard shell "$box")" 42

forkyard exec "$box" --detach -- python3 -m http.server 8000
forkyard exec "$box" -- 'until curl -so /dev/null localhost:8000; do sleep 0.05; done'
"$FORKYARD" forward "$box" 0:8000 >out &
read -r address <out
is "$(python3 -c "import urllib.request as r; print(r.urlopen('http://$address/hostname').read())")" "b'*"
kill $!
forkyard rm "$box"
