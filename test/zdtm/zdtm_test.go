//go:build slow

package zdtm

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

var static = flag.String("static", "", "the directory test/zdtm/static of CRIU's source, after `make -k` there")

// leastPassing tells a suite that has not really run.
const leastPassing = 240

// A move comes between a test's set-up and its check.
type move struct {
	name  string
	steps []func(*clustertest.Mover, context.Context) error
}

func by(name string, steps ...func(*clustertest.Mover, context.Context) error) move {
	return move{name, steps}
}

var (
	alone = by("alone")
	fork  = (*clustertest.Mover).Fork
	moves = []move{
		by("fork", fork),
		by("generations", fork, fork, fork),
		by("pause", (*clustertest.Mover).Pause),
		by("park", (*clustertest.Mover).Park),
		by("snapshot", (*clustertest.Mover).Snapshot),
		by("offload", (*clustertest.Mover).Offload),
		by("offload and fork", (*clustertest.Mover).Offload, fork),
	}
)

func TestZDTM(t *testing.T) {
	commands := listTests(t)
	cluster := clustertest.Start(t, "--try-every-capture", "--hosts", "2", "--host-memory", "8GiB", "--host-cache", "1GiB")
	installed := install(t, cluster, slices.Collect(maps.Keys(commands)))
	cluster.CollectMeanwhile()
	var mu sync.Mutex
	counts := map[string]int{}
	count := func(what string) {
		mu.Lock()
		defer mu.Unlock()
		counts[what]++
	}
	t.Run("static", func(t *testing.T) {
		for _, name := range slices.Sorted(maps.Keys(commands)) {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				if failure, _ := run(t, cluster, installed, name, commands[name], alone); failure != "" {
					t.Logf("it fails when left alone:\n%s", failure)
					count("alone: fail")
					return
				}
				count("alone: pass")
				for _, m := range moves {
					switch failure, refusal := run(t, cluster, installed, name, commands[name], m); {
					case failure != "":
						t.Errorf("wrong after %s:\n%s", m.name, failure)
						count(m.name + ": wrong")
					case refusal != nil:
						t.Logf("%s was refused: %v", m.name, refusal)
						count(m.name + ": refused")
					default:
						count(m.name + ": pass")
					}
				}
			})
		}
	})
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		t.Log(what, counts[what])
	}
	if counts["alone: pass"] < leastPassing {
		t.Errorf("fewer than %d tests pass when left alone", leastPassing)
	}
}

// listTests returns the command of each test that is not marked privileged, manual or expected to fail.
func listTests(t *testing.T) map[string]string {
	makeSays := func(args ...string) string {
		output, err := exec.CommandContext(t.Context(), "make", append([]string{"-s", "-C", *static}, args...)...).Output()
		check(t, err)
		return string(output)
	}
	marked := regexp.MustCompile(`'flags': *'[^']*\b(suid|noauto|crfail)\b`)
	var targets []string
	for name := range strings.FieldsSeq(makeSays("--eval", "names: ; @echo $(TST)", "names")) {
		description, _ := os.ReadFile(filepath.Join(*static, name+".desc")) // most have none
		if _, err := os.Stat(filepath.Join(*static, name)); err == nil && !marked.Match(description) {
			targets = append(targets, "--old-file", name, name+".pid")
		}
	}
	commands := map[string]string{}
	for line := range strings.Lines(makeSays(append([]string{"--dry-run"}, targets...)...)) {
		if command, ok := strings.CutPrefix(line, "./"); ok {
			commands[strings.Fields(command)[0]] = strings.TrimSpace(line)
		}
	}
	return commands
}

func install(t *testing.T, cluster *clustertest.Cluster, names []string) *client.Snapshot {
	box, err := cluster.Create(t.Context(), "base")
	check(t, err)
	tar := exec.CommandContext(t.Context(), "tar", append([]string{"-cC", *static}, names...)...)
	archive, err := tar.StdoutPipe()
	check(t, err)
	check(t, tar.Start())
	check(t, box.Upload(t.Context(), "/archive", archive, 0))
	check(t, tar.Wait())
	if failure := sh(t, box, "mkdir -p /zdtm/static; chmod 777 / /zdtm /zdtm/static; tar -xf /archive -C /zdtm/static; rm /archive"); failure != "" {
		t.Fatal(failure)
	}
	snapshot, err := box.Snapshot(t.Context())
	check(t, err)
	check(t, box.Destroy(t.Context()))
	return snapshot
}

// run returns a test's output if it fails. After a refusal the test must pass in the sandbox that ran on.
func run(t *testing.T, cluster *clustertest.Cluster, installed *client.Snapshot, name, command string, how move) (failure string, refusal error) {
	boxes, err := installed.Fork(t.Context(), 1, client.Options{})
	check(t, err)
	m := &clustertest.Mover{Client: cluster.Client, Box: boxes[0]}
	defer func() { check(t, m.Box.Destroy(t.Context())) }()
	const begin = `cd /zdtm/static; export ZDTM_UID=18943 ZDTM_GID=58467 ZDTM_GROUPS='27495 48244' ZDTM_THREAD_BOMB=5
		%s >/dev/null 2>&1 & for i in $(seq 3000); do [ -s %s.pid ] && exit; kill -0 $! || [ -s %[2]s.pid ] || break; sleep 0.01; done; cat %[2]s.out*; exit 1`
	if failure := sh(t, m.Box, fmt.Sprintf(begin, command, name)); failure != "" {
		return failure, nil
	}
	for _, step := range how.steps {
		if err := step(m, t.Context()); api.KindOf(err) == api.Uncapturable {
			refusal = err
		} else if err != nil {
			return err.Error(), nil
		}
	}
	const end = `cd /zdtm/static; pid=$(cat %s.pid); kill -TERM $pid
		for i in $(seq 3000); do kill -0 $pid 2>/dev/null || break; sleep 0.01; done
		tail -n 20 %[1]s.out*; grep -q PASS %[1]s.out && ! grep -q FAIL %[1]s.out`
	return sh(t, m.Box, fmt.Sprintf(end, name)), refusal
}

// sh returns a script's output if it fails.
func sh(t *testing.T, box *client.Sandbox, script string) (failure string) {
	res, err := box.Run(t.Context(), script)
	if err != nil {
		return err.Error()
	} else if res.Exit.Code != 0 {
		return fmt.Sprintf("exit %d\n%s%s", res.Exit.Code, res.Stdout, res.Stderr)
	}
	return ""
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
