"""Copies of a stopped cluster that has the base image. test/clustertest/prepared.sh says what they share."""

import contextlib
import subprocess
from pathlib import Path

ROOT = Path(__file__).parents[3]
BINARY = ROOT / "bin" / "forkyard"
SCRIPT = ROOT / "test" / "clustertest" / "prepared.sh"


@contextlib.contextmanager
def prepared(directory, *flags, binary=BINARY):
    """Fills a new directory for `forkyard up` with those flags. At its end, fails if the shared packs have changed."""
    if binary == BINARY:  # another build founds its own cluster
        subprocess.run([SCRIPT, "copy", BINARY, directory, *flags], check=True)
    yield
    subprocess.run([SCRIPT, "check", BINARY], check=True)
