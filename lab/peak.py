"""peak.py NAME VARIANT [trace] [whole] -- COMMAND: runs a weight job until its pause (or whole), and prints what its probes waited for."""
import glob, os, re, signal, statistics, subprocess, sys, time
name, variant, *opts = sys.argv[1:sys.argv.index("--")]
command = sys.argv[sys.argv.index("--") + 1:]
work = os.environ["WORK"]
flag = work + "/trace"
for f in glob.glob(flag + "*") + glob.glob(name): os.remove(f)
env = os.environ | {"FY_X": variant, "FY_TRACE": flag}
job = subprocess.Popen(command, env=env, stdout=open(work + "/out", "w"), stderr=subprocess.STDOUT)
def log():
    return "".join(open(f, errors="replace").read() for f in glob.glob(name))
def until(words):
    while job.poll() is None and words not in log(): time.sleep(0.25)
cpus = os.environ.get("CORES")
def stat():
    rows = [l.split() for l in open("/proc/stat") if re.match(r"cpu\d", l)]
    if cpus:
        a, b = map(int, cpus.split("-")); rows = rows[a:b + 1]
    return time.time(), sum(sum(map(int, r[1:4] + r[6:8])) for r in rows) / 100, sum(int(r[8]) for r in rows) / 100
def sched():
    out = {}
    for p in glob.glob("/proc/[0-9]*"):
        try:
            line = open(p + "/cmdline").read().replace("\0", " ")
            if work not in line + open(p + "/environ").read(): continue
            role = next((r for r, k in (("dmn", "--part daemon"), ("lfs", "--part lazyfs"), ("gw", "forkyard gateway"), ("drv", "forkyard bench"), ("up", "forkyard up")) if k in line), None)
            for t in glob.glob(p + "/task/*/schedstat") if role else ():
                out[role, t] = list(map(int, open(t).read().split()))
        except OSError: pass
    return out
import collections, threading
seen, sampling, rounds = collections.Counter(), True, 0
skip = re.compile(r"^(__|do_syscall|entry_|x64_sys|schedule|rwsem_down|ksys_|down_(read|write)_|link_path|path_|do_filp|do_sys|walk_comp|lookup_fast|process_sched|worker_thr|kthread|ret_from|inode_perm|vfs_|internal_create|sysfs_add|create_files|kobject_add_)")
def sample(daemons):
    global rounds
    known = {}
    while sampling:
        rounds += 1
        tasks = [f"/proc/{p}" for p in os.listdir("/proc") if p.isdigit() and known.get(p, True)]
        for t in tasks + [t for d in daemons for t in glob.glob(d + "/task/*")]:
            try:
                s = open(t + "/stat").read()
                comm = s[s.index("(") + 1:s.rindex(")")]
                if "task" not in t and comm != "init" and "kworker/u" not in comm:
                    known[t[6:]] = False
                elif s[s.rindex(")") + 2] == "D":
                    stack = [l.split()[1].split("+")[0].split(".")[0] for l in open(t + "/stack")]
                    if stack := [x for x in stack if not skip.match(x)][:3]:
                        seen[comm[0] + ":" + "<".join(x[:22] for x in stack)] += 1
            except (OSError, IndexError, ValueError): pass
        time.sleep(0.1)
until("INFO forking")
time.sleep(float(os.environ.get("PEAK_AT", 35)))
if "trace" in opts: open(flag, "w").close()
s0, c0 = sched(), stat()
if "stacks" in opts: threading.Thread(target=sample, args=[{t.split("/task")[0] for r, t in s0 if r == "dmn"}], daemon=True).start()
end = time.time() + float(os.environ.get("PEAK_FOR", 20))
while time.time() < end and "INFO pausing" not in log(): time.sleep(0.25)
sampling = False
c1, s1 = stat(), sched()
if "trace" in opts: os.remove(flag)
until("INFO pausing")
before = log()
time.sleep(1)
if "whole" not in opts and job.poll() is None: job.send_signal(signal.SIGTERM)
job.wait()
roles = {}
for k, v in s1.items():
    roles[k[0]] = [a + b - c for a, b, c in zip(roles.get(k[0], [0, 0, 0]), v, s0.get(k, [0, 0, 0]))]
dt = c1[0] - c0[0]
print(f"[{variant}] busy {(c1[1]-c0[1])/dt:.1f} stolen {(c1[2]-c0[2])/dt:.1f}; run/wait", *(f"{r} {v[0]/1e9/dt:.1f}/{v[1]/1e9/dt:.1f}" for r, v in sorted(roles.items())))
notes = [[dict(zip(w[::2], map(float, w[1::2]))) for l in open(f) if len(w := l.split()) > 22 and c0[0] < float(w[1]) < c1[0]] for f in glob.glob(flag + "-notes*")]
if notes := max(notes, key=lambda n: sum(r["private"] for r in n), default=[]):
    print(*(f"{k[:4]} {statistics.mean(r[k] for r in notes):.2g}" for k in ("starved", "open", "recent", "express", "waiting", "used")), *(f"{k[:4]} {statistics.mean(r[k] for r in notes):.0f}" for k in ("private", "shared", "services", "unwritten")))
def lines(text, message):
    return [{k: float(v) for k, v in re.findall(r"(\w+)=([\d.e+]+)(?= |$)", l)} for l in re.findall(rf"DEBUG {message} (.*)", text)]
before = before[before.find("INFO forking"):]
for kind in "resident", "parked", "cold", "fork":
    if rows := sorted(lines(before, "probe_" + kind), key=lambda r: r["all"]):
        worst = rows[-max(3, len(rows) * 3 // 100):]
        q = lambda s: rows[int((len(rows) - 1) * s)]["all"]
        print(kind[:4], len(rows), f"{q(.5):.0f}/{q(.9):.0f}/{q(.99):.0f}:", *(f"{k} {m:.0f}" for k in rows[0] if (m := statistics.mean(r[k] for r in worst)) >= 2))
so_far = sorted({s: float(w) for s, w in re.findall(r"DEBUG call sandbox=(\S+) .*waited=([\d.]+)", before)}.values())
if so_far: print(f"before: mean {statistics.mean(so_far):.0f} top16 {statistics.mean(so_far[-16:]):.0f} max {so_far[-1]:.0f}")
if "whole" in opts:
    text = log()
    rows = sorted(lines(text, "graded"), key=lambda r: r["waited"])
    for title, some in ("all", rows), ("top16", rows[-16:]):
        if some: print(title, f"(max {some[-1]['waited']:.0f})", *(f"{k} {statistics.mean(r[k] for r in some):.0f}" for k in some[0] if k != "group"))
    late = [dict(zip(w[::2], map(float, w[1::2]))) for f in glob.glob(flag + "-notes*") for l in open(f) if len(w := l.split()) > 22 and float(w[1]) > c1[0]]
    if late: print("at most unwritten:", *(f"{k[:4]} {v:.4g}" for k, v in max(late, key=lambda r: r["unwritten"]).items() if k in ("used", "private", "shared", "services", "unwritten", "evicted", "waiting")))
    out = open(work + "/out").read()
    print(*re.findall(r'"((?:ok|interrupted_commands|wrong_answers|stolen_cpu_s|grades\w*|pause_all_ms|resume_all_ms|group_wait_p99_ms|floor_p99_ms)": ?[^,]+)', out))
if "stacks" in opts: print(rounds, "rounds:", ", ".join(f"{k} {n}" for k, n in seen.most_common(20)))
sys.stdout.flush()
if "trace" in opts:
    biggest = max(glob.glob(flag + ".*"), key=os.path.getsize)
    text = subprocess.run([os.environ["WAITS"], "-top", os.environ.get("TOP", "7"), biggest, "wake", "fork", "cold", "answer"], capture_output=True, text=True).stdout
    print(text[:int(os.environ.get("ROOM", 1450))])
