"""What the host's rig and the slice of a fleet share: cgroups, slow disks, and their removal."""

import contextlib
import ctypes
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

MIB = 1 << 20
REPO = Path(__file__).resolve().parent.parent
# The same driver measures every build.
DRIVER = REPO / "bin/forkyard"
CONTROLLERS = "cpu", "cpuacct", "freezer", "memory", "pids"
CLONE_NEWNS = 0x20000
Command = Sequence[str | Path]


def run(*command: str | Path, **options: Any) -> None:
    """Runs a step of setting up. Its output goes to stderr, so that the figures stand alone."""
    subprocess.run(command, check=True, timeout=900, **{"stdout": sys.stderr, **options})


def rows(path: Path) -> list[list[str]]:
    return [line.split() for line in path.read_text().splitlines()]


def build(*tools: str) -> None:
    """Builds the driver, and the programs of scripts/ with these names, into bin/."""
    run("make", "-s", "-C", REPO, "run-deps", "build")
    run("go", "build", "-C", REPO, "-o", "bin/", *(f"./scripts/{tool}" for tool in tools))


def begin() -> None:
    """Keeps this process's mounts to itself, and makes the signals that end it run its clean-up."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
        sys.exit("the rig needs root")
    run("mount", "--make-rprivate", "/")

    def end(number: int, _: object) -> None:
        for other in signal.SIGTERM, signal.SIGINT, signal.SIGHUP:
            signal.signal(other, signal.SIG_IGN)
        sys.exit(f"stopped by {signal.Signals(number).name}")

    for number in signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGALRM:
        signal.signal(number, end)


@contextlib.contextmanager
def scratch(directory: Path) -> Iterator[Path]:
    """A new directory, which is removed afterwards."""
    directory.mkdir()
    try:
        yield directory
    finally:
        shutil.rmtree(directory)


@contextlib.contextmanager
def mounted(source: str | Path, directory: Path, *flags: str) -> Iterator[Path]:
    with scratch(directory):
        run("mount", *flags, source, directory)
        try:
            yield directory
        finally:
            run("umount", "--lazy", directory)


class Group(contextlib.AbstractContextManager["Group"]):
    """A cgroup beneath this process's own, with a ceiling. Leaving it kills all that runs in it, and removes it."""

    def __init__(self, name: str, memory: str) -> None:
        own: dict[str, str] = {}
        for line in Path("/proc/self/cgroup").read_text().splitlines():
            _, names, path = line.split(":", 2)
            own |= dict.fromkeys(names.split(","), path.lstrip("/"))
        if missing := set(CONTROLLERS) - set(own):
            sys.exit(f"the rig needs these controllers of cgroup v1: {', '.join(sorted(missing))}")
        self.paths = {
            kind: Path("/sys/fs/cgroup", kind, own[kind], f"rig-{os.getpid()}-{name}") for kind in CONTROLLERS
        }
        self._children: list[subprocess.Popen[str]] = []
        for directory in self.paths.values():
            directory.mkdir(exist_ok=True)  # controllers may share a hierarchy
        self.file("memory.limit_in_bytes").write_text(memory)
        self.file("pids.max").write_text("32768")

    def file(self, name: str) -> Path:
        return self.paths[name.partition(".")[0]] / name

    def start(self, command: Command, cores: Sequence[int], **options: Any) -> subprocess.Popen[str]:
        join = 'for group in $RIG_GROUPS; do echo 0 >"$group/cgroup.procs" || exit; done; exec "$@"'
        env = options.pop("env", os.environ) | {"RIG_GROUPS": " ".join(map(str, self.paths.values()))}
        wrapper = "sh", "-c", join, "-", "taskset", "-c", ",".join(map(str, cores))
        # Ctrl-C is for the rig, which stops things in order.
        self._children.append(subprocess.Popen([*wrapper, *command], env=env, text=True, process_group=0, **options))
        return self._children[-1]

    def __exit__(self, *_: object) -> None:
        deadline = time.monotonic() + 120
        while left := [top for top in self.paths.values() if top.exists()]:
            if time.monotonic() > deadline:
                print("could not remove", *left, file=sys.stderr)
                return
            for directory in [Path(found) for top in left for found, _, _ in os.walk(top, topdown=False)]:
                with contextlib.suppress(OSError):  # it is still in use, or has just gone
                    self._empty(directory)
                    directory.rmdir()
            for child in self._children:
                child.poll()
            time.sleep(0.1)

    @staticmethod
    def _empty(directory: Path) -> None:
        for pid in (directory / "cgroup.procs").read_text().split():
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(pid), signal.SIGKILL)
        if (directory / "freezer.state").exists():
            (directory / "freezer.state").write_text("THAWED")


class SlowDisk(contextlib.AbstractContextManager["SlowDisk"]):
    """A loop device whose speed can be capped. scripts/slowdisk serves it from a sparse file."""

    def __init__(self, backing: Path, gib: int, group: Group, cores: Sequence[int]) -> None:
        served = backing.with_suffix(".served")
        served.touch()
        backing.touch()
        os.truncate(backing, gib << 30)
        self._server = group.start(
            [REPO / "bin/slowdisk", backing, served], cores, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        assert self._server.stdout
        if not self._server.stdout.readline():
            sys.exit(f"cannot serve {backing}")
        attach = "losetup", "--find", "--show", "--direct-io=on", served
        self.device = Path(subprocess.check_output(attach, text=True, timeout=60).strip())
        # A device that is detached while it is open goes with its last user, however the rig ends.
        self._held = os.open(self.device, os.O_RDONLY)
        run("losetup", "--detach", self.device)

    def cap(self, write_mib_s: float, read_mib_s: float, burst_mib: float = 0) -> None:
        """Zero is no cap. The burst begins full."""
        print(write_mib_s, read_mib_s, burst_mib, file=self._server.stdin, flush=True)

    def __exit__(self, *_: object) -> None:
        os.close(self._held)
        self._server.communicate(timeout=120)


def measure_disk(directory: Path, result: Path, seconds: float) -> None:
    """Saves how fast a directory's disk is, for the driver's --disk."""
    command = DRIVER, "bench", "disk", directory, "--json", "--for", f"{seconds}s"
    result.write_bytes(subprocess.check_output(command, timeout=seconds + 120))


def cpu_seconds(cores: Sequence[int]) -> tuple[float, float]:
    """For how long these cores have been busy so far, and how much a hypervisor has stolen from them."""
    names = {f"cpu{core}" for core in cores}
    ticks = [row[1:9] for row in rows(Path("/proc/stat")) if row[0] in names]
    user, nice, system, _, _, irq, softirq, steal = (
        sum(map(int, column)) / os.sysconf("SC_CLK_TCK") for column in zip(*ticks, strict=True)
    )
    return user + nice + system + irq + softirq, steal


def print_figures(figures: dict[str, object]) -> None:
    """Prints the last line of a run. Figures that it did not reach are left out."""
    shown = {name: round(value, 2) if isinstance(value, float) else value for name, value in figures.items()}
    print(*(f"{name}={value}" for name, value in shown.items() if value is not None))
