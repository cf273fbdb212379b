"""Disturbs the release `yard` while clients fork and count, and checks every answer. run.sh runs it."""

import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from forkyard import Client, Sandbox, SandboxLost

CLIENTS = 4
# The count is kept twice: in a process's memory, and as a file's lines.
COUNTER = "mkfifo /ask /told; (exec 3<>/ask 4<>/told; while read -u3; do echo $((++n)) >&4; done) &>/dev/null &"
COUNT = "echo >/ask; echo >>/lines; read n </told; echo $n $(wc -l </lines)"

HOSTS = "pod -n forkyard -l app.kubernetes.io/component=host"
SETTLED = "kubectl -n forkyard rollout status daemonset,statefulset,deployment --timeout 5m"
DISTURBANCES = {
    "an upgrade of every role": "helm upgrade yard forkyard-*.tgz -n forkyard --reuse-values --set flags={--log-json}",
    "a node that leaves and returns": f"""kubectl label node node forkyard/host-
        kubectl wait --for delete {HOSTS} --timeout 5m
        kubectl label node node forkyard/host=true""",
    "a new installation": """helm get values yard -n forkyard -o yaml >values.yaml
        helm uninstall yard -n forkyard --wait --cascade foreground
        helm install yard forkyard-*.tgz -n forkyard -f values.yaml
        name_service""",
}
KILL = f"""id=$(kubectl get {HOSTS} -o jsonpath='{{..containerID}}')
    ctr -n k8s.io task kill -s KILL ${{id#*//}}"""


def shell(script: str) -> None:
    subprocess.run(["bash", "-ec", script], check=True, stdout=subprocess.DEVNULL)


def count(box: Sandbox, expected: int) -> None:
    result = box.exec(COUNT, timeout=60)
    assert result.stdout.split() == [str(expected)] * 2, (box.id, expected, result)


def work(yard: Client, counts: list[int], index: int, done: threading.Event) -> None:
    box = yard.create("base", memory_mb=256)
    box.exec(COUNTER)
    while not done.is_set():
        count(box, counts[index] + 1)
        counts[index] += 1
        if counts[index] % 20 == 0:
            snapshot = box.snapshot()
            box.destroy()
            (box,) = snapshot.fork(1)
            snapshot.delete()


def nothing_is_lost_under_load(yard: Client) -> None:
    counts, done = [0] * CLIENTS, threading.Event()
    with ThreadPoolExecutor(CLIENTS) as pool:
        clients = [pool.submit(work, yard, counts, index, done) for index in range(CLIENTS)]

        def await_progress() -> None:
            before = counts.copy()
            while any(now < then + 25 for now, then in zip(counts, before, strict=True)):
                for client in clients:
                    if client.done():
                        client.result()
                time.sleep(0.1)

        try:
            await_progress()
            for name, script in DISTURBANCES.items():
                began = time.monotonic()
                shell(f"{script}\n{SETTLED}")
                await_progress()
                print(f"{name}: {time.monotonic() - began:.0f} s; {sum(counts)} right answers so far", flush=True)
        finally:
            done.set()
    for client in clients:
        client.result()


def new_clients_are_served_without_etcd(yard: Client) -> None:
    box = yard.create("base", memory_mb=256)
    box.exec(COUNTER)
    shell("kill -STOP $YARD_ETCD_PID")
    try:
        time.sleep(20)
        for expected in range(1, 5):
            with Client(patience=20) as new:
                count(new.sandbox(box.id), expected)
    finally:
        shell("kill -CONT $YARD_ETCD_PID")
    print("without etcd: new clients are served")


def a_killed_host_is_reported(yard: Client) -> None:
    box = yard.create("base", memory_mb=256)
    box.exec(COUNTER)
    count(box, 1)
    box.snapshot()
    count(box, 2)
    shell(KILL)
    try:
        box.exec("sleep 10")
    except SandboxLost:
        box.resume()
    else:
        raise AssertionError("a sandbox outlived its host")
    count(box, 2)
    print("a killed host: SandboxLost, and then the acknowledged state")


if __name__ == "__main__":
    with Client() as cluster:
        nothing_is_lost_under_load(cluster)
        new_clients_are_served_without_etcd(cluster)
        a_killed_host_is_reported(cluster)
