"""What a trainer needs of a call: keys, cut output, costs, input, and labels and logs afterwards."""

import asyncio
import hashlib
import io
import itertools
import os

import pytest

from forkyard import AlreadyExists, AsyncClient, Invalid, LimitExceeded, NotFound

WAIT = "touch /began; until [ -e /go ]; do sleep 0.02; done"
BEGUN = "until [ -e /began ]; do sleep 0.02; done"


async def across_a_pause(box, script, **options):
    running = asyncio.ensure_future(box.exec(script, **options))
    await box.exec(BEGUN)
    await box.pause()
    await box.write("/go", "")
    return await running


async def test_a_restarted_trainer_learns_what_its_call_did(box):
    script, data = f"echo x >>/n; head -c 3000000 >/in; {WAIT}; cat /in - | md5sum", os.urandom(12 << 20)
    async with AsyncClient() as first:
        call = asyncio.ensure_future(first.sandbox(box.id).exec(script, key="turn-7", stdin=data))
        await box.exec(BEGUN)
        call.cancel()
    await box.pause()
    await box.write("/go", "")
    result = await box.exec(script, key="turn-7", stdin=data)
    assert result.stdout.split()[0] == hashlib.md5(data).hexdigest()
    with pytest.raises(AlreadyExists, match="turn-7"):
        await box.exec("echo y >>/n", key="turn-7")
    assert await box.command("turn-7").wait() == result
    assert await box.read("/n") == b"x\n"


async def test_keys_of_forks_snapshots_and_rollbacks(box):
    snap, again = [await box.snapshot(key="s") for _ in range(2)]
    assert snap.id == again.id
    groups = [await snap.fork(2, key="step-1", labels={"who": who}) for who in "aab"]
    assert groups[0] == groups[1] and not set(groups[0]) & set(groups[2])
    await box.rollback(snap, key="back")
    await box.write("/since", "kept")
    await box.rollback(snap, key="back")
    assert await box.read("/since") == b"kept"
    with pytest.raises(Invalid):
        await box.exec("true", key="")


async def test_keep(box):
    cut = "{}\n[... {} bytes left out ...]\n{}".format
    for keep, kept in ((3, 7), "0123456789"), ((3, 6), cut("012", 1, "456789")), ((0, 0), cut("", 10, "")):
        result = await box.exec("for n in {0..9}; do printf $n; printf $n >&2; done", keep=keep)
        assert result.stdout == result.stderr == kept
    result = await across_a_pause(box, f"printf abcdefg; {WAIT}; printf hi; exit 4", keep=(2, 4))
    assert (result.stdout, result.exit_code) == (cut("ab", 3, "fghi"), 4)
    result = await box.exec("head -c 257M /dev/zero; printf end", keep=(0, 3))  # over the usual limit
    assert result.stdout == cut("", 257 << 20, "end")
    with pytest.raises(LimitExceeded) as caught:
        await box.exec("yes", keep=(2, 2), max_output=1000)
    assert caught.value.stdout == cut("y\n", 996, "y\n")
    for keep in (1, 1 << 20), (-1, 1), 5:
        with pytest.raises(Invalid):
            await box.exec("true", keep=keep)


async def test_a_result_says_what_it_cost(box):
    work = "python3 -c 'import time\nx = b\"1\" * (100 << 20)\nwhile time.process_time() < 0.5: pass'"
    result, idle = await box.exec(f"{work}; sleep 0.2"), await box.exec("true")
    assert result.seconds > 0.6 and result.cpu_seconds > 0.4 and 100 < result.peak_memory >> 20 < 200
    assert idle.cpu_seconds < result.cpu_seconds / 2 and 0 < idle.peak_memory < 50 << 20
    assert (await across_a_pause(box, f"{work}; ({work}; {WAIT}); true")).cpu_seconds > 0.9


async def test_input_is_streamed(box):
    async def dialogue():
        yield "one\n"
        await box.exec(BEGUN)
        yield b"two\n"

    def broken():
        yield "half"
        raise OSError("unreadable")

    assert (await box.exec("wc -c", stdin=b"x" * 20_000_000)).stdout == "20000000\n"
    assert (await box.exec("read; touch /began; cat", stdin=dialogue())).stdout == "two\n"
    assert (await box.exec("head -n1", stdin=itertools.repeat("y\n" * 9999))).stdout == "y\n"
    assert (await (await box.start("cat", stdin=io.StringIO("é"))).wait()).stdout == "é"
    with pytest.raises(OSError, match="unreadable"):
        await box.exec("cat && touch /whole", stdin=broken())
    assert await box.commands() == [] and (await box.exec("[ -e /whole ]")).exit_code == 1
    with pytest.raises(OSError, match="unreadable"):
        await box.exec("cat", stdin=broken(), key="again")
    assert (await box.exec("cat", stdin=["half", " and half"], key="again")).stdout == "half and half"


async def test_a_running_program_sees_that_it_was_forked(box):
    watcher = await box.start(f"was=$(domainname); {WAIT}; read now </proc/sys/kernel/domainname; echo $was $now")
    await box.exec(BEGUN)
    for child in await (await box.snapshot()).fork(2):
        await child.write("/go", "")
        assert (await child.command(watcher.id).wait()).stdout.split() == [box.id, child.id]


async def test_labels_change(yard, box, labels):
    async def having(**more):
        return [found.id for found in await yard.sandboxes(labels=labels | more)]

    first, second, third = await (await box.snapshot()).fork(3, labels={"reward": "none"})
    await second.pause()
    for child in first, second:
        await child.update(labels={"reward": "0"})
    assert await having(reward="0") == [first.id, second.id] and await having(reward="none") == [third.id]
    assert (await (await first.snapshot()).info()).labels == labels | {"reward": "0"}
    await first.update(labels={"reward": None})
    assert [outcome.id for outcome in await yard.destroy(labels=labels | {"reward": "0"})] == [second.id]
    with pytest.raises(Invalid, match="at most 32"):
        await first.update(labels={str(n): "" for n in range(32)})
    await yard.destroy(labels=labels, snapshots=True)
    assert await yard.snapshots(labels=labels) == []


async def test_a_log_outlives_its_rollout(yard, box, labels):
    live, moved, paused = await (await box.snapshot()).fork(3)
    await moved.exec("echo first")
    await moved.pause()
    stale = moved.host
    await moved.resume(host=next(host.name for host in (await yard.status(quick=True)).hosts if host.name != stale))
    for child in live, moved, paused:
        await child.exec("cat /proc/sys/kernel/domainname")
    await live.update(labels={"reward": "0"})
    await paused.pause()
    await yard.destroy(labels=labels)
    moved.host = stale
    for child in live, moved, paused:
        log = await child.log()
        assert (log.entries[-1].result.stdout, log.maybe_partial) == (f"{child.id}\n", child is paused)
    assert await yard.logs(labels=labels | {"reward": "0"}) == {live.id: await live.log()}
    with pytest.raises(NotFound):
        await yard.sandbox("never").log()
