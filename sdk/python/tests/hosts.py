"""The processes of the tests' own cluster."""

from pathlib import Path


def daemon_of(cluster, host):
    warden = (cluster / f"{host}.pid").read_text().strip()
    for children in Path(f"/proc/{warden}/task").glob("*/children"):
        for pid in children.read_text().split():
            if Path(f"/proc/{pid}/cmdline").read_bytes().endswith(b"--part\0daemon\0"):
                return int(pid)
    raise AssertionError(f"{host} has no daemon")


def pid_listening_at(url):
    """Returns the child of this process that was started with that address."""
    address = url.removeprefix("http://").encode()
    children = [pid for task in Path("/proc/self/task").glob("*/children") for pid in task.read_text().split()]
    (pid,) = [pid for pid in children if address in Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")]
    return int(pid)
