"""What a sandbox or a Dockerfile chooses the size of is refused by name, and takes none of a gateway's memory."""

import e2b
import pytest
from e2b import Sandbox, Template

from forkyard import LimitExceeded


@pytest.fixture
def sandbox(labels):
    with Sandbox.create(metadata=labels) as sandbox:
        yield sandbox


def python(sandbox, program):
    sandbox.files.write("/tmp/program.py", "import json, os\n" + program)
    sandbox.commands.run("python3 /tmp/program.py", user="root")


def test_a_long_user_name_is_passed_over(sandbox):
    python(sandbox, 'open("/etc/passwd", "a").write("n" * 100_000 + ":x:777:7::/:\\nlate:x:778:7::/:\\n")')
    python(sandbox, 'os.mkdir("/out"); open("/out/file", "w"); os.chown("/out/file", 777, 0)')
    # A user that the gateway does not know makes it read the file again.
    assert [entry.owner[:10] for entry in sandbox.files.list("/out", user="late")] == ["777"]


def test_a_listing_is_bounded_in_bytes(sandbox):
    python(sandbox, 'os.mkdir("/out")\nfor i in range(2500): os.symlink("/" + "<" * 4000, f"/out/{i}")')
    with pytest.raises(e2b.SandboxException, match="192 MiB of memory for one listing"):
        sandbox.files.list("/out", request_timeout=0)  # without E2B's limit of a minute, as this is about bytes
    assert sandbox.files.list("/etc")


def test_a_watcher_that_the_sandbox_has_inflated_is_refused(sandbox):
    sandbox.files.make_dir("watched")
    watcher = sandbox.files.watch_dir("watched")
    python(
        sandbox,
        """[file] = os.scandir("/run/e2b-watchers")
json.dump({"Path": "/home/user/watched", "Seen": dict.fromkeys(range(150_000))}, open(file, "w"))""",
    )
    with pytest.raises(e2b.SandboxException, match="has overwritten"):
        watcher.get_new_events()


def test_a_templates_variables_are_bounded():
    template = Template().from_base_image().set_envs({"A": "0123456789abcdef"})
    for _ in range(22):
        template = template.set_envs({"A": "$A$A"})
    with pytest.raises(e2b.BuildException, match="at most 8 MiB"):
        Template.build(template, "doubling")


async def test_a_stages_passwd_is_read_a_line_at_a_time(yard, tmp_path):
    (tmp_path / "file").touch()
    (tmp_path / "Dockerfile").write_text(
        "FROM base\nRUN truncate -s 64M /etc/passwd\nCOPY --chown=root file /a\nCOPY --chown=missing file /b\n"
    )
    with pytest.raises(LimitExceeded, match="line 4: a line of /etc/passwd has at most 1 MiB"):
        await yard.build_image("passwd", tmp_path)
