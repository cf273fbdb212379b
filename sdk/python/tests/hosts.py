"""The processes of the tests' own cluster."""

from pathlib import Path


def daemon_of(cluster, host):
    warden = (cluster / f"{host}.pid").read_text().strip()
    for children in Path(f"/proc/{warden}/task").glob("*/children"):
        for pid in children.read_text().split():
            if Path(f"/proc/{pid}/cmdline").read_bytes().endswith(b"--part\0daemon\0"):
                return int(pid)
    raise AssertionError(f"{host} has no daemon")
