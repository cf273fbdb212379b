"""wb.py LEASE LOAD: whose pages are dirty under `forkyard up`, how long a sync takes, and whether a host is fenced."""
import asyncio, collections, glob, os, re, sys, threading, time, warnings
import cluster, rig, forkyard as fy
lease, load = sys.argv[1:3]
GROW = "perl -e 'open R,\"</dev/urandom\"; read R,$x,160<<20; open F,\">/grown\"; close F; sleep 900' >/dev/null 2>&1 & until [ -e /grown ]; do sleep .2; done"
WRITE = "head -c 1M /dev/urandom >/seed; python3 -Sc \"b=open('/seed','rb').read(); f=open('/big','wb'); [f.write(b) for _ in range(400)]\""
peak, syncs, over = collections.Counter(), [], False
def sample(d):
    up = [p for p in glob.glob("/proc/[0-9]*/cmdline") if d in rig.slurp(p) and "daemon" in rig.slurp(p)]
    roots = set()
    for p in up:
        path = re.search(r"memory:(.*)", rig.slurp(p.replace("cmdline", "cgroup")))[1]
        roots.add("/sys/fs/cgroup/memory" + re.match(r".*?/forkyard-[^/]*", path)[0])
    while not over:
        now = collections.Counter()
        for root in roots:
            for g, _, _ in os.walk(root):
                s = dict(l.split() for l in rig.slurp(g + "/memory.stat").splitlines())
                kind = re.sub(r"(sandboxes)/.*", r"\1", g[len(root):]) or "/"
                now[kind] += (int(s.get("dirty", 0)) + int(s.get("writeback", 0))) >> 20
        now["all hosts"] = sum(now.values())
        now["machine"] = sum(int(x) for x in re.findall(r"(?m)^(?:Dirty|Writeback):\s+(\d+)", rig.slurp("/proc/meminfo"))) >> 10
        for k, v in now.items(): peak[k] = max(peak[k], v)
        time.sleep(.3)
def probe(d):
    fd = os.open(d + "/probe", os.O_WRONLY | os.O_CREAT); os.posix_fallocate(fd, 0, 64 << 20)
    while not over:
        t = time.time(); os.write(fd, b"x" * 700); os.fdatasync(fd); syncs.append(time.time() - t); time.sleep(.1)
async def trial():
    errors = collections.Counter()
    async def do(box):
        try: await box.exec(GROW if load == "grow" else WRITE, timeout=200)
        except fy.ForkyardError as x: errors[re.sub(r"[\d.]+s\b", "N s", repr(x))[:150]] += 1
    async with fy.AsyncClient() as yard:
        snap = await (await yard.create("base", memory_mb=512)).snapshot()
        n = 32 if load == "grow" else 10
        boxes = [b for h in ("host0", "host1") for b in await snap.fork(n, host=h)]
        t = time.time(); await asyncio.gather(*map(do, boxes)); print(f"{time.time() - t:.0f} s", dict(errors))
        if load == "write": await asyncio.sleep(40)
warnings.simplefilter("ignore")
with cluster.up("--hosts", "2", "--host-memory", sys.argv[3], "--host-lease", lease) as d:
    ts = [threading.Thread(target=f, args=(d,), daemon=True) for f in (sample, probe)]
    [t.start() for t in ts]; asyncio.run(trial()); over = True
    print("peak dirty MiB", dict(peak), "syncs", len(syncs), [cluster.quantile(syncs, q) for q in (.5, .9, 1)])
    c = collections.Counter(re.sub(r"[\d.]+", "N", l)[:170] for f in glob.glob(d + "/logs/*") for l in rig.slurp(f).splitlines() if re.search("WARN|ERROR|fenc", l))
    [print(n, l) for l, n in c.most_common(8)]
