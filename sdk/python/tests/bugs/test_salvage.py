"""Nothing that a sandbox puts on its disk costs it its other files."""

import pytest

from forkyard import SandboxLost, Uncapturable

NEST = "import os\nos.chdir('/tmp')\nfor _ in range(2100): os.mkdir('d'); os.chdir('d')"


@pytest.mark.timeout(600)
@pytest.mark.filterwarnings("ignore:.*left out")
def test_a_shutdown_keeps_the_files_beside_directories_that_are_too_deep(cluster):
    box = cluster.start().create("base")
    box.write("/tmp/note", "work")
    assert box.exec(["python3", "-c", NEST]).exit_code == 0
    with pytest.raises(Uncapturable, match="nested more than 2048 deep"):
        box.pause()
    cluster.up.terminate()
    cluster.up.wait(300)

    box = cluster.start().sandbox(box.id)
    with pytest.raises(SandboxLost, match='left out, in "/tmp/d/d/d'):
        box.read("/tmp/note")
    box.resume()
    assert box.read("/tmp/note") == b"work"
    assert box.exec("find /tmp -name d | wc -l").stdout.strip() == "2047"
    box.pause()
