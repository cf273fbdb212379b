#!/usr/bin/env python3
"""A slice of the fleet on one machine: `bench breadth` on real hosts of one core and 4 GiB, at full density.

It builds what it needs, and prints what each phase cost a host for each sandbox, and then the main figures on one line.
Each host takes one of the last cores that this process may use, and all else shares the others.
It needs root and cgroup v1. journal/slice.md says what it leaves out.
"""

import argparse
import contextlib
import json
import os
import re
import signal
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.dont_write_bytecode = True

import rig  # noqa: E402
import slice_figures  # noqa: E402
from rig import DRIVER, REPO  # noqa: E402

# Caps that many storage nodes at so many MiB/s. Zero is no cap.
Cap = Callable[[int, float], None]
# The driver's storm also prepares its forks and destroys them, which are phases of their own here.
PHASE = re.compile(r"INFO (?:phase name=(\S+)|(forking the storm)|(the storm has answered))")


def parse_flags() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)

    def add(name: str, default: object, about: str, **more: Any) -> None:
        parser.add_argument(name, type=type(default), default=default, help=f"{about} (default: %(default)s)", **more)

    add("--work", Path("/var/tmp/forkyard-slice"), "where the hosts' files go, and each run's logs stay")
    add("--hosts", 2, "how many")
    add("--binary", DRIVER, "the build to measure")
    add("--store", "model", "a model in memory, or Ceph with its disks in memory", choices=["model", "ceph"])
    add("--nodes", 12, "storage nodes")
    add("--slow", 0, "how many of those are slow")
    add("--slow-mib", 0.5, "a slow node's MiB/s, for each host")
    add("--slow-in", "pause,resume", "the phases in which they are slow")
    add("--also", "idle,calls", "phases to add; see `forkyard bench breadth --help`")
    add("--bench", "--seed 7 --samples 0 --step-every 12s --hold 40s", "the driver's other flags")
    add("--until", "", "the phase at whose beginning to stop")
    add("--limit", 1800, "the seconds after which the benchmark is cut off")
    add("--disk-test", 40, "for how many seconds the disk's speed is measured, once for each --work")
    parser.add_argument("--perf", action="store_true", help="profile the first host's core, for slice_profile.py")
    args = parser.parse_args()
    if not 0 < args.hosts < len(os.sched_getaffinity(0)):
        parser.error("it needs a core for each host, and at least one more")
    if args.nodes < 3 or not 0 <= args.slow <= args.nodes:
        parser.error("it needs at least 3 storage nodes, and no fewer than are slow")
    return args


def get(url: str) -> str:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=30) as answer:
        return str(answer.read().decode())


def own_address() -> str:
    """An address of loopback that no other run uses, so that a free port there stays free."""
    return f"127.79.{os.getpid() // 250 % 250}.{1 + os.getpid() % 250}"


def free_endpoint() -> str:
    with socket.socket() as probe:
        probe.bind((own_address(), 0))
        return f"{own_address()}:{probe.getsockname()[1]}"


class Slice:
    """The processes of one run. Closing its stack ends them, and removes all but their logs."""

    def __init__(self, args: argparse.Namespace, out: Path, stack: contextlib.ExitStack) -> None:
        self.args, self.out, self.stack = args, out, stack
        cores = sorted(os.sched_getaffinity(0))
        self.other_cores, self.host_cores = cores[: -args.hosts], cores[-args.hosts :]
        os.sched_setaffinity(0, self.other_cores)
        self.data = stack.enter_context(rig.scratch(out / "data"))
        self.env = {name: value for name, value in os.environ.items() if not name.startswith("FORKYARD_STORE")}
        self.cap = self._start_ceph() if args.store == "ceph" else self._cap_model
        self.others = stack.enter_context(rig.Group("others", f"{2048 + 1536 * args.hosts}M"))
        self.hosts: list[slice_figures.Host] = []
        self.monitors = [free_endpoint() for _ in self.host_cores]
        self._start_roles()

    def start(
        self, name: str, command: rig.Command, group: rig.Group, cores: list[int], **options: Any
    ) -> subprocess.Popen[str]:
        with (self.out / f"{name}.log").open("w") as log:
            return group.start(command, cores, **{"stdout": log, "stderr": log, "env": self.env, **options})

    def _start_ceph(self) -> Cap:
        """Each OSD has a disk of its own. Those that are never slow have the same kind."""
        nodes, script = self.args.nodes, REPO / "deploy/ceph.sh"
        rig.run(script, "fetch")
        memory = self.stack.enter_context(rig.mounted("none", self.data / "ceph", "-t", "tmpfs", "-o", "size=90%"))
        servers = self.stack.enter_context(rig.Group("disks", f"{4 + 4 * self.args.hosts}G"))
        disks = [
            self.stack.enter_context(rig.SlowDisk(memory / f"disk{i}", 16, servers, self.other_cores))
            for i in range(nodes)
        ]
        for i, disk in enumerate(disks):
            (memory / f"block{i}").symlink_to(disk.device)
        names = ["mon0", "mgr0", "rgw0", "rgw1", *(f"osd{i}" for i in range(nodes))]
        (memory / "layout").write_text(
            "".join(f"{name} {own_address()} {13300 + 10 * i}\n" for i, name in enumerate(names))
        )
        (self.out / "ceph").mkdir()
        (memory / "log").symlink_to(self.out / "ceph")
        group = self.stack.enter_context(rig.Group("ceph", f"{3072 + 1280 * nodes}M"))

        def cap(count: int, mib: float) -> None:
            for i, disk in enumerate(disks):
                disk.cap(*[mib if i < count else 0] * 2)

        self.stack.callback(cap, 0, 0)
        env = self.env | {"OSD_DISKS": str(memory / "block")}
        if self.start("ceph", [script, memory, "up"], group, self.other_cores, env=env).wait() != 0:
            sys.exit(f"Ceph did not start: see {self.out}/ceph.log")
        self.env["FORKYARD_STORE"] = subprocess.check_output([script, memory, "url"], text=True).strip()
        return cap

    def _cap_model(self, count: int, mib: float) -> None:
        get(f"{self.store}/_slow?nodes={count}&mib={mib}")

    def _start_roles(self) -> None:
        binary, gateway = self.args.binary, free_endpoint()
        command = REPO / "bin/slicestore", "-dir", self.data / "etcd", "-nodes", str(self.args.nodes)
        front = self.start(
            "store", command, self.others, self.other_cores, stdout=subprocess.PIPE, env=self.env | {"GOGC": "20"}
        )
        assert front.stdout
        etcd, for_hosts, for_janitor = front.stdout.readline().split()
        self.store = "http://" + re.split("[@,]", for_hosts)[1]
        self.env |= {"FORKYARD_URL": f"http://{gateway}", "FORKYARD_API_KEY": "none", "FORKYARD_STORE": for_hosts}
        common = "--etcd", etcd, "--listen", "127.0.0.1:0"
        self.start("janitor", [binary, "janitor", *common, "--store", for_janitor], self.others, self.other_cores)
        self.start("gateway", [binary, "gateway", "--etcd", etcd, "--listen", gateway], self.others, self.other_cores)
        for i, core in enumerate(self.host_cores):
            name = f"host{i}"
            group = self.stack.enter_context(rig.Group(name, "4224M"))
            flags = (
                "--name",
                name,
                "--dir",
                self.data / name,
                "--memory",
                "4GiB",
                "--cache",
                "1GiB",
                "--monitor",
                self.monitors[i],
            )
            warden = self.start(name, [binary, "host", *common, *flags], group, [core])
            self.stack.callback(self._quit, warden)
            self.hosts.append(slice_figures.Host(group, warden.pid))
        deadline = time.monotonic() + 120
        while self._answering() < len(self.hosts):
            if time.monotonic() > deadline:
                sys.exit(f"the hosts did not start: see the logs in {self.out}")
            time.sleep(0.5)
        rig.run(DRIVER, "image", "import", "base", env=self.env)

    def _answering(self) -> int:
        status = subprocess.run([DRIVER, "status", "--json"], capture_output=True, text=True, env=self.env, timeout=120)
        return sum(bool(host.get("answering")) for host in json.loads(status.stdout or "{}").get("hosts", []))

    @staticmethod
    def _quit(warden: subprocess.Popen[str]) -> None:
        """The warden then kills its sandboxes and aborts its mount, which SIGKILL alone might leave stuck."""
        warden.send_signal(signal.SIGQUIT)
        with contextlib.suppress(subprocess.TimeoutExpired):
            warden.wait(60)

    def sample(self, phase: str) -> dict[str, Any]:
        hosts = [host.sample() for host in self.hosts]
        stolen = rig.cpu_seconds(self.host_cores + self.other_cores)[1]
        return {
            "phase": phase,
            "at": time.monotonic(),
            "stolen": stolen,
            "hosts": hosts,
            "store": json.loads(get(f"{self.store}/_counts")),
        }

    def _profile(self) -> None:
        command = "perf", "record", "-e", "cpu-clock", "-F", str(slice_figures.PERF_HZ), "-g", "-k", "monotonic"
        perf = self.start(
            "perf",
            [*command, "-C", str(self.host_cores[0]), "-o", self.out / "perf.data"],
            self.others,
            self.other_cores,
        )
        self.stack.callback(perf.wait, 120)
        self.stack.callback(perf.send_signal, signal.SIGINT)

    def play(self, disk_speed: Path, run: slice_figures.Run) -> None:
        """Runs the driver, and takes a sample as each phase begins."""
        args = self.args
        command = DRIVER, "bench", "breadth", "--allow-interrupted", "--json", "--disk", disk_speed, "--also", args.also
        with (self.out / "report.json").open("w+") as report, (self.out / "driver.log").open("w", buffering=1) as log:
            driver = self.start(
                "driver",
                [*command, *args.bench.split()],
                self.others,
                self.other_cores,
                stdout=report,
                stderr=subprocess.PIPE,
            )
            assert driver.stderr
            for line in driver.stderr:
                log.write(line)
                if counted := re.search(r"INFO (pausing|forking) .*sandboxes=(\d+)", line):
                    run["counts"][counted[1]] = int(counted[2])
                if not (found := PHASE.search(line)):
                    continue
                phase = found[1] or ("storm-forks" if found[2] else "storm-destroy")
                run["samples"].append(self.sample(phase))
                print("phase", phase, file=sys.stderr)
                if phase == args.until:
                    return
                self.cap(args.slow, args.slow_mib * args.hosts if phase in args.slow_in.split(",") else 0)
                if args.perf and phase == "hold":
                    self._profile()
            driver.wait()
            report.seek(0)
            run["report"] = json.loads(report.read() or "{}")
        (self.out / "metrics.txt").write_text(get(f"http://{self.monitors[0]}/metrics"))


def main() -> int:
    args = parse_flags()
    rig.run(REPO / "scripts/install.sh", "debian", "curl", *(["linux-perf"] if args.perf else []))
    rig.build("slicestore", "slowdisk")
    args.work.mkdir(parents=True, exist_ok=True)
    args.binary, args.work = args.binary.resolve(), args.work.resolve()
    disk_speed = args.work / "disk.json"
    if not disk_speed.exists():
        rig.measure_disk(args.work, disk_speed, args.disk_test)
    out = Path(tempfile.mkdtemp(prefix="run.", dir=args.work))
    run = slice_figures.Run(counts={}, samples=[], report={}, disk=json.loads(disk_speed.read_text()))
    rig.begin()
    try:
        with contextlib.ExitStack() as stack:
            fleet = Slice(args, out, stack)
            signal.alarm(args.limit)
            try:
                fleet.play(disk_speed, run)
            except SystemExit:
                run["samples"].append(fleet.sample("cut off"))
                raise
            finally:
                signal.alarm(0)
    finally:
        (out / "samples.json").write_text(json.dumps(run))
        print(f"The logs are in {out}.")
        slice_figures.show(run)
    stopped_as_asked = bool(run["samples"]) and run["samples"][-1]["phase"] == args.until
    return 0 if run["report"].get("ok") or stopped_as_asked else 1


if __name__ == "__main__":
    sys.exit(main())
