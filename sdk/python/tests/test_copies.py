"""`upload`, `download` and `forkyard cp` keep what `docker cp` does."""

import os
import subprocess

import pytest
from conftest import BINARY

from forkyard import Invalid, _container


def described(top):
    """Times are to the microsecond."""
    found = {}
    for path in [top, *top.rglob("*")]:
        content = os.readlink(path) if path.is_symlink() else path.is_file() and path.read_bytes()
        found[str(path.relative_to(top))] = content, not path.is_symlink() and path.stat().st_mtime_ns // 1000
    return found


@pytest.mark.parametrize("by", ["sdk", "cp"])
async def test_a_tree_comes_back_with_its_times_and_names(box, tmp_path, by):
    source = tmp_path / "source"
    deep = source.joinpath(*["long" * 60] * 8)
    for directory in deep, source / "many", source / "empty":
        directory.mkdir(parents=True)
    for number in range(1100):  # more than one call takes
        (source / f"many/{number}").touch()
    (deep / "large").write_bytes(os.urandom(9 << 20))
    (source / "whole pieces").write_bytes(os.urandom(4 << 20))
    for name in "caf\udce8", "caf\udce9", "caf\ufffd", "café\n":
        (source / name).write_bytes(os.fsencode(name))
    (source / "link").symlink_to("caf\udce9")
    for number, path in enumerate([source, *source.rglob("*")]):
        os.utime(path, ns=(0, 10**18 - number * 1_001_000), follow_symlinks=False)
    if by == "sdk":
        await box.upload(source, "/copy")
        assert await box.download("/copy", tmp_path / "back") == []
    else:
        subprocess.run([BINARY, "cp", source, f"{box.id}:/copy"], check=True)
        subprocess.run([BINARY, "cp", f"{box.id}:/copy", tmp_path / "back"], check=True)
    assert (await box.exec("stat -c %Y /copy; cat /copy/link")).stdout_bytes == b"1000000000\ncaf\xe9"
    assert described(tmp_path / "back") == described(source)


async def test_a_listed_name_works_in_every_call(box):
    await box.exec(r"mkdir /d; echo 1 >/d/$'caf\xe8'; echo 2 >/d/$'caf\xe9'")
    first, second = [f"/d/{entry.name}" for entry in await box.listdir("/d")]
    assert [await box.read(first), await box.read(second)] == [b"1\n", b"2\n"]
    await box.remove(second)
    await box.mkdir(second)
    await box.write(first, "3")
    await box.move(first, second + "/\udcff")
    assert (await box.stat(second + "/\udcff")).name == "\udcff"
    assert (await box.exec(r"cat /d/$'caf\xe9/\xff'")).stdout == "3"
    with pytest.raises(Invalid):
        await box.read("/\ud800")


async def test_a_published_images_links_are_its_own_and_its_log_is_not_passed_on(yard, box, labels, tmp_path):
    (tmp_path / "file").write_text("new")
    await box.exec("mkdir /real; ln -s real /link; sleep 0.05 # a secret")
    async with await box.snapshot() as snapshot:
        (child,) = await snapshot.fork(labels=labels)
        await snapshot.publish(labels["test"])
    await child.pause()
    with pytest.raises(Invalid, match="/link is a link that the sandbox has made"):
        await child.upload(tmp_path, "/link")
    assert "secret" in str(await child.log())

    made = await yard.create(labels["test"], labels=labels)
    await yard.delete_image(labels["test"])
    await made.pause()
    await made.upload(tmp_path, "/link")
    assert await made.read("/real/file") == b"new"
    assert (await made.log()).entries == []


async def test_a_providers_upload_keeps_order_and_puts_edits_after_the_image():
    began, second = _container._JOB_BEGAN_NS, 10**9
    trial = _container.Trial(_container.Container(), {})
    trial._made_ns = made = began + 3600 * second
    old, edit, next_edit, later = began - second, began + second, began + second + 4_000_000, made + second
    assert (trial.after_image(old), trial.after_image(later)) == (old, later)
    assert made < trial.after_image(edit) < trial.after_image(next_edit) < made + second // 10
    await trial.stop()


async def test_an_upload_is_whole_across_pauses_between_its_calls(box, tmp_path, monkeypatch):
    source = tmp_path / "source"
    (source / "directory").mkdir(parents=True)
    (source / "directory/large").write_bytes(os.urandom(9 << 20))
    (source / "small").write_text("last")
    call = box._call

    async def call_and_pause(method, **fields):
        answer = await call(method, **fields)
        await box.pause()
        return answer

    with monkeypatch.context() as patch:
        patch.setattr(box, "_call", call_and_pause)
        await box.upload(source, "/copy")
    assert await box.download("/copy", tmp_path / "back") == []
    assert described(tmp_path / "back") == described(source)


async def test_the_root_is_copied_without_what_is_not_on_the_disk(yard, labels, tmp_path):
    """The image is small, but its sandbox has the same /dev, /proc and /sys as any."""
    (tmp_path / "files/etc").mkdir(parents=True)
    (tmp_path / "files/etc/note").write_text("noted")
    (tmp_path / "files/top").symlink_to(".")
    subprocess.run([BINARY, "image", "import", tmp_path / "files", "small-root"], check=True)
    box = await yard.create("small-root", labels=labels)
    await box.write("/dev/shm/shared", "shared")
    (tmp_path / "2").mkdir()
    for number, source in enumerate(["/", "/.", "/etc/..", "/top/"]):
        subprocess.run([BINARY, "cp", f"{box.id}:{source}", copy := tmp_path / str(number)], check=True)
        assert [(copy / name).read_text() for name in ("etc/note", "dev/shm/shared")] == ["noted", "shared"]
    await box.download("/", tmp_path / "sdk")
    assert described(tmp_path / "sdk").keys() == described(tmp_path / "0").keys()
    subprocess.run([BINARY, "cp", f"{tmp_path}/0/.", f"{box.id}:/"], check=True)


async def test_a_cp_that_fails_leaves_no_copy_that_looks_whole(box, tmp_path):
    await box.exec("mkdir /d; echo small >/d/a; head -c 2M /dev/zero >/d/b")
    limited = ["sh", "-c", 'trap "" XFSZ; ulimit -f 1024; exec "$@"', "-", BINARY, "cp"]
    for source in "/d", "/d/b":
        assert subprocess.run([*limited, f"{box.id}:{source}", tmp_path / "new"]).returncode
        assert list(tmp_path.iterdir()) == []
    (tmp_path / "own").write_text("own")
    done = subprocess.run([*limited, f"{box.id}:/d/.", tmp_path], capture_output=True, text=True)
    assert "only a part" in done.stderr and (tmp_path / "own").exists()
