"""A compose file's services are the containers of one sandbox."""

import asyncio
import json
from pathlib import Path

import aiohttp
import pytest

from forkyard import AlreadyExists, CommandTimeout, Invalid, NotFound
from forkyard._compose_trial import ComposeTrial, read_services, trial_of
from forkyard._container import Container, Trial, Unsupported

SERVES = {"test": "curl -sf localhost:8000", "interval": "5s", "retries": 100}
VAULT = {
    "image": "base",
    "command": ["bash", "-c", "python3 -m http.server -b 127.0.0.1 9000 & exec python3 -m http.server -d /pub 8000"],
    "environment": {"SECRET": "hidden"},
    "volumes": ["shared:/pub"],
    "healthcheck": SERVES | {"test": "curl -sf localhost:8000 && curl -sf localhost:9000"},
}
MAIN = {"image": "base", "volumes": ["shared:/seen:ro"], "depends_on": {"vault": {"condition": "service_healthy"}}}


@pytest.fixture
def compose(tmp_path):
    def write(top=None, **services):
        (tmp_path / "compose.yaml").write_text(
            json.dumps({"services": services, "volumes": {"shared": {}}} | (top or {}))
        )
        return tmp_path / "compose.yaml"

    return write


@pytest.fixture
async def task(yard, labels, compose):
    return await yard.create(compose=compose(main=MAIN, vault=VAULT), labels=labels, queue=600)


async def out(box, script, container=None):
    result = await box.exec(script, container=container)
    assert result.exit_code == 0, result
    return result.stdout.strip()


async def until_exited(box, name):
    while (status := {status.name: status for status in await box.containers()}[name]).state != "exited":
        await asyncio.sleep(0.05)
    return status


@pytest.mark.parametrize("replay", [False, True])
async def test_a_new_sandbox_is_recovered_with_its_services_running(task, replay):
    await out(task, "echo open >/pub/page", "vault")
    heir = await task.recover(replay=replay)
    assert await out(heir, "curl -s -o /dev/null -w %{http_code} vault:8000/page") == ("200" if replay else "404")


async def test_containers_are_apart_in_a_sandbox_and_in_all_that_come_of_it(task, labels):
    async def check(box):
        assert await out(box, "hostname; curl -s vault:8000/page; cat /seen/page") == "main\nopen\nopen"
        assert await out(box, "hostname; echo $SECRET; cat /secret", "vault") == "vault\nhidden\nkept"
        for attack in "cat /secret", "curl -s localhost:9000", "curl -s vault:9000", "touch /seen/x", "pgrep python":
            assert (await box.exec(attack)).exit_code != 0, attack
        assert "hidden" not in await out(box, "env; cat /proc/*/environ /proc/*/cmdline; true")
        assert (await box.exec("kill -KILL -1; curl -s vault:8000/page")).stdout == "open\n"
        with pytest.raises(NotFound):
            await box.read("/../vault/secret")

    await task.write("/secret", "kept\n", container="vault")
    await task.write("/pub/page", "open\n", container="vault")
    await check(task)
    snapshot = await task.snapshot()
    for child in await snapshot.fork(2, queue=600):
        await check(child)
    await task.park()
    await check(task)
    await task.pause()
    await check(task)
    await task.remove("/pub/page", container="vault")
    await task.rollback(snapshot)
    await check(task)


async def test_every_call_goes_to_its_container(task, tmp_path):
    (tmp_path / "up/sub").mkdir(parents=True)
    (tmp_path / "up/sub/file").write_text("text")
    await task.upload(tmp_path / "up", "/pub/tree", container="vault")
    await task.mkdir("/made", container="vault")
    await task.move("/made", "/moved", container="vault")
    assert "moved" in {entry.name for entry in await task.listdir("/", container="vault")}
    assert "moved" not in {entry.name for entry in await task.listdir("/")}
    assert (await task.stat("/pub/tree/sub/file", container="vault")).size == 4
    assert await task.download("/pub", tmp_path / "down", container="vault") == []
    assert (tmp_path / "down/tree/sub/file").read_bytes() == await task.read("/seen/tree/sub/file") == b"text"
    for refused in task.write("/seen/x", ""), task.remove("/pub", container="vault"), task.move("/seen", "/other"):
        with pytest.raises(Invalid):
            await refused

    await task.shell(container="vault").run("cd /pub")
    assert (await task.shell().run("pwd")).stdout == "/\n"
    assert (await task.shell(container="vault").run("pwd")).stdout == "/pub\n"
    async with await task.forward(9000, container="vault") as port, aiohttp.request("GET", port.url) as answer:
        assert answer.status == 200

    # Pids repeat between containers, and a kill must take only its own.
    sleepers = [await task.start("sleep 1000", container=name, pty=(24, 80)) for name in ("main", "vault")]
    with pytest.raises(CommandTimeout):
        await task.exec("sleep 1000", timeout=0.2, container="vault")
    await sleepers[1].kill()
    assert (await sleepers[1].wait()).signal
    assert [command.container for command in await task.commands() if command.pty] == ["main"]
    assert (await task.log()).entries[0].container == "vault"

    await task.exec("true", key="once")
    with pytest.raises(AlreadyExists):
        await task.exec("true", key="once", container="vault")
    for call in task.exec("true", container="db"), task.read("/etc/hosts", container="db"):
        with pytest.raises(Invalid, match='no container "db", but vault, main'):
            await call


async def test_a_replay_goes_to_the_same_containers(task):
    await task.snapshot()
    await task.write("/written", "a", container="vault")
    await task.exec("printf b >>/written", container="vault")
    heir = await task.recover(replay=True)
    assert await heir.read("/written", container="vault") == b"ab"


async def test_a_sidecar_that_dies_is_reported(task):
    await task.exec("echo last >/left; pkill -f 'pub 800[0]'", container="vault")
    assert (await until_exited(task, "vault")).exit_code == 143
    (child,) = await (await task.snapshot()).fork(queue=600)
    for box in task, child:
        assert (await box.exec("curl -s vault:8000")).hint == "The container vault has exited with 143."
        with pytest.raises(Invalid, match="vault is not running"):
            await box.exec("true", container="vault")
        assert await box.read("/left", container="vault") == b"last\n"
    while (usage := (await task.info()).usage) is None or usage.threads:  # its other server is killed too
        await asyncio.sleep(0.05)


async def test_a_service_is_started_again_as_its_file_says(yard, labels, compose):
    counts = "echo >>/runs; [ $(wc -l </runs) -gt 2 ] && exec python3 -m http.server"
    file = compose(
        main={"image": "base"},
        web={
            "image": "base",
            "command": ["sh", "-c", counts.replace("$", "$$")],
            "restart": "always",
            "healthcheck": SERVES,
        },
        job={
            "image": "base",
            "command": "sh -c 'until rm /go; do sleep 0.05; done; exit 4'",
            "restart": "on-failure:1",
        },
    )
    box = await yard.create(compose=file, labels=labels, queue=600)
    await box.write("/go", "", container="job")
    await box.exec("pkill python3", container="web")
    (child,) = await (await box.snapshot()).fork(queue=600)  # whether or not they have come back by then
    await box.park()
    for one in box, child:
        while [(s.state, s.restarts) for s in await one.containers() if s.name != "main"] != [
            ("running", 1),
            ("running", 3),
        ]:
            await asyncio.sleep(0.05)
        await out(one, "until curl -s web:8000; do sleep 0.05; done")
        await one.write("/go", "", container="job")
        assert (await until_exited(one, "job")).exit_code == 4


async def test_services_are_built_and_started_in_order(yard, labels, compose, tmp_path, monkeypatch):
    (tmp_path / "seed").mkdir()
    (tmp_path / "seed/Dockerfile").write_text(
        "FROM base\nARG WORD\nRUN install -d -o user /run/data\nUSER user\nRUN echo $WORD >/run/data/built\n"
        'ENTRYPOINT ["sh", "-c"]\nCMD ["sleep 0.2; echo seeded >>/var/run/data/built"]\n'
    )
    monkeypatch.setenv("WORD", "given")
    file = compose(
        {"networks": {"inside": {"internal": True}}},
        seed={
            "build": {"context": "seed", "args": ["WORD"]},
            "volumes": ["shared:/var/run/data"],
            "network_mode": "none",
        },
        web={
            "image": "base",
            "command": "sh -c 'cp /data/built /tmp && exec python3 -m http.server -d /tmp 8000'",
            "volumes": ["shared:/data"],
            "depends_on": {"seed": {"condition": "service_completed_successfully"}},
            "healthcheck": SERVES,
            "networks": {"inside": {"aliases": ["site.example"]}},
            "extra_hosts": ["other.example:10.1.2.3"],
        },
        probe={"image": "base", "network_mode": "service:web", "working_dir": "/new", "user": "user"},
    )
    box = await yard.create(compose=file, labels=labels, key="k", queue=600)
    assert (await yard.create(compose=file, labels=labels, key="k", queue=600)).id == box.id
    assert [(s.name, s.state) for s in await box.containers()] == [
        ("seed", "exited"),
        ("web", "running"),
        ("probe", "running"),
    ]
    script = "pwd; id -un; curl -s localhost:8000/built site.example:8000/built; getent hosts other.example | cut -c-8"
    assert (await out(box, script, "probe")).split() == ["/new", "user", *["given", "seeded"] * 2, "10.1.2.3"]
    with pytest.raises(Invalid, match="name one of seed, web, probe"):
        await box.exec("true")
    assert not [image.name for image in await yard.images() if image.name.startswith("compose/")]


@pytest.mark.parametrize(
    ("db", "says"),
    [
        ({"depends_on": ["main"]}, "cycle.*db"),
        ({"privileged": True}, "`privileged` in the service db"),
        ({"image": "not an image"}, "the service db: "),
        ({"build": "nowhere", "image": "db"}, "the service db: .*nowhere"),
        ({"build": ".", "image": "db"}, "the service db: Dockerfile line 2"),
        ({"command": "absent"}, "the service db: cannot run absent"),
        ({"command": "sh -c 'echo why >&2; exit 3'", "healthcheck": SERVES}, "db: it has exited with 3.*\nwhy"),
        (
            {"healthcheck": {"test": "echo no; false", "interval": "10ms", "timeout": "1s", "retries": 1}},
            "db: its health",
        ),
        ({"volumes": ["shared:/etc/passwd"]}, "no place for a volume.*/etc/passwd"),
    ],
)
async def test_a_failure_names_its_service_and_leaves_nothing(yard, labels, compose, tmp_path, db, says):
    (tmp_path / "Dockerfile").write_text("FROM base\nRUN false\n")
    file = compose(main={"image": "base", "depends_on": ["db"]}, db={"image": "base"} | db)
    with pytest.raises(Invalid, match=says):
        await yard.create(compose=file, labels=labels, queue=600)
    assert await yard.sandboxes(labels=labels) == []


async def test_a_graft_has_a_containers_paths(yard, labels, task, box):
    clean, plain = await task.snapshot(), await box.snapshot()
    await task.write("/app/answer", "main's")
    await task.exec("mkdir /app; echo -n secret >/app/answer; echo -n served >/pub/page", container="vault")
    several = await task.snapshot()
    for onto in clean, plain:
        assert (await onto.grade("cat /app/answer", files={"/app": several})).stdout == "main's"
    assert (await clean.grade("curl -s vault:8000/page", files={"/seen/page": several})).stdout == "served"
    assert (await clean.grade("cat /app/answer", files={"/app": several}, container="vault")).stdout == "secret"
    assert (
        await several.grade("ls /app /tools/bin/sh", files={"/app": plain}, mounts={"/tools": plain})
    ).stdout == "/tools/bin/sh\n"
    (emptied,) = await several.fork(files={"/usr/bin": (plain, "/etc")}, container="vault", queue=600)
    assert await out(emptied, "curl -s vault:8000/page") == "served"
    for call, says in (
        (plain.fork(mounts={"/all": several}), "a volume is at"),
        (box.rollback(several), "other containers"),
        (task.rollback(plain), "other containers"),
    ):
        with pytest.raises(Invalid, match=says):
            await call
    await several.publish(labels["test"])
    assert (
        await out(await yard.create(labels["test"], labels=labels), "curl -sf vault:8000 >/dev/null; hostname")
        == "main"
    )
    await yard.delete_image(labels["test"])


async def test_a_tasks_file_is_laid_over_harbors(tmp_path):
    async def trial(service, **variables):
        (tmp_path / "compose.yaml").write_text(f"services: {{main: {service}}}")
        beneath = {"services": {"main": {"build": str(tmp_path)}}}
        return trial_of(
            await read_services([tmp_path / "compose.yaml"], tmp_path, variables, beneath), "main", base, {}
        )

    base = Container(dockerfile=tmp_path / "Dockerfile", context=tmp_path, cpus=1, memory_mb=512)
    assert (await trial("{image: other}")).container == base  # it only names what is built
    assert (await trial("{image: other, pull_policy: always}")).container.image == "other"
    for policy in "never", "missing", "if_not_present":
        assert (await trial(f"{{image: other, pull_policy: {policy}}}")).container == base
    limited = (await trial("{mem_limit: 1g, cpus: 2}")).container
    assert (limited.cpus, limited.memory_mb) == (2, 1024)
    assert (await trial("{mem_limit: -1}")).container.memory_mb == 512
    assert (await trial("{build: {args: [SET, UNSET]}}", SET="mint")).container.args == {"SET": "mint"}
    assert isinstance(await trial("{hostname: own}"), ComposeTrial)
    with pytest.raises(Unsupported, match="pids"):
        await trial("{deploy: {resources: {limits: {memory: 1g, pids: 10}}}}")


async def test_only_what_is_checked_starts_before_a_trials_snapshot(labels, compose):
    draws = "cat /proc/sys/kernel/random/uuid >/drawn; "
    checked = {"image": "base", "command": ["sh", "-c", draws + "python3 -m http.server"], "healthcheck": SERVES}
    unchecked = {"image": "base", "command": ["sh", "-c", draws + "exec sleep infinity"]}
    services = await read_services([compose(main=unchecked, checked=checked)], Path(), {})
    drawn = []
    for _ in range(2):
        trial = trial_of(services, "main", Container(), labels)
        try:
            await trial.start("task", labels["test"])
            script = "until [ -s /drawn ]; do sleep 0.05; done; cat /drawn"
            drawn.append([(await trial.exec(script, container=name)).stdout for name in ("main", "checked")])
        finally:
            await trial.stop()
    assert drawn[0][0] != drawn[1][0] and drawn[0][1] == drawn[1][1]


async def test_an_entrypoint_is_not_killed_for_its_log(labels):
    script = "head -c 300M /dev/zero; touch /logged; sleep infinity"
    trial = Trial(Container(image="base", entrypoint=["sh", "-c", script]), labels)
    try:
        await trial.start("task", labels["test"])
        while await trial.box.commands() and "logged" not in [entry.name for entry in await trial.box.listdir("/")]:
            await asyncio.sleep(0.1)
        assert await trial.box.commands()
    finally:
        await trial.stop()
