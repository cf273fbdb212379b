package upgrade

import (
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
	"github.com/forkyard/forkyard/test/programs"
)

var (
	servers = []programs.Program{
		{Script: "postgres", Packages: "postgresql"},
		{Script: "redis", Packages: "redis-tools"},
		{Script: "sqlite"},
		{Script: "tmux", Packages: "tmux vim"},
		{Script: "pipelines"},
		{Script: "make"},
	}
	runtimes = []programs.Program{
		{Script: "java", Packages: "default-jdk-headless"},
		{Script: "node", Packages: "nodejs"},
		{Script: "python"},
		{Script: "psutil", Packages: "python3-psutil"},
		{Script: "samefile", Packages: "musl nodejs"},
		{Script: "rmtree"},
	}
)

func TestServersOfLevelOneOutliveAnUpgrade(t *testing.T) { testPrograms(t, levelOneBuild, servers) }

func TestRuntimesOfLevelOneOutliveAnUpgrade(t *testing.T) { testPrograms(t, levelOneBuild, runtimes) }

func TestServersOfLevelTwoOutliveAnUpgrade(t *testing.T) { testPrograms(t, levelTwoBuild, servers) }

func TestRuntimesOfLevelTwoOutliveAnUpgrade(t *testing.T) { testPrograms(t, levelTwoBuild, runtimes) }

func TestServersOfLevelThreeOutliveAnUpgrade(t *testing.T) { testPrograms(t, levelThreeBuild, servers) }

func TestRuntimesOfLevelThreeOutliveAnUpgrade(t *testing.T) {
	testPrograms(t, levelThreeBuild, runtimes)
}

func TestServersOfTheReleaseOutliveAnUpgrade(t *testing.T) { testPrograms(t, release, servers) }

func TestRuntimesOfTheReleaseOutliveAnUpgrade(t *testing.T) { testPrograms(t, release, runtimes) }

// A journey is what is left of a program from one life of the cluster to the next.
type journey struct {
	programs.Program
	// want is what an undisturbed round prints, and command the id of the command that runs the rounds.
	want, command string
	// paused is the sandbox that goes through every build. released is a snapshot that only the release has touched.
	paused, released string
}

// testPrograms stops programs midway under an earlier build, and takes them through an upgrade and a raise of the level. An upgrade
// from a release that runs beside this build is also undone in between. Wherever a copy of one is let finish, each of its rounds must print what an undisturbed one does.
func testPrograms(t *testing.T, commit string, list []programs.Program) {
	c := startAs(t, commit, "--hosts", "2")
	installed, stage := prepare(t, c, list)
	stage("released", func(j *journey, t *testing.T) { j.begin(t, c, installed) })

	restartAs(c, thisBuild)
	expectLevel(t, c, levelAfter(commit))
	stage("upgraded", func(j *journey, t *testing.T) {
		j.finishFork(t, c, c.Snapshot(j.released))
		j.travel(t, c)
	})
	expectWhole(t, c.Client)
	expectFormatsOf(t, c, levelAfter(commit))

	if commit == release || commit == levelThreeBuild {
		restartAs(c, buildOf(t, commit))
		stage("undone", func(j *journey, t *testing.T) {
			r := j.resume(t, c)
			snapshot, err := r.Box.Snapshot(t.Context())
			check(t, err)
			check(t, r.Box.Pause(t.Context()))
			j.finishFork(t, c, snapshot)
		})
		restartAs(c, thisBuild)
	}

	raise(t, c)
	awaitTopLevel(t, c)
	stage("raised", func(j *journey, t *testing.T) {
		j.finishFork(t, c, c.Snapshot(j.released))
		j.travel(t, c)
		j.resume(t, c).Expect(j.want)
	})
	expectWhole(t, c.Client)
}

// prepare installs programs. stage takes a step of each one's journey, side by side, and ends the test if any fails.
func prepare(t *testing.T, c *clustertest.Cluster, list []programs.Program) (_ *client.Snapshot, stage func(name string, step func(*journey, *testing.T))) {
	installed := programs.Install(t, c, list)
	var journeys []*journey
	for _, p := range list {
		journeys = append(journeys, &journey{Program: p})
	}
	return installed, func(name string, step func(*journey, *testing.T)) {
		passed := t.Run(name, func(t *testing.T) {
			for _, j := range journeys {
				t.Run(j.Script, func(t *testing.T) {
					t.Parallel()
					step(j, t)
				})
			}
		})
		if !passed {
			t.FailNow()
		}
	}
}

func (j *journey) begin(t *testing.T, c *clustertest.Cluster, installed *client.Snapshot) {
	began := time.Now()
	j.want = programs.Start(t, c.Client, installed, j.Program, "touch /tmp/stop").Finish()
	round := time.Since(began)
	if !strings.HasSuffix(j.want, "exit 0\n") {
		t.Fatalf("undisturbed, it printed:\n%s", j.want)
	}
	r := programs.Start(t, c.Client, installed, j.Program, "touch /tmp/hold")
	if !r.AwaitMidway() {
		time.Sleep(round / 3)
	}
	// Its processes then have stubs that have been restored once, and memory that lies over a base.
	check(t, r.Fork(t.Context()))
	snapshot, err := r.Box.Snapshot(t.Context())
	check(t, err)
	child := forkOne(t, snapshot, client.Options{})
	check(t, child.Pause(t.Context()))
	j.command, j.paused, j.released = r.Command, child.ID, snapshot.ID
}

func (j *journey) in(t *testing.T, c *clustertest.Cluster, box *client.Sandbox) *programs.Run {
	return &programs.Run{T: t, Program: j.Program, Mover: clustertest.Mover{Client: c.Client, Box: box}, Command: j.command}
}

func (j *journey) resume(t *testing.T, c *clustertest.Cluster) *programs.Run {
	box := c.Sandbox(j.paused)
	check(t, box.Resume(t.Context(), client.Options{Queue: patience}))
	return j.in(t, c, box)
}

// travel resumes the paused sandbox, captures and restores it in every way, and leaves it paused.
func (j *journey) travel(t *testing.T, c *clustertest.Cluster) {
	r := j.resume(t, c)
	check(t, r.Offload(t.Context()))
	check(t, r.Fork(t.Context()))
	check(t, r.Park(t.Context()))
	check(t, r.Box.Pause(t.Context()))
	j.paused = r.Box.ID
}

func (j *journey) finishFork(t *testing.T, c *clustertest.Cluster, snapshot *client.Snapshot) {
	r := j.in(t, c, forkOne(t, snapshot, client.Options{}))
	r.Expect(j.want)
	check(t, r.Box.Destroy(t.Context()))
}

func TestProgramsOf20b9ba7AreConverted(t *testing.T) {
	c := startAs(t, "20b9ba74", "--hosts", "2")
	installed, stage := prepare(t, c, []programs.Program{
		{Script: "go"},
		{Script: "redis", Packages: "redis-tools"},
		{Script: "samefile", Packages: "musl nodejs"},
		{Script: "sqlite"},
		{Script: "tmux", Packages: "tmux vim"},
	})
	stage("saved", func(j *journey, t *testing.T) { j.begin(t, c, installed) })
	restartAs(c, thisBuild)
	stage("converted", func(j *journey, t *testing.T) {
		j.finishFork(t, c, c.Snapshot(j.released))
		j.travel(t, c)
		j.resume(t, c).Expect(j.want)
	})
	expectWhole(t, c.Client)
}
