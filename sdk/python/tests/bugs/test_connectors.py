"""Builds, imports, copies and the E2B layer do what Docker does, or what the documents say."""

import hashlib
import io
import json
import subprocess
import tarfile
import time

import e2b
import pytest

from .rig import BINARY, background, control, expect, outcome, sh, stopped, until, verdict
from .test_builds import built

LOCALHOST = "getent hosts localhost >/dev/null && echo found || echo unknown; cat /etc/resolv.conf"


@pytest.mark.parametrize("timeout", [3600, None])
def test_e2b_connect_after_a_preemption_shortens_no_life(yard, labels, timeout):
    def life_after(wake):
        id = (
            e2b.Sandbox.create(timeout=timeout, metadata=labels).sandbox_id
            if timeout
            else yard.create(labels=labels).id
        )
        yard.pause(labels=labels)
        wake(id)
        end = yard.sandbox(id).info().expires
        return "it ends within five minutes" if end and end.timestamp() < time.time() + 301 else "it lives on"

    control(life_after(lambda id: (yard.resume([id]), e2b.Sandbox.connect(id))), "it lives on")
    expect("after a preemption and a connect", life_after(e2b.Sandbox.connect), "it lives on")


@pytest.mark.parametrize(
    "step", ["ADD root.tar /", "COPY etc /etc", "RUN ln -sf /run/none /etc/resolv.conf; rm /etc/hosts"]
)
def test_a_built_image_gets_its_hosts_and_its_resolver(yard, tmp_path, step):
    """`docker export` gives both files empty."""
    sh('cd "$1"; mkdir etc; touch etc/hosts etc/resolv.conf; tar -cf root.tar etc', tmp_path)
    want = "found\nnameserver 127.0.0.11"
    control(built(yard, tmp_path, "FROM base\nRUN true", LOCALHOST), want)
    expect("localhost and the resolver", built(yard, tmp_path, f"FROM base\n{step}", LOCALHOST), want)


@pytest.mark.known
def test_a_wildcard_that_matches_one_file_copies_a_file_through_e2b(yard, tmp_path):
    name = "jar"
    (tmp_path / "app-1.0.jar").write_text("jar")

    def kind(source):
        recipe = e2b.Template(file_context_path=tmp_path).from_dockerfile(f"FROM base\nCOPY {source} /app.jar")
        e2b.Template.build(recipe, name)
        return verdict(yard.create(name).exec, "stat -c %F /app.jar")

    control(kind("app-1.0.jar"), "regular file")
    control(built(yard, tmp_path, "FROM base\nCOPY app-*.jar /app.jar", "stat -c %F /app.jar"), "regular file")
    expect("/app.jar is a", kind("app-*.jar"), "regular file")
    (tmp_path / "app-2.0.jar").write_text("jar")
    expect("with two matches it is a", kind("app-*.jar"), "directory")


def test_a_copy_to_a_dot_makes_a_directory_through_e2b(yard, tmp_path):
    (tmp_path / "req.txt").write_text("text")
    lines, name = "FROM base\nCOPY req*.txt /a/.\nCOPY req.txt /b/.", "dots"
    e2b.Template.build(e2b.Template(file_context_path=tmp_path).from_dockerfile(lines), name)
    expect("the copies", verdict(yard.create(name).exec, "cat /a/req.txt /b/req.txt"), "texttext")


def test_a_file_that_is_written_through_e2b_belongs_to_the_user(yard):
    sandbox = e2b.Sandbox.create()
    sandbox.commands.run("touch /opt/old", user="root")

    def owner(path):
        sandbox.files.write(path, "text")
        return sandbox.files.get_info(path).owner

    control(owner("/opt/new"), "user")
    expect("its owner", owner("/opt/old"), "user")


def test_deleting_an_older_e2b_snapshot_leaves_the_newer_ones_name(yard):
    sandbox = e2b.Sandbox.create()
    sandbox.pause()
    older, newer = (sandbox.create_snapshot(name="twice") for _ in range(2))
    control(outcome(yard.create, "twice"), "done")
    e2b.Sandbox.delete_snapshot(older.snapshot_id)
    expect("the name", outcome(yard.create, "twice"), "done")
    e2b.Sandbox.delete_snapshot(newer.snapshot_id)
    expect("once both are gone", outcome(yard.create, "twice").partition(":")[0], "NotFound")


def test_cp_changes_no_target_of_a_link_that_is_not_utf8(yard, tmp_path):
    box = yard.create("base")
    box.exec(r"mkdir /d; ln -s $'caf\xe9' /d/link")
    copy = subprocess.run([BINARY, "cp", f"{box.id}:/d/.", tmp_path])
    assert copy.returncode or bytes((tmp_path / "link").readlink()) == b"caf\xe9", "its target has changed"


def test_a_cached_copy_of_hard_links_is_not_taken_for_separate_files(yard, tmp_path):
    sh('cd "$1"; mkdir linked apart; echo old | tee linked/a apart/a >apart/b; ln linked/a linked/b', tmp_path)

    def other_file(context, **options):
        yard.build_image("it", tmp_path / context, dockerfile="FROM base\nCOPY . /d", **options)
        return verdict(yard.create("it").exec, "echo new >/d/a; cat /d/b")

    control(other_file("apart", no_cache=True), "old")
    other_file("linked", no_cache=True)
    expect("after a write to a, b has", other_file("apart"), "old")


def test_an_image_whose_volume_is_a_file_starts(yard, tmp_path):
    docker_archive(tmp_path / "image.tar", {"Volumes": {"/etc/hosts": {}}})
    subprocess.run([BINARY, "image", "import", tmp_path / "image.tar", "file-volume"], check=True)
    yard.create("file-volume").destroy()


def test_a_step_gets_its_working_directory_again(yard, tmp_path):
    built(yard, tmp_path, "FROM base\nWORKDIR /app\nRUN rm -rf /app\nRUN git init -q /app", "true")


def docker_archive(path, config):
    """Writes an image of one layer, which has one file."""

    def tar_of(files):
        with tarfile.open(fileobj=(data := io.BytesIO()), mode="w") as tar:
            for name, text in files.items():
                entry = tarfile.TarInfo(name)
                entry.size = len(text)
                tar.addfile(entry, io.BytesIO(text))
        return data.getvalue()

    layer = tar_of({"file": b""})
    layers = {"type": "layers", "diff_ids": [f"sha256:{hashlib.sha256(layer).hexdigest()}"]}
    config = json.dumps({"architecture": "amd64", "os": "linux", "config": config, "rootfs": layers})
    manifest = json.dumps([{"Config": "config.json", "Layers": ["layer.tar"]}])
    path.write_bytes(tar_of({"layer.tar": layer, "config.json": config.encode(), "manifest.json": manifest.encode()}))


def test_an_imported_image_has_the_directories_of_its_volumes(yard, tmp_path):
    docker_archive(tmp_path / "image.tar", {"WorkingDir": "/work", "Volumes": {"/data": {}}})
    subprocess.run([BINARY, "image", "import", tmp_path / "image.tar", "it"], check=True)
    box = yard.create("it")
    control(outcome(box.stat, "/work"), "done")
    expect("its volume", outcome(box.stat, "/data"), "done")


def test_an_uploaded_link_belongs_to_the_default_user(yard, tmp_path):
    (tmp_path / "file").touch()
    (tmp_path / "link").symlink_to("file")
    box = yard.create("base", user="user")
    box.upload(tmp_path, "/tmp")
    expect("their owners", verdict(box.exec, "echo $(stat -c %U /tmp/file /tmp/link)"), "user user")


@pytest.mark.known
@pytest.mark.parametrize("step", ["COPY", "ADD"])
def test_a_copy_that_a_fault_has_interrupted_is_made_again(cluster, tmp_path, step):
    yard = cluster.start()
    sh('cd "$1"; echo text >file; tar -cf x.tar file', tmp_path)
    # A step ends with a script that kills its processes, which this shell stretches once the files are there.
    (tmp_path / "Dockerfile").write_text(f"""FROM base
RUN printf '#!/bin/sh\\n[ -e /d ] && touch /began && sleep 3; exec /bin/shell "$@"' >/slow \\
    && mv /bin/bash /bin/shell && install /slow /bin/bash
{step} x.tar /d/""")
    build = background(cluster.cli, "image", "build", tmp_path, "-t", "it")
    until(lambda: any(outcome(yard.sandbox(b.id).stat, "/began") == "done" for b in yard.sandboxes()), "its step's end")
    with stopped(cluster.part("host0", "daemon")):
        time.sleep(2)
    log = build.result().stderr
    control("once more" in log, True)
    assert build.result().returncode == 0, log
