"""A build gives the image that Docker would."""

import pytest

from .rig import expect, verdict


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
