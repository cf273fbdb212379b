"""RUN --mount, and copies that need no program of the image's."""

import io
import tarfile

import pytest

from forkyard import Invalid


@pytest.fixture
async def built(yard, labels, tmp_path):
    async def build(dockerfile, script):
        await yard.build_image(labels["test"], tmp_path, dockerfile=dockerfile, network=False)
        result = await (await yard.create(labels["test"], labels=labels)).exec(script)
        await yard.delete_image(labels["test"])
        return (result.stdout + result.stderr).split()

    return build


async def test_a_cache_hides_the_images_files_and_stays_out_of_it(built):
    dockerfile = """FROM base
RUN mkdir /c && touch /c/kept && chmod 700 /c && ln -s c /link
RUN --mount=type=cache,target=/c test ! -e /c/kept && rm -rf /c/* /dev/shm/* && echo cached >/c/junk
RUN ls /c >/between
RUN --mount=type=cache,id=/c,target=/link cat /c/junk >/later
USER user
RUN --mount=type=cache,target=/new/deep/er,uid=1000,mode=0700 cd /new/deep/er && stat -c %u:%a . >f && cp f /tmp"""
    script = "stat -c %a /c; cat /between /later /tmp/f; ls -A /dev/shm; test -e /new && echo left"
    assert await built(dockerfile, script) == ["700", "kept", "cached", "1000:700"]


async def test_a_bind_mount_shows_its_source_for_one_step(built, tmp_path):
    dockerfile = """FROM base AS first
RUN mkdir /out && echo staged >/out/file
FROM base
WORKDIR /app
RUN echo own >lock
RUN --mount=type=bind,source=lock,target=lock --mount=from=first,source=/out,target=/in cat lock /in/file >/seen
RUN --mount=target=.,rw --mount=type=tmpfs,target=/app/tmp cat lock >>/seen && touch tmp/f && rm lock"""
    for text in "pinned", "changed":
        (tmp_path / "lock").write_text(text + "\n")
        got = await built(dockerfile, "cat /seen lock; ls; test -e /in && echo left")
        assert got == [text, "staged", text, "own", "lock"]


async def test_a_copy_needs_no_tar_on_either_side(built, yard, labels, tmp_path_factory):
    with tarfile.open(path := tmp_path_factory.mktemp("image") / "image.tar", "w") as archive:
        member = tarfile.TarInfo("tool")
        member.size, member.mode = 5, 0o755
        archive.addfile(member, io.BytesIO(b"tool\n"))
    await yard.import_image(name := "tool-" + labels["test"], path)
    dockerfile = f"FROM base\nRUN rm /usr/bin/tar\nCOPY --from={name} /tool /bin/\nCOPY --from={name} / /all"
    assert await built(dockerfile, "cat /usr/bin/tool /all/tool; stat -c %a /bin/tool") == ["tool", "tool", "755"]
    await yard.delete_image(name)


async def test_only_a_dockerfiles_commands_must_be_utf_8(built, tmp_path):
    (tmp_path / "Dockerfile").write_bytes(b"FROM base\n# caf\xe9\nRUN echo built >/out\n")
    assert await built(None, "cat /out") == ["built"]
    (tmp_path / "Dockerfile").write_bytes(b"FROM base\nRUN echo caf\xe9\n")
    with pytest.raises(Invalid, match=r"line 2: .*UTF-8"):
        await built(None, "true")
