"""An import gives the image's own files, or an error."""

import hashlib
import io
import json
import struct
import tarfile

import pytest

from forkyard import Invalid

from .rig import BINARY, control, expect, sh, verdict

TOOLS = "bin lib lib64 etc usr/bin/sh usr/bin/dash usr/bin/cat usr/lib64 usr/lib/x86_64-linux-gnu/{ld-linux*,libc.so*}"


@pytest.fixture(scope="module")
def tools(shared):
    """A layer with a shell and cat."""
    with shared.create("base") as box:
        box.exec(f"cd /; tar -cf /tmp/t.tar {TOOLS}")
        return box.read("/tmp/t.tar")


def layer(*entries):
    """An entry has the fields of a TarInfo, and may have "data"."""
    out = io.BytesIO()
    with tarfile.open(fileobj=out, mode="w", format=tarfile.PAX_FORMAT) as tar:
        for fields in entries:
            info, data = tarfile.TarInfo(), fields.get("data", b"")
            info.size = len(data)
            for name in fields.keys() - {"data"}:
                setattr(info, name, fields[name])
            tar.addfile(info, io.BytesIO(data))
    return out.getvalue()


def blob_of(directory, content):
    return directory / "blobs/sha256" / hashlib.sha256(content).hexdigest()


def layout(directory, settings=None, **images):
    """Writes an OCI layout. Each image is a list of layers, which are not compressed, as `docker save` leaves them."""
    (directory / "blobs/sha256").mkdir(parents=True)

    def put(kind, content):
        blob_of(directory, content).write_bytes(content)
        digest = "sha256:" + hashlib.sha256(content).hexdigest()
        return {"mediaType": "application/vnd.oci.image." + kind, "digest": digest, "size": len(content)}

    manifests = []
    for name, layers in images.items():
        blobs = [put("layer.v1.tar", content) for content in layers]
        rootfs = {"type": "layers", "diff_ids": [blob["digest"] for blob in blobs]}
        config = json.dumps({"architecture": "amd64", "os": "linux", "config": settings or {}, "rootfs": rootfs})
        manifest = json.dumps({"schemaVersion": 2, "layers": blobs, "config": put("config.v1+json", config.encode())})
        annotations = {"org.opencontainers.image.ref.name": name}
        manifests.append({**put("manifest.v1+json", manifest.encode()), "annotations": annotations})
    (directory / "index.json").write_text(json.dumps({"schemaVersion": 2, "manifests": manifests}))
    (directory / "oci-layout").write_text('{"imageLayoutVersion": "1.0.0"}')
    return directory


def imported(yard, directory, script, **options):
    if said := sh('"$1" image import "$2" it >/dev/null || echo refused', BINARY, directory):
        return said
    return verdict(yard.create("it").exec, script, **options)


def test_a_damaged_layer_is_refused(yard, tools, tmp_path):
    sound = layer({"name": "check.py", "data": b"assert answer == 42\n"})
    blob_of(layout(tmp_path, it=[tools, sound]), sound).write_bytes(sound.replace(b"== 42", b"!= 42"))
    expect("with a changed byte", imported(yard, tmp_path, "cat /check.py"), "refused")
    blob_of(tmp_path, sound).write_bytes(sound)
    control(imported(yard, tmp_path, "cat /check.py"), "assert answer == 42")


def test_a_layout_of_two_images_is_refused(yard, tools, tmp_path):
    layout(tmp_path, **{name: [tools, layer({"name": "which", "data": name.encode()})] for name in ("one", "two")})
    expect("of two images", imported(yard, tmp_path, "cat /which"), "refused")


def test_an_acl_is_kept(yard, tools, tmp_path):
    entries = (1, 6, -1), (2, 6, 65534), (4, 0, -1), (16, 6, -1), (32, 0, -1)
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    headers = {"SCHILY.xattr.system.posix_acl_access": acl.decode(errors="surrogateescape")}
    layout(tmp_path, it=[tools, layer({"name": "shared", "data": b"readable", "mode": 0o660, "pax_headers": headers})])
    got = imported(yard, tmp_path, "cat /shared", user="nobody", cwd="/")
    expect("a user whom the ACL lets in", got, "readable")
    box = yard.create("it")
    box.exec("echo ' still' >>/shared")
    (child,) = box.snapshot().fork()
    expect("after a write and a fork", verdict(child.exec, "cat /shared", user="nobody", cwd="/"), "readable still")


def test_the_most_attributes_that_are_taken_leave_a_file_writable(yard, tools, tmp_path):
    layout(tmp_path, it=[tools, layer({"name": "f", "data": b"1", "pax_headers": {"SCHILY.xattr.user.a": "x" * 3474}})])
    expect("written", imported(yard, tmp_path, "echo 2 >>/f; cat /f"), "12")


def test_a_base_with_onbuild_is_refused_and_its_shell_is_used(yard, tools, tmp_path):
    for name, config in ("shell", {"Shell": ["/bin/sh", "-c", "echo $0 >/seen"]}), ("onbuild", {"OnBuild": ["RUN x"]}):
        sh('"$1" image import "$2" "$3"', BINARY, layout(tmp_path / name, config, it=[tools]), name)
    yard.build_image("child", dockerfile="FROM shell\nRUN word")
    expect("its SHELL wrote", verdict(yard.create("child").exec, "cat /seen"), "word")
    with pytest.raises(Invalid, match="ONBUILD"):
        yard.build_image("child", dockerfile="FROM onbuild")


def test_a_device_replaces_a_lower_file(yard, tools, tmp_path):
    null = {"name": "log", "type": tarfile.CHRTYPE, "devmajor": 1, "devminor": 3}
    layout(tmp_path, it=[tools, layer({"name": "log", "data": b"old"}), layer(null)])
    expect("the replaced file", imported(yard, tmp_path, "cat /log 2>/dev/null; :"), "")


@pytest.mark.parametrize("size", [100, 3470])
def test_a_moved_file_with_attributes_and_a_long_path_keeps_its_other_name(yard, tools, tmp_path, size):
    with yard.create("base") as box:
        box.exec(r"cd /; tar -hcf /tmp/t.tar usr/bin/mv $(ldd usr/bin/mv | sed -n 's|.*=> /\(\S*\).*|usr/\1|p')")
        mv = box.read("/tmp/t.tar")
    path = "/".join(4 * ["d" * 199])
    file = {"name": path, "data": b"1", "pax_headers": {"SCHILY.xattr.user.a": "x" * size}}
    layout(tmp_path, it=[tools, mv, layer(file, {"name": "other", "type": tarfile.LNKTYPE, "linkname": path})])
    script = f"mv /{path} /moved && if [ /moved -ef /other ]; then echo one file; else echo two files; fi"
    expect("after mv", imported(yard, tmp_path, script), "one file", "refused")
