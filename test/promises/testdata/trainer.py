"""trainer.py SCENE HOST ADDRESS BINARY: the clients' half of trainer.go.

It prints lines of the record, and waits for an empty line after each.
Faults are dealt to HOST, which reaches us at ADDRESS.
"""

import contextlib
import itertools
import json
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import docker

from forkyard import Client, Interrupted, SandboxLost, Service, Unavailable

SCENE, HOST, ADDRESS, BINARY = sys.argv[1:]
yard, pool = Client(), ThreadPoolExecutor(32)


def say(**call):
    print(json.dumps(call), flush=True)
    input()


def expect(promise, what, want, got):
    say(Op="expect", For=promise, Msg=what, Want=str(want), Got=str(got))


@contextlib.contextmanager
def fault(name):
    say(Op="fault", Msg=name)
    yield
    say(Op="mend")


def until(condition):
    end = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < end
        time.sleep(0.1)


def create(count, **options):
    return list(pool.map(lambda _: yard.create("base", host=HOST, queue=60, memory_mb=64, **options), range(count)))


def output(box, script):
    """These scripts have no timer, so even an interrupted one must be right."""
    try:
        return box.exec(script).stdout
    except Interrupted as error:
        return error.result.stdout


class Model(BaseHTTPRequestHandler):
    """Numbers each try, and sends the second half of its answer when it is told to."""

    def do_POST(self):
        question, number = self.rfile.read(int(self.headers["Content-Length"])), next(self.server.numbers)
        half = b"%d %s;" % (number, question)
        with contextlib.suppress(OSError):
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (2 * len(half), half))
            tries = self.server.tries.setdefault(self.headers["Forkyard-Sandbox-Id"], [])
            tries.append((self.headers["Forkyard-Request-Id"], self.headers["X-Key"], 2 * half.decode()))
            self.server.answers.wait()
            self.wfile.write(half)


def services():
    model, secret = ThreadingHTTPServer((ADDRESS, 8001), Model), "a-secret-key"
    model.tries, model.numbers, model.answers = {}, itertools.count(), threading.Event()
    threading.Thread(target=model.serve_forever, daemon=True).start()
    named = {"model": Service(f"http://{ADDRESS}:{model.server_port}", headers={"X-Key": secret})}
    boxes = create(4, services=named)
    ids = [box.id for box in boxes]

    def all_have_asked(times):
        until(lambda: all(len(model.tries.get(box.id, ())) >= times for box in boxes))

    commands = [box.start("curl -sS -d question http://model/").id for box in boxes]
    all_have_asked(1)
    with fault("drain"):
        pass
    yard.resume(ids, queue=60)
    all_have_asked(2)
    yard.pause(ids, hold=True)
    yard.resume(ids, queue=60)
    all_have_asked(3)
    snapshot = boxes[0].snapshot()
    boxes += snapshot.fork(2, services=named, queue=60)
    all_have_asked(1)
    model.answers.set()
    for box, command in zip(boxes, commands + 2 * commands[:1], strict=True):
        got = box.command(command).wait().stdout
        requests, keys, answers = zip(*model.tries[box.id], strict=True)
        expect("P97", "the answer, and how many ids its request had", (answers[-1], 1), (got, len(set(requests))))
        shown = f"{box.info()} {box.log()} {snapshot.info()} {output(box, 'env; cat /etc/hosts')}"
        expect(
            "P98", "the key that the model got, and whether it shows", ({secret}, False), (set(keys), secret in shown)
        )
    expect("P97", "distinct ids of requests", len(boxes), len({model.tries[box.id][0][0] for box in boxes}))
    snapshot.delete()

    # An answer takes 12 s. A pause after 10 makes that 22, which must not use up a timeout of 20.
    model.answers.clear()
    model.tries.clear()
    asking = pool.submit(boxes[0].exec, "curl -sS -d again http://model/", timeout=20)
    until(lambda: model.tries)
    time.sleep(10)
    boxes[0].pause()
    boxes[0].resume(queue=60)
    time.sleep(12)
    model.answers.set()
    expect("P53", "the error of a command whose request a pause has cut", None, asking.exception())
    yard.destroy([box.id for box in boxes])


def save_every():
    period, over = 5, threading.Event()
    counter = "mkfifo /ask /told; (exec 3<>/ask 4<>/told; while read -u3; do echo $((++n)) >&4; done) &>/dev/null &"
    step = "echo >/ask; echo >>/lines; read n </told; echo $n $(wc -l </lines)"

    def roll_out(box):
        answered = []
        output(box, counter)
        try:
            while True:
                n = len(answered) + 1
                assert output(box, step) == f"{n} {n}\n"
                answered.append(time.time())
                over.wait(1)
        except SandboxLost as lost:
            box.resume(queue=60)
            saved = lost.saved.at.timestamp()
            return saved, sum(at < saved for at in answered), output(box, step)

    boxes = create(4, save_every=period)
    rollouts = pool.map(roll_out, boxes)
    time.sleep(5 * period)
    died = time.time()
    with fault("host killed"):
        over.set()
    for saved, steps, got in rollouts:
        # The answer of one more step may have been on its way.
        right = got in (f"{n} {n}\n" for n in (steps + 1, steps + 2))
        expect("P99", f"whether {got!r} follows a save after {steps} steps", True, right)
        # A save may wait for a second period, and then has 10 s to be stored.
        expect("P99", f"whether a save {died - saved:.0f} s old is recent", True, died - saved < 2 * period + 10)
    yard.destroy([box.id for box in boxes])


def deadline():
    boxes = create(8)
    ids, seconds = [box.id for box in boxes], 8
    fill = "head -c {}M /dev/urandom | tee /data | md5sum"
    sums = list(pool.map(lambda box, mib: output(box, fill.format(mib)), boxes, (100, 1, 1, 1, 2, 2, 4, 8)))
    saved, left = ids, []
    with fault("slow link"):  # the largest alone needs 10 s
        began = time.monotonic()
        try:
            yard.pause(ids, hold=True, deadline=seconds)
        except Unavailable as error:
            saved, left = [outcome.id for outcome in error.outcomes], list(error.failures)
        took = time.monotonic() - began
    expect("P100", f"whether a pause that took {took:.1f} s kept its deadline of {seconds}", True, took < seconds + 2)
    expect("P100", "the sandboxes that it reported", sorted(ids), sorted(saved + left))
    expect("P100", "whether some were saved, and the largest was not", (True, True), (bool(saved), ids[0] in left))
    with fault("host killed"):
        pass
    for box, want in zip(boxes, sums, strict=True):
        if box.id in saved:
            box.resume(queue=60)
            expect(
                "P100", "a saved one's sum and generation", (want, 1), (output(box, "md5sum </data"), box.generation)
            )
    yard.destroy(ids)


def containers():
    address = subprocess.check_output([BINARY, "docker-host"], text=True).strip()
    engine = docker.DockerClient(address, timeout=180)
    script = ["sh", "-c", "seq 20000; touch /began; timeout 4 sleep 2 && seq 20000"]
    healthy = (0, 2 * "".join(f"{n + 1}\n" for n in range(20000)).encode())

    def plain(container):
        return tuple(container.exec_run(script))

    def streamed(container):
        made = engine.api.exec_create(container.id, script)
        text = b"".join(engine.api.exec_start(made, stream=True))
        return engine.api.exec_inspect(made)["ExitCode"], text

    def begin(call):
        container = engine.containers.run("base", "sleep 1h", detach=True, mem_limit="64m", network_mode="none")
        box = yard.sandbox(container.id)
        box.pause()
        box.resume(host=HOST, queue=60)
        return call, container, box

    for name in "stall", "gateway killed", "host killed":
        until(lambda: not pool.submit(engine.ping).exception())  # docker-py knows only the gateway that is restarted
        begun = list(pool.map(begin, (plain, streamed)))
        calls = [pool.submit(call, container) for call, container, _ in begun]
        for _, _, box in begun:
            output(box, "until [ -e /began ]; do sleep 0.05; done")
        with fault(name):
            time.sleep(5)
        for (call, container, box), ended in zip(begun, calls, strict=True):
            right = isinstance(ended.exception(), OSError) or ended.result() == healthy  # APIError is one
            expect("P101", f"{name}: whether a {call.__name__} exec raised, or ended as it should", True, right)
            if name == "host killed":
                error = pool.submit(plain, container).exception()
                expect(
                    "P101", f"whether the next exec is told of the loss: {error}", True, "SANDBOX_LOST" in str(error)
                )
            box.destroy()


input()
globals()[SCENE]()
