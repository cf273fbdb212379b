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
