"""E2B's published SDKs, unmodified and configured by the environment alone."""

import asyncio
import contextlib
import json
import os
import signal
import socket
import struct
import subprocess
import time
import urllib.error
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import e2b
import pytest
from e2b import AsyncSandbox, Sandbox, SandboxQuery, SandboxState, Template
from hosts import daemon_of

from forkyard import Client, NotFound, OutOfMemory


@pytest.fixture
def sandbox(labels):
    with Sandbox.create(metadata=labels, envs={"A": "a"}) as sandbox:
        yield sandbox


def fetch(url, **headers):
    try:
        with urllib.request.urlopen(urllib.request.Request(url, headers=headers)) as response:
            return response.status, response.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()


def test_javascript():
    subprocess.run(["node", "--test", "e2b.test.js"], cwd=Path(__file__).parent / "e2b_js", check=True)


def test_commands(sandbox):
    assert sandbox.commands.run("echo $A $PWD; whoami; sudo whoami").stdout == "a /home/user\nuser\nroot\n"
    assert sandbox.commands.run("pwd", user="root").stdout == "/root\n"
    with pytest.raises(e2b.CommandExitException) as caught:
        sandbox.commands.run("echo oops >&2; exit 3")
    assert (caught.value.exit_code, caught.value.stderr) == (3, "oops\n")
    with pytest.raises(e2b.TimeoutException):
        sandbox.commands.run("sleep 60", timeout=1)

    cat = sandbox.commands.run("cat", background=True, stdin=True)
    cat.disconnect()
    again = sandbox.commands.connect(cat.pid)
    sandbox.commands.send_stdin(cat.pid, "typed")
    sandbox.commands.close_stdin(cat.pid)
    assert again.wait().stdout == "typed"

    sleeper = sandbox.commands.run("sleep 60", background=True)
    assert sleeper.pid in [process.pid for process in sandbox.commands.list()]
    assert sleeper.kill() and not sandbox.commands.kill(99999)


def test_pty(sandbox):
    shell, screen = sandbox.pty.create(e2b.PtySize(rows=24, cols=80)), []
    sandbox.pty.resize(shell.pid, e2b.PtySize(rows=33, cols=99))
    sandbox.pty.send_stdin(shell.pid, b"stty size; exit\n")
    shell.wait(on_pty=screen.append)
    assert b"33 99" in b"".join(screen)


def test_files(sandbox):
    data = os.urandom(9 << 20)
    assert sandbox.files.make_dir("dir") and not sandbox.files.make_dir("dir")
    watch = sandbox.files.watch_dir("dir", recursive=True)
    assert sandbox.files.write("dir/sub/a", data, gzip=True, metadata={"by": "me"}).path == "/home/user/dir/sub/a"
    assert ("sub/a", e2b.FilesystemEventType.WRITE) in [(event.name, event.type) for event in watch.get_new_events()]
    assert watch.get_new_events() == []
    watch.stop()

    info = sandbox.files.rename("dir/sub/a", "dir/b")
    assert (info.owner, info.size, info.permissions, info.metadata) == ("user", len(data), "-rw-r--r--", {"by": "me"})
    assert sandbox.files.read("dir/b", format="bytes") == data
    assert [entry.name for entry in sandbox.files.list("dir", depth=2)] == ["b", "sub"]
    assert fetch(sandbox.download_url("dir/b")) == (200, data)
    assert "MemTotal" in sandbox.files.read("/proc/meminfo")
    sandbox.files.remove("dir")
    with pytest.raises(e2b.FileNotFoundException):
        sandbox.files.read("dir/b")


def test_pause_snapshot_and_fork(sandbox, labels):
    sandbox.commands.run("python3 -m http.server 8000", background=True).disconnect()
    sandbox.commands.run("echo kept >state; until curl -s localhost:8000; do sleep 0.05; done")
    assert sandbox.pause() and not sandbox.pause() and not sandbox.is_running()
    paused = Sandbox.list(query=SandboxQuery(metadata=labels, state=[SandboxState.PAUSED])).next_items()
    assert [(info.sandbox_id, info.metadata) for info in paused] == [(sandbox.sandbox_id, labels)]

    snapshot = Sandbox.connect(sandbox.sandbox_id).create_snapshot()
    copies = [Sandbox.create(snapshot.snapshot_id), *sandbox.fork(count=2)]
    assert [found.snapshot_id for found in sandbox.list_snapshots().next_items()] == [snapshot.snapshot_id]
    assert Sandbox.delete_snapshot(snapshot.snapshot_id) and not Sandbox.delete_snapshot(snapshot.snapshot_id)

    pages, listed = Sandbox.list(query=SandboxQuery(metadata=labels), limit=3), []
    while pages.has_next:
        listed += [info.sandbox_id for info in pages.next_items()]
    assert sorted(listed) == sorted(each.sandbox_id for each in [sandbox, *copies]) and listed[-1] == sandbox.sandbox_id

    for copy in copies:
        url, host = os.environ["E2B_SANDBOX_URL"] + "/state", copy.get_host(8000)
        assert fetch(url, Host=host)[0] == 403
        assert fetch(url, Host=host, **{"e2b-traffic-access-token": copy.traffic_access_token}) == (200, b"kept\n")
        assert copy.kill() and not copy.kill() and not copy.is_running()


def test_timeouts():
    doomed, napping = Sandbox.create(timeout=1), Sandbox.create(timeout=1, lifecycle={"on_timeout": "pause"})
    while doomed.is_running() or napping.is_running():
        time.sleep(0.2)
    with pytest.raises(e2b.SandboxNotFoundException):
        doomed.connect()
    with napping.connect(timeout=600):
        end = napping.get_info().end_at
        assert napping.connect(timeout=5).get_info().end_at == end
        assert napping.commands.run("echo awake").stdout == "awake\n"


def test_failed_save_is_not_already_paused(sandbox):
    # A process that is being traced cannot be captured.
    traced = "import ctypes, time; ctypes.CDLL(None).ptrace(0, 0, 0, 0); print(flush=True); time.sleep(600)"
    next(iter(sandbox.commands.run(f"python3 -c '{traced}'; true", background=True)))
    with pytest.raises(e2b.SandboxException):
        sandbox.pause()
    assert sandbox.is_running()


def live_hosts(yard):
    return sum(host.state == "live" for host in yard.status(quick=True).hosts)


@pytest.mark.parametrize(("then", "on_timeout"), [("pause", "kill"), ("connect", "kill"), ("connect", "pause")])
def test_a_sandbox_that_its_host_has_paused_counts_as_running(cluster, then, on_timeout):
    with Sandbox.create(timeout=3600, lifecycle={"on_timeout": on_timeout}) as sandbox, Client() as yard:
        box = yard.sandbox(sandbox.sandbox_id)
        warden = cluster / f"{box.info().host}.pid"
        stopped = warden.read_text()
        os.kill(int(stopped), signal.SIGTERM)
        while box.info().state != "paused":
            time.sleep(0.1)
        if then == "pause":
            assert box.info().expires
            sandbox.pause()
            assert not box.info().expires
        else:
            running = sandbox.is_running()
            Sandbox.connect(sandbox.sandbox_id, timeout=60)
            assert box.info().expires.timestamp() > time.time() + 3000 and running
        while not warden.exists() or warden.read_text() == stopped or live_hosts(yard) < 2:
            time.sleep(0.1)


def test_state_never_goes_back_unnoticed(sandbox, labels):
    with Client() as yard:
        box = yard.sandbox(sandbox.sandbox_id)
        sandbox.files.write("/tmp/saved", "")
        with box.snapshot() as snap:
            box.rollback(snap)
        with pytest.raises(e2b.SandboxException, match="was not found.*gone for good"):
            sandbox.commands.run("true")
        for call in sandbox.connect, sandbox.fork, sandbox.create_snapshot, sandbox.get_info, sandbox.pause:
            with pytest.raises((e2b.SandboxException, e2b.NotFoundException), match="gone for good|not found"):
                call()
        assert not sandbox.is_running() and Sandbox.list(SandboxQuery(metadata=labels)).next_items() == []
        with box.snapshot() as snap, Sandbox.connect(snap.fork()[0].id) as again:
            assert again.files.exists("/tmp/saved")
            again.fork()[0].kill()


def test_connecting_under_a_hold_shortens_no_life(sandbox):
    sandbox.set_timeout(3600)
    with Client() as yard:
        box = yard.sandbox(sandbox.sandbox_id)
        box.pause(hold=True)
        Sandbox.connect(sandbox.sandbox_id, timeout=60)
        box.resume()
        assert box.info().expires.timestamp() > time.time() + 3000


def test_an_id_grants_nothing(sandbox):
    with pytest.raises(e2b.AuthenticationException):
        Sandbox.connect(sandbox.sandbox_id, api_key="e2b_" + "0" * 40)
    url, target = os.environ["E2B_SANDBOX_URL"] + "/files?path=/etc/passwd", {"E2b-Sandbox-Id": sandbox.sandbox_id}
    with Sandbox.create() as other:
        for token in "", other._envd_access_token, sandbox.traffic_access_token:
            assert fetch(url, **target, **{"X-Access-Token": token})[0] == 401
    assert fetch(sandbox.download_url("a").replace("path=a", "path=/etc/passwd"))[0] == 401
    assert fetch(sandbox.download_url("/etc/passwd", use_signature_expiration=-5))[0] == 401


def test_unsupported_is_said(sandbox):
    with pytest.raises(e2b.SandboxException, match="does not support"):
        Sandbox.create(network={"deny_out": ["192.0.2.1"]})


def test_template_builds_are_merged(tmp_path):
    (tmp_path / "src" / "deep").mkdir(parents=True)
    (tmp_path / "src" / "deep" / "page").write_text("hello")
    (tmp_path / "one.txt").write_text("1")
    dockerfile = """FROM base
        ENV TOOLS=/opt/tools
        ENV PATH=$TOOLS:$PATH
        WORKDIR /app
        COPY src .
        COPY *.txt /data/
        RUN until [ -e /go ]; do sleep 0.1; done; head -c 8 /dev/urandom | od -An -x | tee stamp
    """
    template = Template(file_context_path=tmp_path).from_dockerfile(dockerfile)
    template = template.set_start_cmd("python3 -m http.server 8000", "curl -sf localhost:8000 >/dev/null")
    with ThreadPoolExecutor(3) as threads:
        size = {"cpu_count": 4, "memory_mb": 512}
        builds = list(threads.map(lambda _: Template.build_in_background(template, "web", **size), range(3)))
    logs = []
    for build in builds:
        while (status := Template.get_build_status(build)).status.value == "building":
            with Client() as yard, contextlib.suppress(NotFound):  # each step has a sandbox of its own
                for builder in yard.sandboxes(labels={"e2b.helper": "build of web"}):
                    yard.sandbox(builder.id).write("/go", "")
            time.sleep(0.1)
        assert status.status.value == "ready", status.reason
        logs.append([entry.message for entry in status.log_entries])

    assert Template.exists("web") and not Template.exists("other")
    with Sandbox.create("web") as sandbox:
        stamp = sandbox.files.read("stamp")
        assert sum(stamp.rstrip("\n") in log for log in logs) == 1
        for build in builds:
            with Sandbox.create(f"web:{build.build_id}") as same:
                assert same.files.read("stamp") == stamp
        script = "curl -s localhost:8000/deep/page; cat /data/one.txt; echo $PWD $TOOLS"
        assert sandbox.commands.run(script).stdout == "hello1/app /opt/tools\n"
        assert sandbox.get_info().memory_mb == 512
        assert (sandbox.get_info().cpu_count, sandbox.commands.run("nproc").stdout) == (4, "4\n")


def stamp_of(template):
    with Sandbox.create(template) as sandbox:
        return sandbox.commands.run("cat stamp note").stdout.split()


def test_unchanged_builds_are_reused_and_leave_no_sandbox(tmp_path):
    def build(note, **options):
        (tmp_path / "note").write_text(note)
        template = Template(file_context_path=tmp_path).from_base_image()
        template = template.run_cmd("cat /proc/sys/kernel/random/uuid >stamp").copy("note", "note")
        Template.build(template, "reused", **options)
        return stamp_of("reused")

    stamp, _ = build("one")
    assert build("one") == [stamp, "one"]
    assert build("two") == [stamp, "two"]
    assert build("two", skip_cache=True)[0] != stamp
    with Client() as yard:
        assert [box.labels for box in yard.sandboxes() if box.labels.get("e2b.helper")] == []


def test_a_wildcard_copies_hidden_files_too(tmp_path):
    (tmp_path / "src").mkdir()
    for name in ".env", "a.py", "src/.b.py", "src/.c":
        (tmp_path / name).touch()
    template = Template(file_context_path=tmp_path).from_base_image().copy("*", "/all/").copy("src/*.py", "/some/")
    Template.build(template, "hidden")
    with Sandbox.create("hidden") as sandbox:
        assert sandbox.commands.run("LC_ALL=C; echo $(ls -A /all /some)").stdout.split() == [
            *("/all:", ".b.py", ".c", ".env", "a.py"),
            *("/some:", ".b.py"),
        ]


def test_a_link_leads_up_from_where_it_really_is(sandbox):
    sandbox.commands.run(
        "mkdir -p app/releases/v1 app/shared shared; touch app/shared/right shared/wrong;"
        "ln -s releases/v1 app/current; ln -s ../../shared app/releases/v1/data"
    )
    for path in "app/current/data", "app/releases/v1/data":
        assert [entry.name for entry in sandbox.files.list(path)] == ["right"]
    assert sandbox.files.get_info("app/releases/v1/data").symlink_target == "/home/user/app/shared"


def test_template_tags(tmp_path):
    def build(name, note):
        Template.build(Template().from_base_image().run_cmd(f"echo {note} | tee stamp >note"), name)

    build("tagged:v1", "one")
    build("tagged:v2", "two")
    build("tagged-too", "three")
    builds = {tag.tag: tag.build_id for tag in Template.get_tags("tagged")}
    assert sorted(builds) == ["v1", "v2"] and Template.exists("tagged")
    assert stamp_of(f"tagged:{builds['v1']}") == ["one", "one"]

    assert Template.assign_tags("tagged:v2", "stable").build_id == builds["v2"]
    Template.remove_tags("tagged", ["v1", "v2"])
    assert stamp_of("tagged:stable") == ["two", "two"]
    with pytest.raises(e2b.SandboxException, match="not found"):
        Sandbox.create(f"tagged:{builds['v1']}")


def test_metadata_sets_limits():
    limits = {"forkyard.cpus": "3", "forkyard.cpu_weight": "50", "forkyard.open_files": "999"}
    with Sandbox.create(metadata=limits) as sandbox:
        shown = sandbox.commands.run("echo $(nproc) $(cat /sys/fs/cgroup/cpu.weight) $(ulimit -n)")
        assert shown.stdout == "3 50 999\n"


def test_image_in_metadata_is_used_or_refused(labels):
    Template.build(Template().from_base_image().run_cmd("echo task >mark"), "task-image")
    for key in "image", "platform/image":
        with Sandbox.create(metadata={key: "task-image", **labels}) as sandbox:
            assert sandbox.files.read("mark") == "task\n"
        with pytest.raises(e2b.SandboxException, match="no-such-image"):
            Sandbox.create(metadata={key: "no-such-image", **labels})


def control(path, body=None):
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(os.environ["E2B_API_URL"] + path, data, {"X-API-Key": os.environ["E2B_API_KEY"]})
    with urllib.request.urlopen(request) as response:
        return json.loads(response.read() or "null")


def test_templates_keep_neither_egress_nor_build_arguments():
    # The SDKs turn ARG into ENV themselves, so this recipe is sent by hand.
    steps = [{"type": "ARG", "args": ["TOKEN", "hush"]}, {"type": "RUN", "args": ["echo $TOKEN >seen; sleep 600 &"]}]
    build = control("/v3/templates", {"name": "private"})["buildID"]
    control(f"/v2/templates/private/builds/{build}", {"steps": steps, "startCmd": "sleep 1000"})
    while (status := control(f"/templates/private/builds/{build}/status"))["status"] == "building":
        time.sleep(0.1)
    assert status["status"] == "ready", status
    with Client() as yard, yard.create("private") as box:
        assert not box.info().spec.network.open
        script = "cat /home/user/seen; grep -ls TOKEN= /proc/[0-9]*/environ; pgrep -a sleep | cut -d' ' -f2-"
        assert box.exec(script, user="user").stdout == "hush\nsleep 1000\n"


def test_a_whole_request_to_a_port_ends_with_no_reset(sandbox):
    server = "import socket; s = socket.create_server(('', 8000)); print(flush=True); c = s.accept()[0]\n"
    server += "while c.recv(9999): c.sendall(b'HTTP/1.1 200 OK\\r\\nContent-Length: 2\\r\\n\\r\\nok')"
    sandbox.files.write("/tmp/server.py", server)
    command = sandbox.commands.run("python3 /tmp/server.py", background=True)
    next(iter(command))
    headers = {"Host": sandbox.get_host(8000), "e2b-traffic-access-token": sandbox.traffic_access_token}
    assert fetch(os.environ["E2B_API_URL"], **headers) == (200, b"ok")
    assert command.wait().exit_code == 0


@pytest.mark.parametrize("sent", [10, 5])
def test_only_an_upload_that_is_cut_ends_with_a_reset(sandbox, sent):
    server = "import socket; s = socket.create_server(('', 8000)); print(flush=True); c = s.accept()[0]\n"
    server += f"got = b''\nwhile got.count(0) < {sent}: got += c.recv(9999)\nprint(flush=True)\n"
    server += "try: print(c.recv(9999))\nexcept ConnectionResetError: print('a reset')"
    sandbox.files.write("/tmp/server.py", server)
    command = sandbox.commands.run("python3 /tmp/server.py", background=True)
    events, gateway = iter(command), urllib.parse.urlsplit(os.environ["E2B_API_URL"])
    next(events)
    headers = f"Host: {sandbox.get_host(8000)}\r\ne2b-traffic-access-token: {sandbox.traffic_access_token}"
    with socket.create_connection((gateway.hostname, gateway.port), 30) as client:
        client.sendall(f"POST / HTTP/1.1\r\n{headers}\r\nContent-Length: 10\r\n\r\n".encode() + bytes(sent))
        next(events)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    assert command.wait().stdout.strip() == ("b''" if sent == 10 else "a reset")


def test_an_earlier_pause_excuses_no_timeout_of_one_who_connects(sandbox):
    pid = sandbox.commands.run("sleep 999", background=True, timeout=0).pid
    sandbox.pause()
    time.sleep(1.5)
    with pytest.raises(e2b.TimeoutException):
        Sandbox.connect(sandbox.sandbox_id).commands.connect(pid, timeout=3).wait()


def test_copies_of_a_paused_sandbox_leave_it_paused(sandbox):
    sandbox.commands.run("echo work >/tmp/work; sleep 999 &>/dev/null &")
    sandbox.pause()
    (child,), snapshot = sandbox.fork(), sandbox.create_snapshot()
    assert sandbox.get_info().state == SandboxState.PAUSED  # or its timeout would run again
    with child, Sandbox.create(snapshot.snapshot_id) as other:
        for copy in child, other:
            assert copy.commands.run("cat /tmp/work; pgrep -cx sleep").stdout == "work\n1\n"
    assert [found.snapshot_id for found in sandbox.list_snapshots().next_items()] == [snapshot.snapshot_id]
    Sandbox.delete_snapshot(snapshot.snapshot_id)


def test_port_addresses_are_our_own(sandbox):
    port = os.environ["E2B_API_URL"].rsplit(":", 1)[1]
    assert sandbox.get_host(8000) == f"8000-{sandbox.sandbox_id}.localhost:{port}"


@pytest.mark.parametrize("metadata", [{}, {"runtime": "verifiers"}])
def test_a_gateway_that_stops_times_no_command_out(second_gateway, metadata):
    with Sandbox.create(sandbox_url=second_gateway, metadata=metadata) as sandbox, Client() as yard:
        command = sandbox.commands.run("sleep 99", background=True)
        port = second_gateway.removeprefix("http://").encode()
        for children in Path("/proc/self/task").glob("*/children"):
            for pid in children.read_text().split():
                if port in Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0"):
                    os.kill(int(pid), signal.SIGTERM)
        with pytest.raises(e2b.SandboxException, match="was interrupted") as caught:
            command.wait()
        assert not isinstance(caught.value, e2b.TimeoutException)
        assert sandbox.sandbox_id in [box.id for box in yard.sandboxes()]


def die_of_memory(box):
    """No kill frees this memory, so the kernel kills init at last. That can take minutes, unless it prefers init."""
    fill = "exec cat /dev/zero >>/dev/.shm/x"
    command = box.start(["sh", "-c", f"read line; {fill}", f"filler of {box.id}"], keep_stdin=True)
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if f"filler of {box.id}".encode() in (process / "cmdline").read_bytes():
                init = (process / "status").read_text().split("PPid:")[1].split()[0]
                Path(f"/proc/{init}/oom_score_adj").write_text("1000")
    with contextlib.suppress(OutOfMemory):
        command.send("\n")
        command.wait()
    while box.info().state != "lost":
        with contextlib.suppress(OutOfMemory):
            box.exec(fill)


@pytest.mark.parametrize("framework", [{}, {"runtime": "verifiers"}])
@pytest.mark.parametrize("elsewhere", [False, True])
def test_a_death_at_a_trials_own_memory_limit_is_no_fault(labels, request, framework, elsewhere):
    metadata = {**labels, **framework}
    Template.build(Template().from_base_image(), "small", memory_mb=128)
    with Sandbox.create("small", metadata=metadata) as sandbox, Client() as yard:
        die_of_memory(yard.sandbox(sandbox.sandbox_id))
        url = request.getfixturevalue("second_gateway") if elsewhere else os.environ["E2B_API_URL"]
        headers = {"E2b-Sandbox-Id": sandbox.sandbox_id, "X-Access-Token": sandbox._envd_access_token}
        assert fetch(f"{url}/health", **headers)[0] == 502  # which is_running takes for False
        assert b"memory" in fetch(f"{url}/files?path=/etc/passwd", **headers)[1]
        Sandbox.create("small", metadata=metadata, api_url=url).kill()


@pytest.mark.known
def test_a_death_at_its_own_memory_limit_is_remembered_when_its_host_dies(cluster, labels):
    with Client() as yard:
        box = yard.create("base", labels=labels, memory_mb=128)
        host = box.info().host
        die_of_memory(box)
        with pytest.raises(OutOfMemory):
            box.stat("/")
        os.kill(daemon_of(cluster, host), signal.SIGKILL)
        for wait in 0, 12:  # during its term, and after it
            time.sleep(wait)
            with pytest.raises(OutOfMemory):
                yard.sandbox(box.id).stat("/")
        box.destroy()
        while live_hosts(yard) < 2:  # for the tests that follow
            time.sleep(0.1)


def test_any_gateway_answers(second_gateway):
    build = Template.build_in_background(Template().from_base_image().run_cmd("echo built >mark"), "roaming")
    while Template.get_build_status(build, api_url=second_gateway).status.value == "building":
        time.sleep(0.1)
    # Its token comes from the first gateway, and its calls go to the second.
    with Sandbox.create("roaming", sandbox_url=second_gateway) as sandbox:
        assert sandbox.commands.run("cat mark").stdout == "built\n"


@pytest.mark.parametrize("gateway_flags", [["--e2b-token-life", "4s"]])
def test_tokens_expire(second_gateway):
    with Sandbox.create(api_url=second_gateway) as sandbox:
        with pytest.raises(e2b.AuthenticationException, match="expired"):
            while sandbox.files.exists("/"):
                time.sleep(0.2)
        assert Sandbox.connect(sandbox.sandbox_id).commands.run("echo ok").stdout == "ok\n"


def test_requests_without_a_key_cost_few_reads(second_gateway):
    def reads():
        metrics = fetch(second_gateway + "/metrics", **{"X-API-Key": os.environ["E2B_API_KEY"]})[1].decode()
        counts = [line for line in metrics.splitlines() if "_count{" in line and "GetSandbox" in line]
        return sum(float(line.split()[-1]) for line in counts)

    began = time.monotonic()
    for i in range(300):
        target = {"E2b-Sandbox-Id": f"a{i:019}"}
        assert fetch(second_gateway, **target, **{"E2b-Sandbox-Port": "80"})[0] in (403, 429)
        assert fetch(second_gateway + "/files?path=a&signature=b", **target)[0] == 401
    assert 0 < reads() <= 25 + 2 * (time.monotonic() - began)

    # They shut nobody out of a sandbox that the gateway knows.
    with Sandbox.create(api_url=second_gateway, sandbox_url=second_gateway) as sandbox:
        for _ in range(10):
            fetch(second_gateway + "/files?path=a&signature=b", **target)
            assert fetch(sandbox.download_url("/etc/hostname")) == (200, b"sandbox\n")


def test_failed_build_says_why():
    with pytest.raises(e2b.BuildException, match="exit status 7"):
        Template.build(Template().from_base_image().run_cmd("exit 7"), "broken")
    assert not Template.exists("broken")


async def test_async_sdk():
    async with await AsyncSandbox.create() as sandbox:
        events = asyncio.Queue()
        watch = await sandbox.files.watch_dir("/home/user", events.put_nowait)
        await sandbox.commands.run("touch new")
        assert (await events.get()).name == "new"
        await watch.stop()


def test_the_root_is_listed_in_depth(sandbox):
    assert {"/dev", "/etc/passwd"} <= {entry.path for entry in sandbox.files.list("/", depth=2)}


def test_a_sandbox_knows_its_id(sandbox):
    assert sandbox.commands.run("echo $E2B_SANDBOX $E2B_SANDBOX_ID").stdout == f"true {sandbox.sandbox_id}\n"


def test_one_who_connects_late_gets_the_exit_code(sandbox):
    command = sandbox.commands.run("exit 3", background=True)
    command.disconnect()
    while sandbox.commands.list():
        time.sleep(0.05)
    with pytest.raises(e2b.CommandExitException) as caught:
        sandbox.commands.connect(command.pid).wait()
    assert caught.value.exit_code == 3


def test_a_job_does_not_wait_for_a_caller_that_has_disconnected(sandbox):
    """CN-15."""
    job = "until [ -e go ]; do sleep 0.05; done; head -c 50M /dev/zero; touch done"
    sandbox.commands.run(job, background=True, timeout=0).disconnect()
    sandbox.commands.run("touch go; until [ -e done ]; do sleep 0.05; done", timeout=45)


async def test_a_watch_undoes_no_pause(labels):
    """CX-1. With so many directories, a look is nearly always under way."""
    async with await AsyncSandbox.create(metadata=labels) as sandbox:
        await sandbox.commands.run("mkdir work; cd work; seq 2000 | xargs mkdir; head -c 50M /dev/urandom >data")
        events = asyncio.Queue()
        watch = await sandbox.files.watch_dir("work", events.put_nowait, timeout=0, recursive=True)
        await asyncio.sleep(0.3)
        assert await sandbox.pause()
        await asyncio.sleep(2)
        assert (await sandbox.get_info()).state == SandboxState.PAUSED
        await (await sandbox.connect()).files.write("work/new", "")
        assert (await events.get()).name == "new"
        await watch.stop()


def test_a_program_that_answers_early_gets_the_whole_request(sandbox):
    """CX-10."""
    server = "import socket; s = socket.create_server(('', 8000)); print(flush=True); c = s.accept()[0]\n"
    server += "got = c.recv(9999); c.sendall(b'HTTP/1.1 200 OK\\r\\n\\r\\n')\n"
    server += "while not got.endswith(b'!'): got += c.recv(9999) or b'!'\nprint(got.count(0))"
    sandbox.files.write("/tmp/server.py", server)
    command = sandbox.commands.run("python3 /tmp/server.py", background=True)
    next(iter(command))
    gateway = urllib.parse.urlsplit(os.environ["E2B_API_URL"])
    headers = f"Host: {sandbox.get_host(8000)}\r\ne2b-traffic-access-token: {sandbox.traffic_access_token}"
    with socket.create_connection((gateway.hostname, gateway.port), 30) as client:
        client.sendall(f"POST / HTTP/1.1\r\n{headers}\r\nContent-Length: 100001\r\n\r\n".encode())
        assert client.recv(9999).startswith(b"HTTP/1.1 200")
        client.sendall(bytes(100_000) + b"!")
        assert command.wait().stdout.split() == ["100000"]


def test_a_start_command_that_is_killed_for_memory_fails_the_build():
    """CX-11."""
    start = 'exec flock /tmp/lock python3 -c \'open("/tmp/up", "w"); b"x" * (400 << 20)\''
    ready = "until [ -e /tmp/up ]; do sleep 0.05; done; flock /tmp/lock sleep 5"
    with pytest.raises(e2b.BuildException, match="memory limit"):
        Template.build(Template().from_template("base").set_start_cmd(start, ready), "too-large", memory_mb=256)
