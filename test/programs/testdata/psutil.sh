# psutil knows a process by its pid and its start time. So do Maven's tests, which ask ps.
python3 -c '
import os, psutil, subprocess, time
me, child = psutil.Process(), psutil.Popen(["sleep", "999"])
def age(): return int(subprocess.check_output(["ps", "-o", "etimes=", "-p", str(me.pid)]))
time.sleep(1)
open("begun", "w").close()
seen = (1, 0)
while not os.path.exists("end"):
    now = (age(), sum(me.cpu_times()[:2]))
    assert now[0] >= seen[0] - 1 and now[1] >= seen[1], (seen, now)
    seen = (max(now[0], seen[0]), now[1])
    assert child.is_running() and child in me.children()
child.terminate()
print(child.wait())' &
await test -e begun
midway
sleep 0.2
touch end
