package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/test/clustertest"
)

func TestTheReleasedSDKWorksBeforeTheLevelIsRaised(t *testing.T) {
	c := startAs(t, release, "--hosts", "2")
	c.Stop()
	runReleasedTests(t, c.Dir, "tests/test_sdk.py", "tests/test_examples.py")
}

func TestTheReleasedSDKPassesItsTests(t *testing.T) {
	runReleasedTests(t, t.TempDir(), "tests/test_sdk.py", "tests/test_commands.py", "tests/test_trainer.py", "tests/test_run.py", "tests/test_grafts.py", "tests/test_download.py")
}

func TestTheReleasedExamplesWork(t *testing.T) {
	runReleasedTests(t, t.TempDir(), "tests/test_examples.py")
}

// runReleasedTests runs Python tests of the release, with its SDK. They start a cluster in dir from its bin/forkyard, which here is this build.
func runReleasedTests(t *testing.T, dir string, files ...string) {
	tree := treeOf(t, release)
	binary, err := clustertest.Binary()
	check(t, err)
	root := t.TempDir()
	sdk := filepath.Join(root, "sdk/python")
	check(t, os.CopyFS(sdk, os.DirFS(filepath.Join(tree, "sdk/python"))))
	// The changelog has operators take --e2b-allow off their command lines.
	replaceIn(t, filepath.Join(sdk, "tests/conftest.py"), map[string]string{
		`, "--e2b-allow", "harbor,inspect"`: "", `"--e2b-allow=harbor,inspect"`: "", "Path(name)": fmt.Sprintf("Path(%q)", dir),
	})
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

func replaceIn(t *testing.T, path string, replacements map[string]string) {
	data, err := os.ReadFile(path)
	check(t, err)
	text := string(data)
	for old, replacement := range replacements {
		if strings.Count(text, old) != 1 {
			t.Fatalf("%s does not have %s exactly once", path, old)
		}
		text = strings.Replace(text, old, replacement, 1)
	}
	check(t, os.WriteFile(path, []byte(text), 0o644))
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
