"""`recover`, on sandboxes whose hosts are well. bugs/test_silent_host.py has those whose hosts are not."""

import asyncio
import contextlib
import pickle

import pytest

import forkyard
from forkyard import Diverged, Invalid, LostCall, NotFound, SandboxLost


async def ids(yard, labels):
    return {info.id for info in await yard.sandboxes(labels=labels)}


async def test_a_new_sandbox_has_the_last_save_and_the_old_one_is_gone(yard, box, labels):
    await box.exec("echo saved >/state; sleep 1000 >&- 2>&- &")
    await (await box.snapshot()).delete()
    await box.update(ttl=600, labels={"turn": "3"})
    await box.write("/state", "lost")
    await box.exec("touch /more")
    await box.read("/state")

    heir = await box.recover()
    assert heir.lost_calls == [LostCall("WriteFile /state", True), LostCall("Exec touch /more", True)]
    assert (await heir.exec("cat /state; ls /more; pgrep -c sleep")).stdout == "saved\n1\n"
    info = await heir.info()
    assert (info.labels["turn"], bool(info.expires)) == ("3", True)
    assert await ids(yard, labels) == {heir.id} != {box.id}
    assert await box.recover() is heir
    with pytest.raises(SandboxLost, match=heir.id):
        await box.exec("true")
    for call in box.info, box.pause, box.resume, box.park:
        with pytest.raises(SandboxLost, match=heir.id):
            await call()
    with pytest.raises(NotFound):
        await yard._transport.call("Yard/GetSandbox", {"id": box.id})
    await box.destroy()
    assert await ids(yard, labels) == {heir.id}


async def test_a_replay_gives_the_same_state(box, tmp_path):
    (tmp_path / "uploaded").write_text("uploaded\n")
    await box.upload(tmp_path, "/work")
    await box.shell().run("cd /work; export KEPT=kept")
    await box.exec("cat >/work/fed", stdin=iter([b"one ", b"two\n"]))
    reader = await box.start("read line; echo $line >/work/typed; exit 3", keep_stdin=True)
    await reader.send("typed\n")
    await reader.wait()
    with pytest.raises(NotFound):
        await box.remove("/work/missing")
    with pytest.raises(forkyard.CommandTimeout):
        await box.exec("echo late >/work/late; sleep 100", timeout=2)
    await box.mkdir("/work/old")
    await box.move("/work/old", "/work/new")
    await asyncio.gather(*(box.exec(f"echo {n} >/work/new/{n}") for n in range(4)))

    heir = await box.recover(replay=True)
    seen = await heir.shell().run("echo $KEPT; cat uploaded fed typed late new/*")
    assert seen.stdout.split() == ["kept", "uploaded", "one", "two", "typed", "late", *"0123"]
    again = await heir.recover(replay=True)
    assert (await again.shell().run("echo $KEPT; cat fed")).stdout == "kept\none two\n"


@pytest.mark.parametrize("save", ["snapshot", "pause", "rollback", "park", "by another"])
async def test_only_what_the_save_lacks_is_replayed(yard, box, labels, save):
    await box.exec("printf a >>/log")
    if save == "rollback":
        snapshot = await box.snapshot()
        await box.exec("printf undone >>/log")
        await box.rollback(snapshot)
    elif save == "by another":
        async with forkyard.AsyncClient() as other:
            await other.pause(labels=labels)
    else:
        await getattr(box, save)()
    await box.exec("printf b >>/log")
    heir = await box.recover(replay=True)
    assert len(heir.lost_calls) == (2 if save == "park" else 1)
    assert await heir.read("/log") == b"ab"


async def test_a_command_that_was_running_at_the_save_is_waited_for_and_not_run_again(box):
    job = await box.start("until [ -e /go ]; do sleep 0.05; done; sleep 0.5; printf job >>/log")
    await box.snapshot()
    await box.write("/go", "")
    await job.wait()
    await box.exec("printf ,after >>/log")
    assert await (await box.recover(replay=True)).read("/log") == b"job,after"


@pytest.mark.parametrize("script", ["head -c 16 /dev/urandom | od", "head -c 16 /dev/urandom | od >&2"])
async def test_a_replay_that_differs_is_raised_and_leaves_nothing(yard, box, labels, script):
    await box.exec(script)
    with pytest.raises(Diverged, match="urandom"):
        await box.recover(replay=True)
    await box.destroy()
    assert not await ids(yard, labels)


@pytest.mark.parametrize("differs", ["the time", "a count"])
async def test_a_replay_ignores_only_what_its_client_names(labels, differs):
    async with forkyard.AsyncClient(replay_ignores=forkyard.TIMES_AND_ADDRESSES) as yard:
        box = await yard.create("base", labels=labels)
        first = "<Thing object at 0x7f12ab>\\n=== 1 failed, 4 passed in 9.98s ===="
        again = f"<Thing object at 0x7e00cd>\\n== 1 failed, {5 - (differs == 'the time')} passed in 61.02s (0:01:01) =="
        await box.exec(f"if [ $(domainname) = {box.id} ]; then printf '{first}'; else printf '{again}'; fi; exit 1")
        (outcome,) = await asyncio.gather(box.recover(replay=True), return_exceptions=True)
        assert isinstance(outcome, Diverged if differs == "a count" else forkyard.AsyncSandbox)
    with pytest.raises(Invalid, match="regular expression"):
        forkyard.AsyncClient(replay_ignores="(")


async def test_a_replay_with_another_exit_code_is_raised(box):
    now = int((await box.exec("date +%s")).stdout)
    await box.snapshot()
    code = 0
    while code == 0:  # the last of these fails, and so will the first of their replay
        code = (await box.exec(f"sleep 0.3; (($(date +%s) < {now + 8}))")).exit_code
    with pytest.raises(Diverged, match="ended with 0, and its replay with 1"):
        await box.recover(replay=True)
    assert (await (await box.recover()).exec("echo usable")).stdout == "usable\n"


async def test_calls_from_elsewhere_are_reported_and_refuse_a_replay(box):
    await pickle.loads(pickle.dumps(box)).exec("touch /theirs")
    await box.exec("touch /ours")
    with pytest.raises(Diverged, match="1 calls or connections that this handle did not make"):
        await box.recover(replay=True)
    assert len((await box.recover()).lost_calls) == 2


async def test_calls_too_large_to_remember_refuse_a_replay(box):
    await box.write("/large", bytes(20 << 20))
    with pytest.raises(Diverged, match="too large"):
        await box.recover(replay=True)


async def test_handles_share_one_bound_on_what_they_remember(yard, box, labels, monkeypatch):
    monkeypatch.setattr("forkyard._history._MOST_SURPLUS", 2 << 20)
    older, newer = [await yard.create("base", labels=labels) for _ in range(2)]
    await box.write("/small", "kept")
    for uploader in older, newer:
        await uploader.write("/large", bytes(1 << 20))
    with pytest.raises(Diverged, match="too large"):
        await older.recover(replay=True)
    assert await (await newer.recover(replay=True)).read("/large") == bytes(1 << 20)
    assert await (await box.recover(replay=True)).read("/small") == b"kept"


async def test_an_open_call_ends_and_is_left_to_its_caller(box):
    await box.exec("printf a >>/log")
    begun = asyncio.Event()
    call = asyncio.create_task(box.exec("printf b >>/log; echo; sleep 1000", on_stdout=lambda _: begun.set()))
    await begun.wait()
    heir = await box.recover(replay=True)
    with pytest.raises(SandboxLost):
        await call
    assert [lost.answered for lost in heir.lost_calls] == [True, False]
    assert await heir.read("/log") == b"a"


async def begin(box, letter, key=None):
    """Returns an open call whose command has written its letter."""
    begun = asyncio.Event()
    script = f"printf {letter} >>/log; echo; sleep 1000"
    call = asyncio.create_task(box.exec(script, key=key, on_stdout=lambda _: begun.set()))
    await begun.wait()
    return call


async def cancel(call):
    call.cancel()
    await asyncio.wait([call])


async def test_a_cancelled_call_that_is_being_repeated_is_left_to_its_caller(box):
    await cancel(await begin(box, "a", "first"))
    call = await begin(box, "a", "first")
    heir = await box.recover(replay=True)
    with pytest.raises(SandboxLost):
        await call
    assert not await heir.commands()


# CF-2
@pytest.mark.parametrize("then", ["an answered call", "an open call", "a kill"])
@pytest.mark.parametrize("what", ["a call", "a call that was saved", "a wait for a job"])
async def test_no_call_overtakes_a_command_whose_caller_gave_up(yard, box, what, then):
    if what == "a wait for a job":
        wait = asyncio.create_task((await box.start("sleep 1000", key="first")).wait())
        await asyncio.sleep(0.1)
    else:
        wait = await begin(box, "a", "first")
    if what == "a call that was saved":
        await (await yard.sandbox(box.id).snapshot()).delete()
    await cancel(wait)
    open_calls = [await begin(box, "b")] if then == "an open call" else []
    if then == "an answered call":
        await box.exec("printf b >>/log")
    if then == "a kill":
        await box.command("first").kill()
        await box.command("first").wait()
    outcome, *_ = await asyncio.gather(box.recover(replay=True), *open_calls, return_exceptions=True)
    assert isinstance(outcome, Diverged) and "how far" in str(outcome)


@pytest.mark.parametrize("then", ["a wait", "a snapshot"])
async def test_a_cancelled_call_is_no_obstacle_once_it_is_settled(box, then):
    begun, script = asyncio.Event(), "printf a >>/log; echo; sleep 1"
    call = asyncio.create_task(box.exec(script, key="first", on_stdout=lambda _: begun.set()))
    await begun.wait()
    await cancel(call)
    if then == "a snapshot":
        await (await box.snapshot()).delete()
    else:
        await box.command("first").wait()
    await box.exec("printf b >>/log")
    assert await (await box.recover(replay=True)).read("/log") == b"ab"


@pytest.mark.parametrize("way", ["a job", "a callback"])
async def test_a_replay_waits_for_the_output_that_its_caller_had_seen(box, way):
    script = "sleep 1; printf a >>/log; echo ready; until [ -e /go ]; do sleep 0.05; done"
    if way == "a job":
        async for _ in await box.start(script):
            break
        await box.exec("printf b >>/log")
    else:
        ready = asyncio.Event()
        call = asyncio.create_task(box.exec(script, on_stdout=lambda _: ready.set()))
        await ready.wait()
        await box.exec("printf b >>/log; touch /go")
        await call
    for _ in range(2):
        box = await box.recover(replay=True)
        assert await box.read("/log") == b"ab"


@pytest.mark.parametrize("again", ["echo other", "true"])
async def test_a_replay_in_which_that_output_differs_or_never_comes_is_raised(box, again):
    async for _ in await box.start(f"if [ $(domainname) = {box.id} ]; then echo ready; else {again}; fi; sleep 1000"):
        break
    with pytest.raises(Diverged, match="another stdout"):
        await box.recover(replay=True, queue=5)


def another_handle(box):
    """It is made from the id, as a handle that has been pickled knows that it may not have every call."""
    return pickle.loads(pickle.dumps(box._client)).sandbox(box.id)


async def exists(look):
    with contextlib.suppress(NotFound):
        return await look() is not None
    return False


# CF-3
@pytest.mark.parametrize("way", ["read", "stat", "listdir", "download", "until it is gone"])
@pytest.mark.parametrize("then", ["an answered call", "a call after the recovery"])
async def test_a_replay_waits_for_the_file_that_its_caller_had_seen(box, way, then, tmp_path):
    await box.exec("mkdir /begun; touch /begun/file; (sleep 1; printf a >>/log; mv /begun /done) >&- 2>&- &")
    onlooker = another_handle(box)  # so that the replay has no passing state to catch
    while not await exists(lambda: onlooker.stat("/done")):
        await asyncio.sleep(0.05)
    looks = {
        "read": lambda: box.read("/done/file"),
        "stat": lambda: box.stat("/done"),
        "listdir": lambda: box.listdir("/done"),
        "download": lambda: box.download("/done", tmp_path),
    }
    assert await exists(looks.get(way, lambda: box.stat("/begun"))) == (way in looks)
    if then == "an answered call":
        await box.exec("printf b >>/log")
    for _ in range(2):
        box = await box.recover(replay=True)
    if then != "an answered call":
        await box.exec("printf b >>/log")
    assert await box.read("/log") == b"ab"


async def test_a_replay_waits_for_each_answer_of_a_polled_file(box):
    """The last answer is also the one that the file gives before the job has begun."""
    job = "[ $(domainname) = %s ] || sleep 1000; touch /lock; until [ -e /tmp/seen ]; do sleep 0.05; done; rm /lock"
    await box.exec(f"({job % box.id}) >&- 2>&- &")
    while not await exists(lambda: box.stat("/lock")):
        await asyncio.sleep(0.05)
    await another_handle(box).write("/tmp/seen", "")  # this handle does not notice a last call
    while await exists(lambda: box.stat("/lock")):
        await asyncio.sleep(0.05)
    with pytest.raises(Diverged, match="Stat /lock"):
        await box.recover(replay=True, queue=5)


@pytest.mark.parametrize("differs", ["a count", "the time", "before the save"])
async def test_a_replay_compares_what_its_caller_had_read(labels, differs):
    async with forkyard.AsyncClient(replay_ignores=forkyard.TIMES_AND_ADDRESSES) as yard:
        box = await yard.create("base", labels=labels)
        again = "4 passed in 2.5s" if differs == "the time" else "5 passed in 1.5s"
        await box.exec(f"if [ $(domainname) = {box.id} ]; then echo 4 passed in 1.5s; else echo {again}; fi >/report")
        await box.read("/report")
        if differs == "before the save":
            await box.remove("/report")
            await box.pause()
        (outcome,) = await asyncio.gather(box.recover(replay=True, queue=5), return_exceptions=True)
        await yard.destroy(labels=labels)
        assert isinstance(outcome, Diverged if differs == "a count" else forkyard.AsyncSandbox)


async def test_reads_too_many_to_remember_refuse_a_replay(box, monkeypatch):
    monkeypatch.setattr("forkyard._history._MOST_READS", 2)
    for path in "/etc", "/etc", "/etc", "/usr":
        await box.stat(path)
    box = await box.recover(replay=True)
    await box.stat("/tmp")
    with pytest.raises(Diverged, match="too many"):
        await box.recover(replay=True)


# CF-4
@pytest.mark.parametrize("what", ["a command", "a write"])
@pytest.mark.parametrize("saved", ["after the retry", "before the retry", "never"])
async def test_a_retried_call_is_lost_only_if_the_save_lacks_it(box, what, saved):
    async def call(handle):
        if what == "a command":
            return await handle.exec("mkdir /made", key="once")
        return await handle._call("Guest/MakeDir", 0, "once", path="/made")

    await call(pickle.loads(pickle.dumps(box)))  # the try whose answer is lost
    if saved == "before the retry":
        await box.pause()
        await box.write("/between", "")
    await call(box)
    if saved == "after the retry":
        await box.pause()
    heir = await box.recover(replay=saved != "never")
    assert sum("/made" in lost.description for lost in heir.lost_calls) == (saved == "never")
    assert await exists(lambda: heir.stat("/made")) == (saved != "never")


@pytest.mark.parametrize("then", ["a read", "a call during the recovery"])
async def test_a_replay_is_refused_if_a_caller_may_have_gone_on(box, then):
    await cancel(await begin(box, "a"))
    if then == "a read":
        assert await box.read("/log") == b"a"
    others = [] if then == "a read" else [box.exec("true")]
    outcome, *_ = await asyncio.gather(box.recover(replay=True), *others, return_exceptions=True)
    assert isinstance(outcome, Diverged) and "has gone on" in str(outcome)


async def test_a_call_that_a_recovery_has_ended_is_left_though_others_follow(box):
    async def go_on(call):
        with pytest.raises(SandboxLost):
            await call
        with pytest.raises(SandboxLost):
            await box.exec("true")

    _, heir = await asyncio.gather(go_on(await begin(box, "a")), box.recover(replay=True))
    assert not await heir.commands()


@pytest.mark.parametrize("way", ["network", "services", "forward", "closed again"])
async def test_a_sandbox_that_others_can_see_is_recovered_but_not_replayed(yard, labels, way):
    options = {"network": {"network": ["192.0.2.1"]}, "services": {"services": {"model": "http://192.0.2.1"}}}
    box = await yard.create("base", labels=labels, **options.get(way, {}))
    if way == "forward":
        await (await box.forward(80)).close()
    if way == "closed again":
        await box.update(network=["192.0.2.1"])
        await box.update(network=False)
    await box.exec("touch /unsaved")
    with pytest.raises(Invalid, match="must not run twice"):
        await box.recover(replay=True)
    await box.stat("/unsaved")
    spec = (await box.info()).spec
    heir = await box.recover()
    assert (await heir.info()).spec == spec
    assert await ids(yard, labels) == {heir.id}


async def test_a_stale_handle_recovers_nothing(box):
    stale = pickle.loads(pickle.dumps(box))
    await box.rollback(await box.snapshot())
    with pytest.raises(SandboxLost):
        await stale.recover()
    await box.exec("true")


async def test_a_recovery_waits_for_a_hold(box):
    await box.pause(hold=True)
    recovery = asyncio.create_task(box.recover())
    await asyncio.sleep(1)
    assert (await box.info()).on_hold and not recovery.done()
    await box.resume()
    await (await recovery).exec("true")


def test_leaving_a_group_destroys_what_has_replaced_its_children(labels):
    with forkyard.Client() as yard, yard.create(labels=labels) as parent, parent.snapshot() as snapshot:
        with snapshot.fork(3) as group:
            for child in group:
                child.exec("echo turn >/turn")
            assert not group[0].wait_until_silent(0.5)
            heirs = [child.recover(replay=True) for child in group]
            assert [heir.read("/turn") for heir in heirs] == [b"turn\n"] * 3
        assert [info.id for info in yard.sandboxes(labels=labels)] == [parent.id]
