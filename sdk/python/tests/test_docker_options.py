"""Docker's options: those that a sandbox already meets, and those that take privileges away."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from docker.errors import APIError
from docker.types import LogConfig, Ulimit
from test_docker import cli, docker_host, engine  # noqa: F401

from forkyard import Client, Invalid

# ruff: noqa: F811

CPUS, ROOM = "cat /sys/fs/cgroup/cpu.max; nproc", "df -BG --output=size {} | tail -1 | tr -dc 0-9"
PRIVILEGES = "awk '/^(CapEff|CapBnd|NoNewPrivs)/ {print $2}' /proc/%s/status | sed 's/^0*\\(.\\)/\\1/' | xargs"


def inside(container, script, **options):
    return container.exec_run(["sh", "-c", script], **options).output.decode().strip()


def test_options_that_ask_for_what_a_sandbox_has(engine):
    options = dict(shm_size="1g", cpu_period=50000, cpu_quota=150000, mem_limit="512m", memswap_limit="1g")
    options |= dict(cpu_shares=512, mem_reservation="64m", mem_swappiness=10, ipc_mode="private", runtime="runc")
    options |= dict(healthcheck={"test": ["NONE"]}, log_config=LogConfig(type="json-file", config={"max-size": "9m"}))
    options |= dict(ulimits=[Ulimit(name="nofile", soft=8192, hard=65536)], cap_add=["chown"], cgroupns="private")
    made = engine.containers.run("base", "sleep 1h", detach=True, **options)
    assert inside(made, f"fallocate -l 200M /dev/shm/a && {CPUS}; ulimit -n").split() == [
        "300000",
        "100000",
        "3",
        "8192",
    ]
    assert (made.attrs["HostConfig"]["ShmSize"], made.attrs["HostConfig"]["CpuQuota"]) == (1 << 30, 150000)

    flags = "--cpuset-cpus=4-6,5,9 --cpuset-mems=0 --expose=80 --no-healthcheck -m1g --memory-swap=-1 --restart=no"
    flags += " --security-opt=label=disable --security-opt=apparmor:unconfined --log-driver=local --cap-drop=SYS_ADMIN"
    assert cli("run", "--rm", *flags.split(), "base", "sh", "-c", CPUS) == "400000 100000\n4"
    assert int(cli("run", "--rm", "--shm-size=16g", "base", "sh", "-c", ROOM.format("/dev/shm"))) > 16
    assert int(cli("run", "--rm", "--storage-opt=size=1G", "base", "sh", "-c", ROOM.format("/"))) <= 2


def test_an_option_that_no_sandbox_can_meet_is_refused():
    for flags, words in {
        "--cap-add=SYS_ADMIN": "/without/HostConfig.CapAdd",
        "--cap-add=ALL": "/without/HostConfig.CapAdd",
        "--cap-drop=NOTHING": "unknown capability",
        "--security-opt=seccomp=unconfined": "/without/HostConfig.SecurityOpt",
        "--ulimit=memlock=-1": "/without/HostConfig.Ulimits",
        "--ipc=host": "/without/HostConfig.IpcMode",
        "--cpus=1 --cpu-quota=5000": "Conflicting",
        "--cpuset-cpus=3-1": "cpuset",
        "-m1g --memory-swap=512m": "MemorySwap",
    }.items():
        assert words in cli("run", *flags.split(), "base", "true", code=125)
    assert cli("ps", "-aq") == ""


def test_each_set_of_privileges_is_dockers(monkeypatch):
    def privileges(flags):
        return cli("run", "--rm", *flags.split(), "base", "sh", "-c", PRIVILEGES % "self")

    assert privileges("") == privileges("--security-opt=no-new-privileges=false") == "a00425fb a00425fb 0"
    assert privileges("--cap-drop=all --security-opt=no-new-privileges:true") == "0 0 1"
    assert privileges("--cap-drop=ALL --cap-add=CAP_CHOWN --cap-add=net_bind_service") == "401 401 0"
    assert privileges("--cap-drop=NET_RAW --cap-drop=CHOWN --cap-add=CHOWN") == "a00405fb a00405fb 0"
    assert privileges("--cap-drop=SETUID --cap-drop=SETGID --cap-drop=SETPCAP -u nobody") == "0 a004243b 0"
    monkeypatch.setenv("DOCKER_HOST", os.environ["DOCKER_HOST"] + "/without/HostConfig.CapDrop")
    assert privileges("--cap-drop=ALL") == "a00425fb a00425fb 0"


def test_dropped_privileges_outlast_a_park_a_pause_a_fork_and_a_rollback(engine):
    plain = engine.containers.run("base", "sleep 1h", detach=True)
    prepare = "cp /usr/bin/id /id; chmod u+s /id; install -m700 -onobody /bin/true /theirs; setsid sleep 2h >&- 2>&- &"
    assert inside(plain, prepare) == "" and inside(plain, "/id -u", user="nobody") == "0"
    hardening = dict(cap_drop=["ALL"], security_opt=["no-new-privileges"])
    made = engine.containers.run(plain.commit().id, "sleep 1h", detach=True, **hardening)
    assert made.attrs["HostConfig"]["CapDrop"] == ["ALL"]
    assert made.exec_run("/theirs").exit_code == 126

    def check(box):
        """The only other process is the main one, as the image's job would have had every privilege."""
        assert box.exec(f"{PRIVILEGES % 'self'}; {PRIVILEGES % '$(pgrep -x sleep)'}").stdout == "0 0 1\n0 0 1\n"
        assert box.exec("/id -u", user="nobody").stdout == "65534\n"
        assert "not permitted" in box.exec("chown nobody /id").stderr

    with Client() as yard:
        check(box := yard.sandbox(made.id))
        for move in box.park, box.pause:
            move()
            check(box)
        made.restart(timeout=0)
        check(box)
        assert inside(engine.containers.run(made.commit().id, "sleep 1h", detach=True), "chown nobody /id") == ""
        with box.snapshot() as snapshot:
            (child,) = snapshot.fork()
            check(child)
            with yard.sandbox(plain.id).snapshot() as privileged, pytest.raises(Invalid, match="privileges"):
                child.rollback(privileged)
            child.rollback(snapshot)
            check(child)


def test_a_default_disk_that_has_room_again_is_not_scored(engine):
    """CN-10."""
    fill = "fallocate -l $(df -B1 --output=avail / | tail -1) /big; until [ -e /dev/.shm/go ]; do sleep 0.02; done"

    def exit_code(**options):
        made = engine.containers.run("base", "sleep 1h", detach=True, **options)
        with Client() as yard, ThreadPoolExecutor(1) as thread:
            box, running = yard.sandbox(made.id), thread.submit(made.exec_run, ["sh", "-c", f"{fill}; rm /big; exit 3"])
            while (info := box.info()).usage.disk_bytes < 0.99 * (info.spec.limits.disk_mb << 20):
                time.sleep(0.02)
            box.exec("touch /dev/.shm/go")
            return running.result().exit_code

    assert exit_code(storage_opt={"size": "2g"}) == 3
    with pytest.raises((APIError, ConnectionError)):
        exit_code()
