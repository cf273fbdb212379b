"""One real cluster for the whole run: bin/forkyard, from `make build`."""

import contextlib
import os
import shlex
import subprocess
import tempfile
import time
import uuid
from pathlib import Path

import pytest
from known_bugs import pytest_runtest_makereport  # noqa: F401
from ports import reserve_address
from prepared import prepared

from forkyard import AsyncClient, Client

BINARY = Path(__file__).parents[3] / "bin" / "forkyard"
GOROUTINES = Path(__file__).parents[3] / "scripts" / "goroutines.sh"

# Tests of faults were written for the short lease, and would only wait longer with the default.
os.environ["FORKYARD_HOST_LEASE"] = "5s"


def pytest_exception_interact(report):
    """A test that fails or is cut off shows the goroutines of every cluster that this process has started."""
    for threads_children in Path("/proc/self/task").glob("*/children"):
        with contextlib.suppress(OSError):
            for pid in threads_children.read_text().split():
                args = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                if args[1:3] == ["up", "--dir"]:
                    dump = subprocess.run([GOROUTINES, args[3]], capture_output=True, text=True)
                    report.sections.append((f"Goroutines of {args[3]}", dump.stdout))


@pytest.fixture(scope="session", autouse=True)
def cluster():
    """Starts the cluster, puts its variables in the environment, and yields its directory."""
    with tempfile.TemporaryDirectory(prefix="forkyard-sdk-", dir="/var/tmp") as name, prepared(name):
        directory = Path(name)
        flags = ["--dir", directory, "--hosts", "2", "--host-memory", "4GiB", "--listen", "127.0.0.1:0"]
        up = subprocess.Popen([BINARY, "up", *flags])
        try:
            deadline = time.monotonic() + 600  # the first run on a machine builds the base image
            while not (directory / "env").exists():
                assert up.poll() is None and time.monotonic() < deadline, "the cluster did not start"
                time.sleep(0.1)
            words = shlex.split((directory / "env").read_text(), comments=True)
            os.environ.update(word.split("=", 1) for word in words if word != "export")
            yield directory
        finally:
            up.terminate()
            up.wait(120)


@pytest.fixture
def labels():
    return {"test": uuid.uuid4().hex}


@pytest.fixture
async def yard(labels):
    async with AsyncClient() as client:
        yield client
        await client.destroy(labels=labels)


@pytest.fixture
async def box(yard, labels):
    return await yard.create("base", labels=labels)


@pytest.fixture
def gateway_flags():
    """What the second gateway is given beside the first one's flags."""
    return []


@pytest.fixture
def second_gateway(cluster, gateway_flags):
    """Yields its URL."""
    pid = (cluster / "gateway.pid").read_text().strip()
    address = reserve_address()
    argv = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]
    with subprocess.Popen([*argv, "--listen", address, *gateway_flags]) as gateway:
        try:
            with Client(f"http://{address}") as yard:
                yard.status(quick=True)
            yield f"http://{address}"
        finally:
            gateway.terminate()


@pytest.fixture
def only_second_gateway(second_gateway, monkeypatch):
    """Points every client at it."""
    for name in "FORKYARD_URL", "E2B_API_URL", "E2B_SANDBOX_URL":
        monkeypatch.setenv(name, second_gateway)
