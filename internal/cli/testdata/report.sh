# A report counts each sandbox once, live, paused or gone, with what it did itself and nothing of its parent's.
parent=$(forkyard create --label run=other)
forkyard exec "$parent" -- true
task=$(forkyard snapshot "$parent")
quick=$(forkyard fork "$task" -n 12 --label run=r1 --label step=10)
slow=$(forkyard fork "$task" --label run=r1 --label step=9)
for box in $quick; do forkyard exec "$box" -- true; done
forkyard exec "$slow" -- 'python3 -c "import time
while time.process_time() < 1: pass"; head -c 3M /dev/urandom >/noise'
forkyard snapshot "$slow"
forkyard exec "$slow" -d -- 'sleep 2; touch /done'
forkyard pause "$slow"
forkyard exec "$slow" -- 'until [ -e /done ]; do sleep 0.1; done; sleep 1'
facts='[(g["value"], g["account"]["sandboxes"], g["account"]["commands"], g["account"]["voided"]) for g in j["groups"]], len(j["slowest"]), j["gaps"]'
check() {
	forkyard report --label run=r1 --by step --json >report.json
	[[ $(json "$facts" <report.json) == "[('9', 1, 3, 0), ('10', 12, 12, 0)] 10 []" ]]
	is "$(json 'j["slowest"][0]["sandbox"]' <report.json)" "$slow"
	is "$(json '1e6 <= j["groups"][0]["account"]["cpu_us"] < 4e6, 3 <= j["total"]["stored_bytes"] / 2**20 < 5' <report.json)" "True True"
	is "$(json 'j["groups"][0]["account"]["lost"]["pause_us"] > 0' <report.json)" True
}
check
forkyard rm --label run=r1 --snapshots
check
is "$(forkyard report --label run=r1 --by step)" "STEP*CORE-HOURS*9 *MiB*pause*10 *all? *13*SLOWEST*$slow*"
is "$(forkyard report --label run=none)" "*all? *0*"

# A command that loses more than it may voids its rollout.
void=$(forkyard fork "$task" --label run=r2)
fails 125 "" forkyard exec "$void" --max-lost 1ms -- 'touch /began; until [ -e /end ]; do sleep 0.1; done' &
forkyard exec "$void" -- 'until [ -e /began ]; do sleep 0.1; done'
forkyard pause "$void"
forkyard exec "$void" -- touch /end
wait $!
forkyard rm "$void"
is "$(forkyard report --label run=r2 --json | json 'j["total"]["voided"], j["total"]["lost"]["reason"]')" "1 *max_lost*"

# The status shows a busy host.
forkyard exec "$parent" -d -- 'while :; do :; done'
for _ in $(seq 100); do
	busy=$(forkyard status --quick --json | json 'sum(h["load"]["cores_used"] for h in j["hosts"]) > 0.1')
	[[ $busy == True ]] && break
	sleep 0.2
done
is "$busy" True
is "$(forkyard status --quick)" "*CPU*QUEUE*%*"
forkyard rm --label run=other --snapshots
