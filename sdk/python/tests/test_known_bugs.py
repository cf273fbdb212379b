"""The mark for expected failures."""

import subprocess
import sys
from pathlib import Path

import pytest

MARK = '@pytest.mark.bug("XX-1", r"AssertionError: \\d+ bytes are missing"%s)'
ALWAYS, SOMETIMES, KNOWN = MARK % "", MARK % ", sometimes=True", "@pytest.mark.known\n"
SHOWS = 'assert False, "7 bytes are missing"'


@pytest.mark.parametrize(
    ("marks", "body", "green", "says"),
    [
        (ALWAYS, SHOWS, True, "XX-1 shows: AssertionError: 7 bytes are missing"),
        (ALWAYS, "pass", False, "XX-1: the test passes"),
        (ALWAYS, 'assert False, "no cluster"', False, "XX-1: the test fails for another reason"),
        (ALWAYS, 'raise OSError("7 bytes are missing")', False, "XX-1: the test fails for another reason"),
        (ALWAYS, "pytest.skip()", False, "XX-1: the test did not run"),
        ("@pytest.mark.skip\n" + ALWAYS, SHOWS, False, "XX-1: the test did not run"),
        ('@pytest.mark.usefixtures("broken")\n' + ALWAYS, SHOWS, False, "1 error"),
        (KNOWN + SOMETIMES, SHOWS, True, "XX-1 shows"),
        (KNOWN + SOMETIMES, "pass", True, "XX-1 did not show this time"),
        (KNOWN + SOMETIMES, "1 / 0", False, "XX-1: the test fails for another reason"),
        (SOMETIMES, SHOWS, False, "needs the marker `known`"),
        ("", SHOWS, False, "1 failed"),
    ],
)
def test_only_the_expected_failure_is_green(tmp_path, marks, body, green, says):
    program = f"import pytest\n@pytest.fixture\ndef broken(): {SHOWS}\n{marks}\ndef test_it(): {body}\n"
    (tmp_path / "test_it.py").write_text(program)
    done = subprocess.run(
        [
            sys.executable,
            "-m",
            "pytest",
            "-p",
            "known_bugs",
            "-rxX",
            "--rootdir",
            tmp_path,
            "-c",
            "/dev/null",
            tmp_path,
        ],
        env={"PYTHONPATH": str(Path(__file__).parent), "PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1"},
        capture_output=True,
        text=True,
    )
    assert (done.returncode == 0) == green and says in done.stdout, done.stdout + done.stderr
