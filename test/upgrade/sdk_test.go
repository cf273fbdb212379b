package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/test/clustertest"
)

func TestTheReleasedSDKWorksBeforeTheLevelIsRaised(t *testing.T) { testSDKBeforeRaise(t, release) }

func TestTheSDKOfLevelThreeWorksBeforeTheLevelIsRaised(t *testing.T) {
	testSDKBeforeRaise(t, levelThreeBuild)
}

func testSDKBeforeRaise(t *testing.T, commit string) {
	c := startAs(t, commit, "--hosts", "2")
	c.Stop()
	runReleasedTests(t, commit, c.Dir, "tests/test_sdk.py", "tests/test_examples.py")
}

var sdkTests = []string{"tests/test_sdk.py", "tests/test_commands.py", "tests/test_trainer.py", "tests/test_run.py", "tests/test_grafts.py", "tests/test_download.py"}

// refusedGrafts leaves out the cases that want a graft refused which now succeeds, as the changelog says. Today's test_grafts.py and
// TestProcessesKeepWhatAGraftRemoves check what those grafts give.
var refusedGrafts = []string{
	"--deselect=tests/test_grafts.py::test_processes_run_on_unless_their_files_go",
	"--deselect=tests/test_grafts.py::test_a_descriptor_is_not_handed_to_another_file",
	"--deselect=tests/test_grafts.py::test_a_graft_that_cannot_be_restored_is_no_fault_of_the_cluster[directory]",
	"--deselect=tests/test_grafts.py::test_a_graft_that_cannot_be_restored_is_no_fault_of_the_cluster[name]",
}

func TestTheReleasedSDKPassesItsTests(t *testing.T) {
	runReleasedTests(t, release, t.TempDir(), slices.Concat(sdkTests, refusedGrafts)...)
}

func TestTheSDKOfLevelThreePassesItsTests(t *testing.T) {
	runReleasedTests(t, levelThreeBuild, t.TempDir(), slices.Concat(sdkTests, refusedGrafts)...)
}

func TestTheReleasedExamplesWork(t *testing.T) {
	runReleasedTests(t, release, t.TempDir(), "tests/test_examples.py")
}

func TestTheExamplesOfLevelThreeWork(t *testing.T) {
	runReleasedTests(t, levelThreeBuild, t.TempDir(), "tests/test_examples.py")
}

// runReleasedTests runs Python tests of a release, with its SDK. They start a cluster in dir from its bin/forkyard, which here is this build.
func runReleasedTests(t *testing.T, commit, dir string, files ...string) {
	tree := treeOf(t, commit)
	binary, err := clustertest.Binary()
	check(t, err)
	root := t.TempDir()
	sdk := filepath.Join(root, "sdk/python")
	check(t, os.CopyFS(sdk, os.DirFS(filepath.Join(tree, "sdk/python"))))
	changes := map[string]string{"Path(name)": fmt.Sprintf("Path(%q)", dir)}
	if commit == levelThreeBuild { // the changelog has operators take --e2b-allow off their command lines
		changes[`, "--e2b-allow", "harbor,inspect"`], changes[`"--e2b-allow=harbor,inspect"`] = "", ""
	} else { // dir is used as it is
		changes[", prepared(name)"] = ""
	}
	replaceIn(t, filepath.Join(sdk, "tests/conftest.py"), changes)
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
	runCommands(t, buildOf(t, levelThreeBuild), c.Env, "")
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
