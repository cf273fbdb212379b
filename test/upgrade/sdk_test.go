package upgrade

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/test/clustertest"
)

func TestTheReleasedSDKPassesItsTests(t *testing.T) {
	runReleasedTests(t, "tests/test_sdk.py", "tests/test_commands.py", "tests/test_download.py")
}

func TestTheReleasedExamplesWork(t *testing.T) { runReleasedTests(t, "tests/test_examples.py") }

// runReleasedTests runs Python tests of the release, with its SDK. They start a cluster from its bin/forkyard, which here is this build.
func runReleasedTests(t *testing.T, files ...string) {
	tree := os.Getenv("FORKYARD_RELEASED_TREE")
	if tree == "" {
		tree = treeOf(t, release)
	}
	binary, err := clustertest.Binary()
	check(t, err)
	root := t.TempDir()
	sdk := filepath.Join(root, "sdk/python")
	check(t, os.CopyFS(sdk, os.DirFS(filepath.Join(tree, "sdk/python"))))
	check(t, os.Mkdir(filepath.Join(root, "bin"), 0o755))
	check(t, os.Symlink(binary, filepath.Join(root, "bin/forkyard")))
	check(t, os.Symlink(filepath.Join(clustertest.Checkout(), "scripts"), filepath.Join(root, "scripts")))

	run := func(dir string, args ...string) string {
		cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "PYTHONPATH="+filepath.Join(sdk, "src"))
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", args, err, out)
		}
		return string(out)
	}
	run(clustertest.Checkout(), "make", "venv")
	python := filepath.Join(clustertest.Checkout(), ".cache/venv/bin/python")
	if from := run(sdk, python, "-c", "import forkyard; print(forkyard.__file__)"); !strings.HasPrefix(from, sdk) {
		t.Fatalf("the SDK under test is %s", from)
	}
	t.Log(run(sdk, append([]string{python, "-m", "pytest", "-q", "--durations=5"}, files...)...))
}

func TestTheReleasedCommandWorks(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "2GiB")
	const script = `cd "$(mktemp -d)"; echo hello >a
		box=$(forkyard create base)
		forkyard cp a $box:/a
		forkyard exec $box -- sh -c 'echo again >>/a'
		child=$(forkyard fork $(forkyard snapshot $box))
		forkyard pause $child >/dev/null; forkyard resume $child >/dev/null
		forkyard cp $child:/a b
		forkyard status >/dev/null; forkyard ls | grep -q $child; forkyard rm $box $child >/dev/null; forkyard fsck >/dev/null
		cat b`
	cmd := exec.CommandContext(t.Context(), "bash", "-ec", `forkyard() { "$0" "$@"; }; `+script, buildOf(t, release))
	cmd.Env = append(append(os.Environ(), c.Env...), "TMPDIR="+t.TempDir())
	if out, err := cmd.CombinedOutput(); err != nil || !strings.HasSuffix(string(out), "hello\nagain\n") {
		t.Errorf("%v:\n%s", err, out)
	}
}
