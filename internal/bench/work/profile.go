// Package work is the main job with no cluster in it: from a seed it makes the
// tasks, the shell commands of each rollout, and the output that each must give.
//
// Expected output comes from a model in Go, never from running the command. So
// anything that can run bash can run the job: a sandbox, a chroot, a fault test.
// The commands and sizes are frozen; a change voids every earlier measurement.
package work

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	// Width is the number of rollouts in a group.
	Width = 16
	// PageSize is the unit in which heaps and data files are generated and dirtied.
	PageSize = 4096

	kib = 1 << 10
	mib = 1 << 20

	packageSets = 20
	// One group in zipfEvery is an extra one, which makes 10% more.
	zipfEvery = 11
	// One rollout in branchEvery forks two ways halfway.
	branchEvery = 20
	// One rollout in writerEvery writes the data file in place.
	writerEvery = 4
)

// LogNormal is a size with sigma 1. With no cap it is simply its median.
type LogNormal struct{ Median, Cap float64 }

func (l LogNormal) draw(rng *rand.Rand) float64 {
	if l.Cap == 0 {
		return l.Median
	}
	return min(l.Median*math.Exp(rng.NormFloat64()), l.Cap)
}

// Files is the size of a set of files.
type Files struct{ Count, Bytes int }

// Profile fixes the size of tasks and the behaviour of rollouts.
type Profile struct {
	Name           string
	Tasks          int
	Repo, Packages Files
	Heap           int // bytes; a power of two
	Data           int
	Dirty          LogNormal // bytes of heap, over a whole rollout
	Turns          LogNormal
	Think          LogNormal // seconds
	Calls          []Kind    // drawn evenly
	GradeTests     bool
}

// 35% read or grep, 25% edit, 25% ask, 10% git, 5% tests.
var fullMix = []Kind{Look, Look, Look, Look, Look, Look, Look, Edit, Edit, Edit, Edit, Edit, Ask, Ask, Ask, Ask, Ask, Git, Git, Tests}

// The profiles. Breadth's tasks are those of one step, and its turns are those
// of the groups forked during the hold.
var (
	Smoke = Profile{
		Name: "smoke", Tasks: 4, Repo: Files{200, mib}, Packages: Files{200, 5 * mib}, Heap: 32 * mib, Data: 4 * mib,
		Dirty: LogNormal{mib, 8 * mib}, Turns: LogNormal{Median: 4}, Think: LogNormal{0.2, 1}, Calls: fullMix, GradeTests: true,
	}
	Weight = Profile{
		Name: "weight", Tasks: 47, Repo: Files{2000, 20 * mib}, Packages: Files{3000, 100 * mib}, Heap: 128 * mib, Data: 32 * mib,
		Dirty: LogNormal{16 * mib, 128 * mib}, Turns: LogNormal{10, 30}, Think: LogNormal{3, 20}, Calls: fullMix, GradeTests: true,
	}
	Breadth = Profile{
		Name: "breadth", Tasks: 2000, Repo: Files{100, 512 * kib}, Packages: Files{100, 4 * mib}, Heap: mib, Data: 256 * kib,
		Dirty: LogNormal{Median: 128 * kib}, Turns: LogNormal{Median: 2}, Think: LogNormal{Median: 1}, Calls: []Kind{Read, Edit, Ask},
	}
	// LongThink is the think time of breadth's rollouts that last until the run ends.
	LongThink = LogNormal{60, 300}
)

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// zipf draws from 0 to n-1, with exponent 1.
func zipf(rng *rand.Rand, n int) int {
	for {
		// A log-uniform draw has nearly the right weights, and rejection makes them exact.
		k := math.Floor(math.Pow(float64(n+1), rng.Float64()))
		if k <= float64(n) && rng.Float64()*k*math.Log1p(1/k) <= math.Ln2 {
			return int(k) - 1
		}
	}
}
