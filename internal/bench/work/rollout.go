package work

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Rollout makes one sandbox's calls, in order, and follows its state. Every call
// that it returns must be run before the next. It is not safe for concurrent use.
type Rollout struct {
	model
	salt salt
	rng  *rand.Rand

	think   LogNormal
	planned []turn // those still to come
	budget  int    // pages still to dirty
	dirtied int
	writer  bool
	taken   int
	// branchAt is the number of turns after which it forks, or -1.
	branchAt int
}

type turn struct {
	think time.Duration
	kind  Kind
}

// Rollout returns a fresh fork of the task with no turns planned. Each purpose and number gives different calls.
func (t *Task) Rollout(purpose string, n int) *Rollout {
	s := t.heap.of(purpose, n)
	return &Rollout{
		model: model{task: t, heap: map[int]pageID{}, data: map[int]pageID{}, lines: map[int]map[int]string{}},
		salt:  s, rng: s.rng(), think: t.job.Think, branchAt: -1,
	}
}

func (r *Rollout) drawTurn() turn {
	calls := r.task.job.Calls
	return turn{seconds(r.think.draw(r.rng)), calls[r.rng.IntN(len(calls))]}
}

func (r *Rollout) plan(turns int) {
	for range turns {
		r.planned = append(r.planned, r.drawTurn())
	}
}

// Think returns how long the model thinks before the next turn.
func (r *Rollout) Think() time.Duration {
	if len(r.planned) == 0 {
		r.plan(1)
	}
	return r.planned[0].think
}

// Turn returns the next tool call.
func (r *Rollout) Turn() Call {
	r.Think()
	kind := r.planned[0].kind
	r.planned = r.planned[1:]
	if kind == Look {
		kind = []Kind{Read, Grep}[r.rng.IntN(2)]
	}
	var s script
	switch kind {
	case Read:
		r.read(&s, r.rng.IntN(len(r.task.sizes)))
	case Grep:
		r.grep(&s, string(line(phrases, r.rng.IntN(256))[8:24]))
	case Edit:
		r.editAny(&s)
	case Git:
		r.git(&s)
	case Tests:
		r.tests(&s)
	}
	// The pages are shared among the asks. A rollout that drew none dirties them in its last turn.
	if kind == Ask || len(r.planned) == 0 && r.budget > 0 {
		asks := 1
		for _, later := range r.planned {
			if later.kind == Ask {
				asks++
			}
		}
		pages := r.budget / asks
		r.budget -= pages
		r.dirtyNext(&s, pages)
	}
	if r.writer && (r.taken == 0 || kind == Edit) {
		r.writeData(&s, r.rng.IntN(r.task.job.Data/PageSize), pageID{r.salt.of("data", 0), r.taken})
	}
	r.taken++
	return s.call(kind)
}

func (r *Rollout) editAny(s *script) {
	n := 2 * r.rng.IntN(len(r.task.sizes)/2)
	r.edit(s, n, r.rng.IntN(r.task.sizes[n]/lineSize), r.rng.Uint64())
}

func (r *Rollout) dirtyNext(s *script, count int) {
	pages := r.anyPages()
	// One of those summed is a page that the rollout has written.
	pages[0] = r.salt.scatter(r.rng.IntN(r.dirtied+count+1), r.heapPages())
	r.dirty(s, r.salt, r.dirtied, count, pages)
	r.dirtied += count
}

func (r *Rollout) anyPages() []int {
	pages := make([]int, 4)
	for i := range pages {
		pages[i] = r.rng.IntN(r.heapPages())
	}
	return pages
}

// Answer asks for the checksum of four random heap pages, and reads one random file. It changes nothing.
func (r *Rollout) Answer() Call {
	var s script
	r.answer(&s, r.anyPages(), r.rng.IntN(len(r.task.sizes)))
	return s.call(Answer)
}

// Dirty rewrites that many scattered heap pages, and edits a file too if asked.
func (r *Rollout) Dirty(pages int, edit bool) Call {
	var s script
	r.dirtyNext(&s, pages)
	if edit {
		r.editAny(&s)
	}
	return s.call(Ask)
}

// Grade runs the tests, if the profile has them, and takes the digests. It changes nothing.
func (r *Rollout) Grade() Call {
	var s script
	if r.task.job.GradeTests {
		r.tests(&s)
	}
	r.digests(&s)
	return s.call(Grade)
}

// Fork returns the nth child of a snapshot taken now, with as many turns left, of its own choosing.
func (r *Rollout) Fork(n int) *Rollout {
	child := *r
	child.model, child.salt = r.clone(), r.salt.of("fork", n)
	child.rng, child.planned, child.dirtied, child.branchAt = child.salt.rng(), nil, 0, -1
	child.plan(len(r.planned))
	return &child
}

// Branches returns the two children if the rollout forks at this point, and otherwise nil.
func (r *Rollout) Branches() []*Rollout {
	if r.taken != r.branchAt {
		return nil
	}
	return []*Rollout{r.Fork(0), r.Fork(1)}
}

// Step is a think and a call.
type Step struct {
	Think time.Duration
	Call  Call
	// Answer shows that the sandbox is back if it was preempted before the call
	// had returned. Its Or is for a call that was already under way.
	Answer Call
	// Branches, if any, are forked before the think.
	Branches []*Plan
}

// Plan is a whole rollout, worked out beforehand so that the driver is idle while it is timed.
type Plan struct {
	// First is the first answer, and Last is one for after the grading.
	First, Last Call
	// Steps are the turns, and last the grading.
	Steps []Step
}

// Plan uses up the rollout.
func (r *Rollout) Plan() *Plan {
	p := &Plan{First: r.Answer()}
	for len(r.planned) > 0 {
		step := Step{Think: r.Think()}
		for _, child := range r.Branches() {
			step.Branches = append(step.Branches, child.Plan())
		}
		// The heap and the file each change at once, and a turn may change both.
		// So the file is one that it leaves alone.
		pages, files := r.anyPages(), []int{r.rng.IntN(len(r.task.sizes))}
		files = append(files, files[0]^1)
		before := make([]script, len(files))
		for i, n := range files {
			r.answer(&before[i], pages, n)
		}
		old := r.file(files[0])
		step.Call = r.Turn()
		i := 0
		if !slices.Equal(old, r.file(files[0])) {
			i = 1
		}
		var after script
		r.answer(&after, pages, files[i])
		step.Answer = before[i].call(Answer)
		step.Answer.Or = summary(after.out)
		p.Steps = append(p.Steps, step)
	}
	p.Steps = append(p.Steps, Step{Call: r.Grade(), Answer: r.Answer()})
	p.Last = r.Answer()
	return p
}

// enlist makes r the nth rollout of a series, with its share of the dirtying, writing and branching.
func (r *Rollout) enlist(n int) {
	job := r.task.job
	r.budget = int(math.Ceil(job.Dirty.draw(r.rng) / PageSize))
	// Exactly one in each run of rollouts is chosen, so that small jobs have their share too.
	chosen := func(what string, every int) bool { return int(salt(job.Seed).of(what, n/every)%salt(every)) == n%every }
	r.writer = chosen("writer", writerEvery)
	if chosen("branch", branchEvery) {
		r.branchAt = len(r.planned) / 2
	}
}
