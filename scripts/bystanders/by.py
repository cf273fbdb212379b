"""costs.py's load, with the SDK's own recovery as the one policy."""
import asyncio, json, os, random, sys, time, collections
import costs, cluster, rig
from cluster import token, quantile
import forkyard as fy

async def rollout(R, snap, box, group, me, mode):
    done, note, live = [], costs.note, costs.live
    turns = min(30, max(3, round(random.lognormvariate(0, .4) * costs.TURNS)))
    base, born, spoilt = dict(group=group, me=me, mode=mode), time.time(), None
    async def watch(b, e):
        if await b.wait_until_silent():
            e.setdefault("lost", time.time())
            await b.recover(replay=True)
    for turn in range(turns + 1):
        t = "all" if turn == turns else token()
        kind = random.choices(list(costs.CALLS), list(costs.CALLS.values()))[0]
        command = f"step {t}" + kind.replace("%d", str(random.randrange(600)))
        live[me] = box.host
        e = dict(op="call", t0=time.time(), host=box.host, kind=kind[2:18], **base)
        try:
            while True:
                w = asyncio.create_task(watch(box, e)); w.add_done_callback(lambda t: t.cancelled() or t.exception())
                try:
                    r = await box.exec(command, timeout=60)
                    break
                except fy.Diverged:
                    raise
                except (fy.SandboxLost, fy.Interrupted):
                    e.setdefault("lost", time.time()); e.setdefault("usable", time.time())
                    box = await box.recover(replay=True)
                    e.update(had=0, kept=0, heir=box.host)
                finally:
                    w.cancel()
            want = ["ok"] + done + [t] * (t != "all")
            if r.exit_code or r.stdout.split() != want:
                note(op="WRONG", t0=time.time(), got=r.stdout, want=want, **base)
            done[:] = want[1:]
            e.update(ran=r.seconds, by={k: round(v, 3) for k, v in r.stalled_by.items()}, cpu=r.cpu_seconds)
        except fy.ForkyardError as x:
            spoilt = type(x).__name__; e.update(err=spoilt, msg=str(x)[:300], right=False)
        note(**e, t1=time.time())
        if spoilt: break
        live[me] = box.host
        await asyncio.sleep(min(8, random.lognormvariate(0, .7) * costs.THINK) * (turn < turns))
    del live[me]
    note(op="rollout", t0=born, t1=time.time(), spoilt=spoilt, **base)
    await box.destroy()

async def sampler(R):
    cores = [f"cpu{c}" for c in os.sched_getaffinity(0)]
    while True:
        t = time.time()
        stat = [list(map(int, l.split()[1:9])) for l in open("/proc/stat") if l.split()[0] in cores]
        costs.note(op="cpu", t0=t, stat=[sum(c) for c in zip(*stat)], roles=await asyncio.to_thread(costs.cpu, R), me=time.process_time())
        await asyncio.sleep(1)

def report(path):
    rec = [json.loads(l) for l in open(path)]
    of = lambda op: [e for e in rec if e["op"] == op]
    died = of("fault")[0]["t0"]
    victims, parts = {e["me"] for e in of("call") if "lost" in e}, []
    for a, b in (died - 25, died), (died, died + 20):
        calls = sorted((e for e in of("call") if a <= e["t0"] < b and e["me"] not in victims), key=lambda e: e["t1"] - e["t0"])
        c = [e for e in of("cpu") if a <= e["t0"] <= b]
        d = [y - x for x, y in zip(c[0]["stat"], c[-1]["stat"])]
        slow = calls[-len(calls) // 50:]
        mean = lambda f: round(sum(map(f, slow)) / len(slow), 2)
        parts.append(f"n={len(calls)} p50,99={[quantile([e['t1'] - e['t0'] for e in calls], q) for q in (.5, .99)]} busy={1 - (d[3] + d[4]) / sum(d):.2f}"
                     f" top2%: all {mean(lambda e: e['t1'] - e['t0'])} ran {mean(lambda e: e.get('ran', 0))} cpuwait {mean(lambda e: e.get('by', {}).get('cpu', 0))} at {mean(lambda e: e['t0'] - a)}")
    hit = [e for e in of("call") if "usable" in e]
    print("calm", parts[0], "| dead", parts[1], "| victims", len(victims), "usable99", quantile([e["usable"] - max(died, e["t0"]) for e in hit], .99),
          "caught up", [quantile([e["t1"] - max(died, e["t0"]) for e in hit], q) for q in (.5, 1)], sorted(collections.Counter(e["heir"] for e in hit if "heir" in e).values()),
          "wrong", len(of("WRONG")), "spoilt", sum(bool(e["spoilt"]) for e in of("rollout")), "open", len(costs.live))
    return 0

async def play(R, rate, names):
    yard = costs.yard = fy.AsyncClient()
    tasks = [await cluster.task(yard, tick=i % 2) for i in range(6)]
    for s in tasks:
        s.tick = False
    jobs = {asyncio.ensure_future(sampler(R))}
    async def arrive():
        while True:
            jobs.add(asyncio.ensure_future(costs.group(R, random.choices(tasks, [1 / (i + 1) for i in range(6)])[0])))
            await asyncio.sleep(random.gammavariate(2, .5 / rate))
    arrivals = asyncio.ensure_future(arrive())
    await asyncio.sleep(float(os.environ.get("WARM", 45)))
    host = collections.Counter(costs.live.values()).most_common(1)[0][0]
    costs.note(op="fault", t0=time.time())
    await asyncio.to_thread(R.kill, host)
    await asyncio.sleep(21)
    arrivals.cancel()
    await asyncio.sleep(9)

if os.environ.get("PIN"):  # two cores for each host, from that one on
    on = rig.Rig.on
    def pinned(R, n, *args):
        first = int(os.environ["PIN"]) + 2 * int(n[-1])
        return on(R, n, *(["taskset", "-c", f"{first},{first + 1}"] if n.startswith("host") else []), *args)
    rig.Rig.on = pinned
costs.rollout, costs.report, costs.play = rollout, report, play
if __name__ == "__main__":
    rig.main(costs.body)
