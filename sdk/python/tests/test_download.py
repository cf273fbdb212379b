"""What a sandbox can make `download` do to the caller's machine."""

import asyncio
import os
import tempfile

import pytest

# As UTF-8 text, b"\xff" and U+FFFD are alike.
TWINS = r"""
import os
real = "\ufffd".encode()
os.makedirs("/out"); os.chdir("/out")
for level in b"1", b"2":
    os.mkdir(real + level)
    os.symlink(".", b"\xff" + level)
    os.chdir(real + level)
open(real + b"f", "w").write("the sandbox's")
os.symlink("../../marker", b"\xfff")
open(b"only \xfe", "w")
"""


async def test_names_that_are_listed_alike_lead_nowhere(box, tmp_path):
    (tmp_path / "marker").write_text("the caller's")
    assert (await box.exec(["python3", "-c", TWINS])).exit_code == 0
    left_out = await box.download("/out", tmp_path / "trials/logs")
    assert (tmp_path / "marker").read_text() == "the caller's"
    assert (tmp_path / "trials/logs/\ufffd1/\ufffd2/\ufffdf").read_text() == "the sandbox's"
    assert left_out == [] and sorted(os.listdir(tmp_path / "trials/logs")) == ["\udcff1", "\ufffd1"]
    assert os.readlink(tmp_path / "trials/logs/\ufffd1/\ufffd2/\udcfff") == "../../marker"


async def test_a_link_that_appears_meanwhile_is_not_followed(box, tmp_path, monkeypatch):
    outside, destination = tmp_path / "outside", tmp_path / "destination"
    outside.mkdir()
    await box.write("/out/directory/file", "the sandbox's")
    read = type(box)._read_pieces

    def swap_and_read(*args, **kwargs):
        (destination / "directory").rmdir()
        (destination / "directory").symlink_to(outside)
        return read(*args, **kwargs)

    monkeypatch.setattr(type(box), "_read_pieces", swap_and_read)
    [outcome] = await asyncio.gather(box.download("/out", destination), return_exceptions=True)
    assert not os.listdir(outside) and isinstance(outcome, OSError)


async def test_what_is_there_is_replaced_and_not_written_through(box, tmp_path):
    (tmp_path / "marker").write_text("the caller's")
    destination = tmp_path / "destination"
    (destination / "kept").mkdir(parents=True)
    (destination / "kept/old").touch()
    (destination / "hard").hardlink_to(tmp_path / "marker")
    (destination / "soft").symlink_to(tmp_path / "marker")
    (destination / "directory").symlink_to(tmp_path)
    await box.exec("mkdir -p /out/{kept,directory}; cd /out; echo new | tee hard soft directory/marker kept/new")
    assert await box.download("/out", destination) == []
    assert (tmp_path / "marker").read_text() == "the caller's"
    assert {(destination / name).read_text() for name in ("hard", "soft", "directory/marker", "kept/new")} == {"new\n"}
    assert (destination / "kept/old").exists()


async def test_holes_take_no_room(box, tmp_path):
    await box.exec("echo start > /sparse; truncate -s 32M /sparse")
    await box.download("/sparse", tmp_path / "sparse")
    assert (tmp_path / "sparse").read_bytes() == b"start\n".ljust(32 << 20, b"\0")
    assert (tmp_path / "sparse").stat().st_blocks * 512 < 8 << 20


async def test_a_file_that_is_replaced_meanwhile_is_copied_whole(box, tmp_path):
    await box.exec("for c in a b; do head -c 9M /dev/zero | tr '\\0' $c >/$c; done; ln /a /file")
    await box.start("while :; do for c in b a; do ln /$c /new; mv /new /file; sleep 0.01; done; done")
    for _ in range(8):
        await box.download("/file", tmp_path / "file")
        assert len(set((tmp_path / "file").read_bytes())) == 1 and (tmp_path / "file").stat().st_size == 9 << 20


async def test_an_upload_fails_for_a_directory_that_it_cannot_read(box):
    with tempfile.TemporaryDirectory(dir="/tmp") as top:
        os.chmod(top, 0o755)
        os.mkdir(f"{top}/private", 0o700)
        os.seteuid(65534)
        try:
            with pytest.raises(PermissionError, match="private"):
                await box.upload(top, "/task")
        finally:
            os.seteuid(0)


async def test_a_link_that_stays_inside_is_kept_however_it_is_spelt(box, tmp_path):
    """CN-16."""
    await box.exec("mkdir -p /out/bin; cd /out/bin; ln -s .//../answer in; ln -s ./.././../answer out")
    assert await box.download("/out", tmp_path) == ["/out/bin/out"]


async def test_an_upload_keeps_hard_links(box, tmp_path):
    """RF-2. The two names go in different calls."""
    (tmp_path / "a").write_bytes(bytes(9 << 20))
    (tmp_path / "d").mkdir()
    os.link(tmp_path / "a", tmp_path / "d/b")
    for _ in range(2):
        await box.upload(tmp_path, "/task")
        assert (await box.exec("cd /task; [ a -ef d/b ] && stat -c '%h %s' d/b")).stdout == f"2 {9 << 20}\n"


async def test_a_private_directory_stays_private(box, tmp_path):
    """CW-9."""
    await box.exec("mkdir -p /out; mkdir -m 700 /out/private; mkdir -m 555 /out/closed")
    await box.download("/out", tmp_path)
    assert [(tmp_path / name).stat().st_mode & 0o777 for name in ("private", "closed")] == [0o700, 0o755]
