"""A build gives the image that Docker would."""

import fcntl
import os
import signal
import subprocess

import pytest

from .rig import BINARY, control, expect, sh, until, verdict


def built(yard, context, dockerfile, script):
    (context / "Dockerfile").write_text(dockerfile)
    yard.build_image("it", context)
    return verdict(yard.create("it").exec, script)


@pytest.mark.parametrize("name", [".dockerignore", "Dockerfile.dockerignore"])
def test_what_is_ignored_is_not_copied(yard, tmp_path, name):
    (tmp_path / "solution").touch()
    (tmp_path / name).write_text("solution\n")
    got = built(yard, tmp_path, "FROM base\nCOPY . /app", "ls /app | grep solution; :")
    expect("was copied", got, "")


def test_a_copy_from_a_stage_keeps_attributes_and_capabilities(yard, tmp_path):
    dockerfile = """FROM base AS first
RUN <<EOF python3
import os, struct
open("/f", "w").close()
os.setxattr("/f", "security.capability", struct.pack("<5I", 0x02000001, 1 << 10, 0, 0, 0))
os.setxattr("/f", "user.a", b"1")
EOF
FROM base
COPY --from=first /f /f"""
    got = built(yard, tmp_path, dockerfile, ["python3", "-c", "import os; print(sorted(os.listxattr('/f')))"])
    expect("its attributes", got, "['security.capability', 'user.a']")


def test_a_copy_onto_a_link_writes_its_target(yard, tmp_path):
    (tmp_path / "conf").write_text("new")
    dockerfile = "FROM base\nRUN echo old >/real; ln -s /real /etc/conf\nCOPY conf /etc/conf"
    expect("the link's target", built(yard, tmp_path, dockerfile, "cat /real"), "new")


def test_a_wildcard_matches_beneath_a_link(yard, tmp_path):
    (tmp_path / "v[2]").mkdir()
    (tmp_path / "v[2]/a.csv").touch()
    (tmp_path / "data").symlink_to("v[2]")
    expect("was copied", built(yard, tmp_path, "FROM base\nCOPY data/*.csv /d/", "ls /d"), "a.csv")


def test_chmod_holds_for_a_copied_directory_only_if_that_is_new(yard, tmp_path):
    (tmp_path / "s").mkdir()
    (tmp_path / "s/f").touch()
    dockerfile = "FROM base\nCOPY --chmod=777 --chown=user s /new\nCOPY --chmod=700 s /opt\nCOPY --chmod=600 s/f /for/f"
    got = built(yard, tmp_path, dockerfile, "echo $(stat -c %a:%U /new /opt /for)")
    expect("their modes", got, "777:user 755:root 755:root")


def test_chmod_leaves_what_add_unpacks_alone(yard, tmp_path):
    sh('cd "$1"; touch f; chmod 644 f; tar -cf x.tar f', tmp_path)
    got = built(yard, tmp_path, "FROM base\nADD --chmod=700 x.tar /v", "stat -c %a /v /v/f")
    expect("their modes", got.replace("\n", " "), "755 644")


def test_add_keeps_attributes(yard, tmp_path):
    (tmp_path / "f").touch()
    os.setxattr(tmp_path / "f", "user.a", b"1")
    sh('tar -C "$1" --xattrs -cf "$1/x.tar" f', tmp_path)
    got = built(yard, tmp_path, "FROM base\nADD x.tar /", ["python3", "-c", "import os; print(os.listxattr('/f'))"])
    expect("its attributes", got, "['user.a']")


def test_a_new_working_directory_is_made_for_a_built_image(yard):
    control(verdict(yard.create("base", cwd="/new").exec, "pwd"), "/new")
    yard.build_image("it", dockerfile="FROM base\nRUN true")
    expect("its first command", verdict(yard.create("it", cwd="/new").exec, "pwd"), "/new")


def test_a_sandbox_is_compared_with_the_image_that_it_came_from(yard):
    yard.build_image("changing", dockerfile="FROM base\nRUN echo 1 >/version")
    box = yard.create("changing")
    yard.build_image("changing", dockerfile="FROM base\nRUN echo 2 >/version")
    changes = subprocess.run([BINARY, "diff", box.id], capture_output=True, text=True).stdout  # an error would do
    assert "/version" not in changes, f"what it has changed: {changes}"


def test_a_file_that_changes_during_a_build_spoils_no_cached_step(yard, tmp_path):
    for name, text in {"Dockerfile": "FROM base\nCOPY a z /d/\n", "a": "old", "z": ""}.items():
        (tmp_path / name).write_text(text)
    build = [BINARY, "image", "build", tmp_path, "-t", "it"]
    with open(tmp_path / "z") as last:  # its lease holds the build up, once that has read the other
        fcntl.fcntl(last, fcntl.F_SETSIG, signal.SIGURG)  # which does nothing
        fcntl.fcntl(last, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        first = subprocess.Popen(build)
        until(lambda: fcntl.fcntl(last, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "the build to read it", every=0.02)
        (tmp_path / "a").write_text("new")
    first.wait()
    (tmp_path / "a").write_text("old")
    subprocess.run(build, check=True)
    expect("a later build has", verdict(yard.create("it").exec, "cat /d/a"), "old")


def test_a_steps_shared_memory_ends_with_it(yard, tmp_path):
    dockerfile = "FROM base\nRUN touch /dev/shm/file; ipcmk -M 4096"
    got = built(yard, tmp_path, dockerfile, "echo $(ls /dev/shm), $(ipcs -m | grep -c ^0x) segments")
    expect("in the image", got, ", 0 segments")


def test_a_dockerfile_with_crlf_has_its_own_ignore_file(yard, tmp_path):
    (tmp_path / "solution").touch()
    (tmp_path / "Dockerfile.dockerignore").write_text("solution\n")
    expect("was copied", built(yard, tmp_path, "FROM base\r\nCOPY . /app\r\n", "ls /app | grep solution; :"), "")


def test_the_ignore_file_of_a_twin_dockerfile_is_not_used(yard, tmp_path):
    dockerfile = "FROM base\nCOPY . /app\n"
    (tmp_path / "solution").touch()
    (tmp_path / ".dockerignore").write_text("solution\n")
    (tmp_path / "sub").mkdir()
    (tmp_path / "sub/Dockerfile").write_text(dockerfile)
    (tmp_path / "sub/Dockerfile.dockerignore").write_text("other\n")
    expect("was copied", built(yard, tmp_path, dockerfile, "ls /app | grep solution; :"), "")


def test_chmod_holds_for_a_file_with_an_acl(yard, tmp_path):
    dockerfile = """FROM base AS first
RUN <<EOF python3
import os, struct
entries = (1, 6, -1), (2, 6, 1000), (4, 4, -1), (16, 6, -1), (32, 4, -1)
open("/f", "w").close()
os.setxattr("/f", "system.posix_acl_access", b"\\2\\0\\0\\0" + b"".join(struct.pack("<HHi", *e) for e in entries))
EOF
FROM base
COPY --from=first --chmod=700 /f /f"""
    expect("its mode", built(yard, tmp_path, dockerfile, "stat -c %a /f"), "700")


def test_a_users_segment_ends_with_its_step(yard, tmp_path):
    got = built(yard, tmp_path, "FROM base\nUSER 1000\nRUN ipcmk -M 4096", "echo $(ipcs -m | grep -c ^0x) segments")
    expect("in the image", got, "0 segments")


def test_a_copy_onto_a_link_to_a_device_replaces_it(yard, tmp_path):
    (tmp_path / "log").write_text("new")
    expect("the file", built(yard, tmp_path, "FROM base\nRUN ln -s /dev/null /log\nCOPY log /log", "cat /log"), "new")


def test_a_name_with_two_dots_in_shared_memory_ends_with_its_step(yard, tmp_path):
    expect("in the image", built(yard, tmp_path, "FROM base\nRUN touch /dev/shm/..file", "ls -A /dev/shm"), "")


def test_a_segment_ends_with_its_step_in_an_image_without_ipcrm(yard, tmp_path):
    dockerfile = "FROM base\nRUN rm /usr/bin/ipcrm; ipcmk -M 4096"
    expect("in the image", built(yard, tmp_path, dockerfile, "echo $(ipcs -m | grep -c ^0x) segments"), "0 segments")


def test_a_dockerfile_that_is_given_as_text_has_its_ignore_file(yard, tmp_path):
    (tmp_path / "solution").touch()
    (tmp_path / "Dockerfile.dockerignore").write_text("solution\n")
    yard.build_image("it", tmp_path, dockerfile="FROM base\nCOPY . /app")
    expect("was copied", verdict(yard.create("it").exec, "ls /app | grep solution; :"), "")


def test_a_copy_onto_a_link_to_a_missing_directory_builds(yard, tmp_path):
    (tmp_path / "conf").write_text("new")
    built(yard, tmp_path, "FROM base\nRUN ln -s /x/ /conf\nCOPY conf /conf", "true")
