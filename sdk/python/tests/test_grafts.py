"""`files=` and `mounts=`."""

import asyncio

import pytest

from forkyard import Invalid, NotFound

LISTING = "cd {} && find . -printf '%p %y %m %U %T@ %l\\n' | sort && find . -type f | sort | xargs md5sum"
#: Prints the inode numbers that several files have, other than by hard links.
CLASHES = "find / -xdev \\( -type d -o -links 1 \\) -printf '%D %i\\n' | sort | uniq -d"


async def sh(box, script):
    result = await box.exec(script, timeout=120)
    assert (result.exit_code, result.stderr) == (0, "")
    return result.stdout


async def after(snapshot, script):
    """Returns a snapshot of a fork that has run the script."""
    async with await snapshot.fork() as (child,):
        await sh(child, script)
        return await child.snapshot()


@pytest.fixture
async def task(box):
    await sh(box, "mkdir -p /repo/src /tools; seq 99999 >/repo/src/a; echo b >/repo/b; echo honest >/tools/grade")
    await sh(box, "echo other >/tools/other; ln -s repo /link")
    return await box.snapshot()


async def test_a_grader_gets_only_the_rollouts_directory(task):
    (rollout,) = await task.fork()
    await sh(rollout, "echo cheat >/tools/grade; cd /repo; mv b src/c; echo new >d; chown 7 d; ln -s d e")
    graders = await task.fork(2, files={"/repo/": await rollout.snapshot()})
    await sh(graders[0], "rm -r /repo")
    assert await sh(graders[1], LISTING.format("/repo")) == await sh(rollout, LISTING.format("/repo"))
    assert await graders[1].read("/tools/grade") == b"honest\n"
    assert (await graders[1].info()).parent == task.id
    number = "stat -c %i /repo/src/a"  # git's index goes by these
    assert await sh(graders[1], number) == await sh(rollout, number)


async def test_no_two_files_share_a_number(yard, labels, task):
    moved = await after(task, "mv /tools/other /repo/; ln /tools/grade /repo/grade")
    (box,) = await task.fork(files={"/repo": moved}, mounts={"/m/one": (task, "/repo"), "/m/two": (task, "/repo")})
    assert await sh(box, CLASHES) == ""
    await sh(box, "for f in /repo/other /repo/grade /m/one/b; do echo changed >>$f; done; mv /m/two/src /m/two/moved")
    nested = await yard.create("base", labels=labels, mounts={"/data": await box.snapshot()})
    await sh(nested, "echo again >>/data/m/one/b; mv /data/m /data/n")
    await nested.pause()
    assert await sh(nested, CLASHES) == ""
    seen = await sh(nested, "cd /data; cat tools/* repo/grade n/*/b; wc -l <n/two/moved/a")
    assert seen.split() == ["honest", "other", "honest", "changed", "b", "changed", "again", "b", "99999"]


async def test_hard_links_within_a_graft_stay_links(task):
    linked = await after(task, "ln /repo/b /repo/src/b2; ln /tools/other /repo/half")
    (box,) = await task.fork(mounts={"/x": (linked, "/repo"), "/y": (linked, "/repo")})
    await sh(box, "echo more >>/x/b; rm /x/half; exec 3</y/half; rm /y/half; sleep 999 >/dev/null 2>&1 &")
    await box.pause()
    seen = await sh(box, "cat /x/src/b2 /y/src/b2 /proc/$(pidof sleep)/fd/3; ls /x")
    assert seen.split() == ["b", "more", "b", "other", "b", "src"]


async def test_a_graft_outlives_its_sources(yard, task):
    data = await after(task, "head -c 3000000 /dev/urandom >/repo/noise; md5sum /repo/noise >/repo/sum")
    groups = await asyncio.gather(*(task.fork(files={"/repo": data}) for _ in range(4)))
    await groups[0][0].pause()
    await data.delete()
    for graft in await yard.snapshots(labels={"forkyard.graft": ""}):
        await yard.snapshot(graft.id).delete()
    await yard.gc()
    await yard.evict()
    for (box,) in groups:
        await sh(box, "md5sum -c /repo/sum")


async def test_what_the_rollout_lacks_the_grader_lacks(task):
    rollout = await after(task, "rm -r /repo; echo 42 >/answer")
    (box,) = await task.fork(files=dict.fromkeys(["/repo", "/answer", "/no/such"], rollout))
    assert await sh(box, "cat /answer; ls -d /repo /no 2>/dev/null; true") == "42\n"
    with pytest.raises(NotFound, match="has no /repo"):
        await task.fork(mounts={"/x": (rollout, "/repo")})


async def test_processes_run_on_whatever_becomes_of_their_files(box, task):
    await sh(box, "cp /bin/cat /repo/cat")
    cat = await box.start("cd /repo/src; exec 3<../b; ../cat; cat <&3", keep_stdin=True)
    await sh(box, "until pidof cat; do sleep 0.01; done")
    serving = await box.snapshot()
    for script, read in (
        ("rm /repo/b", "b"),
        ("rm /repo/cat; cp /bin/ls /repo/cat", "b"),
        ("echo B >/repo/b; mv /tools/other /repo", "B"),
    ):
        (child,) = await serving.fork(files={"/repo": await after(serving, script)})
        await child.command(cat.id).send("alive\n", close=True)
        assert (await child.command(cat.id).wait()).stdout == f"alive\n{read}\n"


async def test_bad_grafts_make_nothing(yard, labels, task):
    for path in "/", "repo", "/proc/x", "/a/../dev", "/link", "/link/b", "/repo/b/c", "/" + "x" * 256, "/a\0":
        with pytest.raises(Invalid):
            await task.fork(mounts={path: task})
    with pytest.raises(Invalid, match="at most 16"):
        await task.fork(mounts={f"/{n}": task for n in range(17)})
    with pytest.raises(NotFound, match="gone"):
        await task.fork(files={"/repo": "gone"})
    assert len(await yard.sandboxes(labels=labels)) == 1


async def test_an_image_is_mounted(yard, labels):
    base = next(image for image in await yard.images() if image.name == "base")
    box = await yard.create(labels=labels, mounts={"/opt/root": base})
    assert await sh(box, "/opt/root/usr/bin/echo ran") == "ran\n"


NUMBERS = "cd /repo; find . ! -name other ! -name half -printf '%p %i\\n' | sort"


@pytest.mark.parametrize(
    "script",
    [
        "for n in $(seq 600); do mkdir $n; echo >$n/new; done",
        "mv /tools/other .",
        "echo more >>half",
        "echo more >>b",
        "mv src lib",
    ],
)
async def test_files_keep_their_numbers_whatever_the_rollout_did_to_others(box, task, script):
    """FS-3, US-3: git's index and SQLite go by them."""
    await sh(box, "ln /tools/grade /repo/half; ln /repo/b /repo/src/b2")
    task = await box.snapshot()
    (rollout,) = await task.fork()
    await sh(rollout, "cd /repo; " + script)
    (grader,) = await task.fork(files={"/repo": await rollout.snapshot()})
    assert await sh(grader, NUMBERS) == await sh(rollout, NUMBERS)
    assert await sh(grader, LISTING.format("/repo")) == await sh(rollout, LISTING.format("/repo"))
    assert await sh(grader, CLASHES + "; cat /tools/*") == "honest\nother\n"


async def holding(box, code):
    """Returns a snapshot with a Python process that has run the code."""
    program = f"import os, signal\n{code}\nopen('/ready', 'w'); signal.pause()"
    await box.start(["python3", "-c", program])
    await sh(box, "until [ -e /ready ]; do sleep 0.01; done")
    return await box.snapshot()


async def test_a_descriptor_is_not_handed_to_another_file(box, task):
    """FS-4."""
    serving = await holding(box, "log = open('/repo/b', 'a')")
    (grader,) = await serving.fork(files={"/repo": await after(serving, "rm /repo/b; echo answer >/repo/b")})
    seen = await sh(grader, "log=/proc/$(pidof python3)/fd/3; echo more >>$log; cat /repo/b $log")
    assert seen.split() == ["answer", "b", "more"]


async def test_a_graft_that_cannot_be_restored_is_no_fault_of_the_cluster(box, task):
    """FS-5."""
    serving = await holding(box, "os.system('cd /repo/src; touch $(seq 3000)'); it = os.scandir('/repo/src'); next(it)")
    with pytest.raises(Invalid, match="cannot be restored"):
        await serving.fork(files={"/repo": await after(serving, "rm /repo/src/*")})


async def test_a_mount_takes_none_of_a_forks_room(yard, labels, task):
    """FS-2."""
    data = await after(task, "yes | head -c 80M >/repo/large")
    small = await (await yard.create(labels=labels, disk_mb=20)).snapshot()
    (box,) = await small.fork(mounts={"/data": (data, "/repo")})
    for _ in range(6):
        await sh(box, "rm -f /own; yes | head -c 12M >/own")
        await box.pause()


async def test_files_that_a_graft_removes_give_their_room_back(yard, labels):
    """BA-4."""
    task = await (await yard.create(labels=labels, disk_mb=20)).snapshot()
    for name, size in enumerate([18, 18, 10]):
        task = await after(task, f"mkdir -p /repo; yes | head -c {size}M >/repo/{name}")
    (box,) = await task.fork(files={"/repo": await after(task, "rm /repo/*")})
    await sh(box, "yes | head -c 16M >/own")


async def test_several_grafts_keep_a_rollouts_numbers(task):
    """BA-5."""
    (rollout,) = await task.fork()
    await sh(rollout, "touch /tools/new /repo/new")
    result = await rollout.snapshot()
    (grader,) = await task.fork(files={"/repo": result, "/tools": result}, mounts={"/data": (task, "/repo")})
    numbers = "stat -c %i /tools/new /repo/new"
    assert await sh(grader, f"{numbers}; {CLASHES}") == await sh(rollout, numbers)


@pytest.mark.parametrize("script", ["rm /outside", "ln /outside /another", "echo new >/new; mv /new /outside"])
async def test_a_file_stays_as_it_was_when_only_its_names_outside_change(box, task, script):
    """BA-5."""
    await sh(box, "ln /repo/b /outside")
    task = await box.snapshot()
    (grader,), (untouched,) = await task.fork(files={"/repo": await after(task, script)}), await task.fork()
    look = "stat -c '%i %h %z' /repo/b /outside; echo more >>/repo/b; cat /outside"
    assert await sh(grader, look) == await sh(untouched, look)


async def test_a_file_that_has_lost_a_name_inside_does_not_count_it(box, task):
    """EE-2."""
    await sh(box, "ln /repo/b /repo/c; ln /repo/b /outside")
    task = await box.snapshot()
    (grader,) = await task.fork(files={"/repo": await after(task, "rm /repo/c /outside")})
    assert await sh(grader, "stat -c %h /repo/b") == "1\n"


@pytest.mark.known
@pytest.mark.bug("BA-5", "it has another number")
async def test_a_changed_file_with_a_name_outside_keeps_its_number(box, task):
    await sh(box, "ln /repo/b /outside")
    task = await box.snapshot()
    (grader,) = await task.fork(files={"/repo": await after(task, "echo more >>/repo/b")})
    assert await sh(grader, NUMBERS) == await sh(box, NUMBERS), "it has another number"


@pytest.mark.parametrize("script", ["rm /outside", "ln /repo/b /repo/again", "echo more >>/repo/b"])
async def test_a_reader_keeps_a_file_whose_other_names_change(box, task, script):
    """BA-2."""
    serving = await holding(box, "os.link('/repo/b', '/outside'); f = open('/repo/b')")
    (grader,) = await serving.fork(files={"/repo": await after(serving, script)})
    await sh(grader, "test /proc/$(pidof python3)/fd/3 -ef /repo/b")
