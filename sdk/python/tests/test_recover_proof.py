"""A replay succeeds only on proof that it has every call since a whole save. test_losses.py has the rule's cases."""

import asyncio
import io
import pickle

import pytest

from forkyard import AsyncClient, AsyncSandbox, Diverged, SandboxLost


def copy_of(box):
    return pickle.loads(pickle.dumps(box))


# LEA-3
@pytest.mark.parametrize("handle", ["a new copy", "an id", "a key", "the one that was copied"])
async def test_a_handle_that_has_seen_none_of_the_calls_does_not_replay(yard, labels, handle):
    box = await yard.create(labels=labels, key="k")
    pickled = pickle.dumps(box)
    await pickle.loads(pickled).exec("printf a >>/log")
    async with AsyncClient() as other:
        if handle == "a key":
            box = await other.create(labels=labels, key="k")
        box = {"a new copy": pickle.loads(pickled), "an id": other.sandbox(box.id)}.get(handle, box)
        with pytest.raises(Diverged, match="other handles"):
            await box.recover(replay=True)
        assert ["other handles" in lost.description for lost in (await box.recover()).lost_calls] == [True]


@pytest.mark.parametrize("handle", ["a copy", "the one that was copied"])
async def test_a_handle_that_has_made_all_the_calls_replays_though_it_was_pickled(box, handle):
    box = {"a copy": copy_of(box)}.get(handle, box)
    await box.exec("printf a >>/log")
    assert await (await box.recover(replay=True)).read("/log") == b"a"


async def test_a_fork_with_a_new_key_replays_before_its_first_answer(yard, labels):
    await (await yard.create(labels=labels, key="k")).recover(replay=True)


# LEA-2
@pytest.mark.parametrize("state", ["its own save", "another", "its own save, which it has read", "accepted"])
async def test_a_resume_by_labels_hides_no_turn_from_a_replay(yard, box, labels, state):
    saved = await box.snapshot()
    await box.exec("printf a >>/log")
    async with AsyncClient() as other:  # a rollback raises the generation as a loss does
        await other.sandbox(box.id).rollback(
            await (await other.create(labels=labels)).snapshot() if state == "another" else saved
        )
    await yard.resume(labels=labels)
    with pytest.raises(SandboxLost):
        await box.exec("printf b >>/log")
    if state == "accepted":
        await box.exec("printf c >>/log")
    elif state.endswith("read"):
        await box.stat("/etc")

    if want := {"its own save": b"a", "accepted": b"c"}.get(state):
        assert await (await box.recover(replay=True)).read("/log") == want
    else:
        with pytest.raises(Diverged, match="not known"):
            await box.recover(replay=True)
        assert "printf a" in (await box.recover()).lost_calls[0].description


# LEA-8, LED-3
async def test_a_command_that_the_save_caught_halfway_is_listed_and_compared(box, monkeypatch):
    job = await box.start(f"until [ -e /go ] || [ $(domainname) != {box.id} ]; do sleep 0.05; done; echo $SRANDOM")
    await box.snapshot()
    await box.write("/go", "")
    await job.wait()
    list_commands = AsyncSandbox._list_commands

    async def list_late(heir):
        while (listing := await list_commands(heir)).get("commands"):
            await asyncio.sleep(0.05)
        return listing

    monkeypatch.setattr(AsyncSandbox, "_list_commands", list_late)
    with pytest.raises(Diverged, match="another stdout"):
        await box.recover(replay=True)
    assert (await box.recover()).lost_calls[0].description == f"the end of command {job.id}"


# REC-3
async def test_a_save_of_files_alone_is_reported_and_not_replayed(yard, box, monkeypatch):
    await box.exec("true")
    await box.pause()
    call = yard._transport.call

    async def with_files_only(method, request, **options):
        answer = await call(method, request, **options)
        if method == "Yard/Fork":
            answer["sandboxes"][0]["saved"]["filesOnly"] = True
        return answer

    monkeypatch.setattr(yard._transport, "call", with_files_only)
    with pytest.warns(RuntimeWarning, match="none of its processes"), pytest.raises(Diverged, match="only its files"):
        await box.recover(replay=True)


# REC-7
async def test_input_whose_answer_is_overtaken_by_the_exit_is_replayed(yard, box, monkeypatch):
    call = yard._transport.call

    async def with_late_answers(method, request, **options):
        answer = await call(method, request, **options)
        if request.get("close"):
            await asyncio.sleep(0.2)
        return answer

    monkeypatch.setattr(yard._transport, "call", with_late_answers)
    await box.exec("cat >/patch", stdin=io.BytesIO(b"a line"))
    await box.write("/later", "")
    assert await (await box.recover(replay=True)).read("/patch") == b"a line"


async def test_a_replay_whose_command_never_ends_is_raised(box, monkeypatch):
    monkeypatch.setattr("forkyard._recovery.QUEUE", 1)
    await box.exec(f"[ $(domainname) = {box.id} ] || sleep 1000")
    with pytest.raises(Diverged, match="has not ended"):
        await asyncio.wait_for(box.recover(replay=True, queue=1), 60)


# CON-2
async def test_calls_that_were_in_different_seconds_are_so_in_a_replay(box):
    for name in "abc":
        await box.exec(f"touch /{name}")
        await asyncio.sleep(1.05)
    heir = await box.recover(replay=True)
    assert len(set((await heir.exec("touch /d; stat -c %Y /a /b /c /d")).stdout.split())) == 4


@pytest.mark.parametrize("save", ["snapshot", "pause"])
async def test_a_network_that_was_closed_before_the_save_is_no_obstacle(box, save):
    await box.update(network=["192.0.2.1"])
    await box.update(network=False)
    await getattr(box, save)()
    await box.exec("printf a >>/log")
    assert await (await box.recover(replay=True)).read("/log") == b"a"


async def test_a_destroy_ends_a_recovery_that_waits_for_a_hold(yard, box, labels):
    await box.pause(hold=True)
    recovery = asyncio.create_task(box.recover())
    await asyncio.sleep(0.1)
    await asyncio.wait_for(box.destroy(), 30)
    await asyncio.gather(recovery, return_exceptions=True)
    assert not await yard.sandboxes(labels=labels)
