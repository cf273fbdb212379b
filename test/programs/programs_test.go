package programs

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

var usual = []Program{
	{"destroy", "default-jdk-headless"},
	{"go", ""},
	{"ipython", "python3-ipykernel python3-numpy"},
	{"java", "default-jdk-headless"},
	{"make", ""},
	{"node", "nodejs"},
	{"npm", "nodejs npm"},
	{"perl", ""},
	{"pip", ""},
	{"pipelines", ""},
	{"postgres", "postgresql"},
	{"psutil", "python3-psutil"},
	{"pytest", "python3-pytest"},
	{"python", ""},
	{"redis", "redis-tools"},
	{"rmtree", ""},
	{"samefile", "musl nodejs"},
	{"sqlite", ""},
	{"tmux", "tmux vim"},
	{"valgrind", "valgrind"},
}

var lessUsual = []Program{
	{"agents", "openssh-client"},
	{"apt", ""},
	{"cargo", "cargo"},
	{"chromium", "chromium"},
	{"debuggers", "gdb libboost-regex1.74.0 strace"},
	{"git", ""},
	{"jupyter", "jupyter-notebook"},
	{"maven", "maven libsurefire-java junit4 default-jdk-headless"},
	{musl, ""},
	{"screen", "screen"},
	{"watchers", "inotify-tools nodejs"},
}

// musl is the one program that runs in an image of its own, which has musl and BusyBox and no glibc.
const musl = "musl"

const shortCycles = 8

func TestPrograms(t *testing.T) {
	programs := usual
	if *long > 0 {
		programs = slices.Concat(usual, lessUsual)
	}
	cluster := clustertest.Start(t, "--try-every-capture", "--hosts", "2", "--host-memory", "8GiB", "--host-cache", "1GiB")
	cluster.Close()
	// A capture that fails for a reason without a name is tried again, which would hide it. A long torture allows none.
	retrying := t.Log
	if *long > 0 {
		retrying = t.Error
	}
	var err error
	cluster.Client, err = client.New(cluster.URL, cluster.Key, client.WithPatience(time.Minute),
		client.WithRetryHook(func(err error) { retrying("retrying:", err) }))
	check(t, err)
	installed := Install(t, cluster, programs)
	cluster.CollectMeanwhile()
	t.Run("size", func(t *testing.T) {
		t.Parallel()
		testSize(t, installed)
	})
	// Subtests run as many at once as there are cores, or as -parallel says.
	for _, p := range programs {
		t.Run(p.Script, func(t *testing.T) {
			t.Parallel()
			installed := installed
			if p.Script == musl {
				installed = importMusl(t, cluster)
			}
			undisturbed := Start(t, cluster.Client, installed, p, "touch /tmp/stop")
			began := time.Now()
			want := undisturbed.Finish()
			round := time.Since(began)
			if !strings.HasSuffix(want, "exit 0\n") {
				t.Fatalf("undisturbed, it printed:\n%s", want)
			}
			t.Logf("undisturbed, a round takes %v and prints %q", round.Round(time.Millisecond), want)
			t.Run("generations", func(t *testing.T) {
				testGenerations(Start(t, cluster.Client, installed, p, "touch /tmp/hold"), round, want)
			})
			t.Run("torture", func(t *testing.T) { testTorture(Start(t, cluster.Client, installed, p, ""), round, want) })
		})
	}
}

// testGenerations forks three generations deep: where the program says, or else in the course of one round.
func testGenerations(r *Run, round time.Duration, want string) {
	if r.AwaitMidway() {
		round = 100 * time.Millisecond
	}
	for range 3 {
		time.Sleep(rand.N(round / 4))
		check(r, r.Fork(r.Context()))
	}
	r.Expect(want)
}

func testTorture(r *Run, round time.Duration, want string) {
	cycles, gap := shortCycles, round/shortCycles
	if *long > 0 {
		cycles, gap = *long, 100*time.Millisecond
	}
	moves := []func(context.Context) error{r.Fork, r.Park, r.Pause}
	began := time.Now()
	for cycle := range cycles {
		time.Sleep(rand.N(gap))
		var err error
		if rand.N(3) == 0 { // the program then brings some of its memory back, and the capture finds the rest offloaded
			check(r, r.Offload(r.Context()))
			time.Sleep(rand.N(gap))
		}
		if rand.N(4) == 0 {
			err = r.Snapshot(r.Context())
		}
		if err == nil {
			err = moves[rand.N(len(moves))](r.Context())
		}
		if api.KindOf(err) == api.Uncapturable {
			r.Errorf("cycle %d: %v", cycle, err)
		} else if err != nil {
			r.Fatalf("cycle %d: %v", cycle, err)
		}
	}
	each := time.Since(began) / time.Duration(cycles)
	r.Logf("%d cycles of %v, in %d rounds", cycles, each.Round(time.Millisecond), r.Expect(want))
}

func importMusl(t *testing.T, cluster *clustertest.Cluster) *client.Snapshot {
	readArchive(t, musl, nil, "", func(archive io.Reader) error {
		_, err := cluster.ImportImage(t.Context(), musl, nil, archive)
		return err
	})
	box, err := cluster.Create(t.Context(), musl)
	check(t, err)
	snapshot, err := box.Snapshot(t.Context())
	check(t, err)
	check(t, box.Destroy(t.Context()))
	return snapshot
}
