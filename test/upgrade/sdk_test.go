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
	runReleasedTests(t, "tests/test_sdk.py", "tests/test_commands.py", "tests/test_trainer.py", "tests/test_run.py", "tests/test_grafts.py")
}

func TestTheReleasedExamplesWork(t *testing.T) {
	runReleasedTests(t, "tests/test_examples.py", "tests/test_download.py")
}

// runReleasedTests runs Python tests of the release, with its SDK. They start a cluster from its bin/forkyard, which here is this build.
func runReleasedTests(t *testing.T, files ...string) {
	tree := treeOf(t, release)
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
	runCommands(t, buildOf(t, release), c.Env, "")
}

// runCommands takes a directory through a sandbox's life with a build's command. where has flags that place it.
func runCommands(t *testing.T, binary string, env []string, where string) {
	const script = `forkyard() { "$0" "$@"; }
		mkdir -p in/deep; echo hello >in/deep/a; chmod 750 in/deep/a; ln -s deep/a in/link
		box=$(forkyard create base $1)
		forkyard cp in $box:/in
		echo again | forkyard exec $box -- sh -c 'cat >>/in/link'
		child=$(forkyard fork $(forkyard snapshot $box) $1)
		forkyard pause $child >/dev/null; forkyard resume $child $1 >/dev/null
		forkyard cp $child:/in out
		forkyard status >/dev/null; forkyard ls | grep $child >/dev/null; forkyard rm $box $child >/dev/null
		cat out/link; stat -c %a out/deep/a`
	cmd := exec.CommandContext(t.Context(), "bash", "-ec", script, binary, where)
	cmd.Dir, cmd.Env = t.TempDir(), append(os.Environ(), env...)
	if out, err := cmd.CombinedOutput(); err != nil || !strings.HasSuffix(string(out), "hello\nagain\n750\n") {
		t.Errorf("%v:\n%s", err, out)
	}
}
