"""Rarer builds that give another image than Docker would."""

import pytest

from .rig import expect
from .test_builds import built

pytestmark = pytest.mark.known


@pytest.mark.bug("BL-4", "was copied: solution")
def test_a_dockerfile_with_crlf_has_its_own_ignore_file(yard, tmp_path):
    (tmp_path / "solution").touch()
    (tmp_path / "Dockerfile.dockerignore").write_text("solution\n")
    expect("was copied", built(yard, tmp_path, "FROM base\r\nCOPY . /app\r\n", "ls /app | grep solution; :"), "")


@pytest.mark.bug("BL-4", "was copied: solution")
def test_the_ignore_file_of_a_twin_dockerfile_is_not_used(yard, tmp_path):
    dockerfile = "FROM base\nCOPY . /app\n"
    (tmp_path / "solution").touch()
    (tmp_path / ".dockerignore").write_text("solution\n")
    (tmp_path / "sub").mkdir()
    (tmp_path / "sub/Dockerfile").write_text(dockerfile)
    (tmp_path / "sub/Dockerfile.dockerignore").write_text("other\n")
    expect("was copied", built(yard, tmp_path, dockerfile, "ls /app | grep solution; :"), "")


@pytest.mark.bug("BL-4", "its mode: 664")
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


@pytest.mark.bug("BL-4", "in the image: 1 segments")
def test_a_users_segment_ends_with_its_step(yard, tmp_path):
    got = built(yard, tmp_path, "FROM base\nUSER 1000\nRUN ipcmk -M 4096", "echo $(ipcs -m | grep -c ^0x) segments")
    expect("in the image", got, "0 segments")
