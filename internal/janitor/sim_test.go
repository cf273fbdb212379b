package janitor

// A simulation runs the real ledger and janitor, with hosts and gateways that
// use them as the real ones do (sim_actors_test.go), on a fake clock. Every call
// to etcd or the store waits until a seeded scheduler applies, loses or delays
// it. The promises are checked after each write (sim_checks_test.go).

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/internal/bubble"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/blob"
)

var (
	firstSeed  = flag.Uint64("first-seed", 1, "the first seed to simulate")
	seeds      = flag.Uint64("seeds", 3, "how many seeds to simulate")
	crashEvery = flag.Int("crash-every", 50, "run one in this many of the planned crashes")
)

const simSteps = 1200

var errFault = errors.New("injected fault")

// A process is one life of an actor.
type process struct {
	*world
	name   string
	ctx    context.Context
	kill   context.CancelFunc
	rand   *rand.Rand
	ledger *ledger.Ledger
	store  blob.Store
	// lease is zero unless it is a host with a long one.
	lease time.Duration

	// These are guarded by world.mu.
	op     string    // what its main loop is doing
	calls  int       // how many calls that has made
	cutOff time.Time // until then its calls go nowhere
	noEtcd time.Time // and until then those to etcd
}

// A call is a request on its way.
type call struct {
	from   *process
	what   string
	writes bool
	task   bool // a renewal, which is no part of from.op
	apply  func()
	reply  chan error
	// An orphan's caller has given up. It may still be applied, once it is due.
	orphan bool
	due    time.Time
}

// A crash kills the first process to make the nth call of an op.
type crash struct {
	op   string
	n    int
	when int // one of the following
}

const (
	beforeItArrives = iota
	afterItIsApplied
	whileItIsDelayed
)

type world struct {
	t      *testing.T
	rand   *rand.Rand
	etcd   *kvtest.Memory
	bucket *bucket
	// truth is a ledger that bypasses the scheduler.
	truth *ledger.Ledger
	// faults is the chance that a call goes wrong.
	faults float64
	crash  *crash

	mu      sync.Mutex
	pending []*call
	testimony
	// longest has, for each op, the most calls that it made and succeeded.
	longest map[string]int
	counts  map[string]int
	trace   uint64
}

type taskKey struct{}

func (p *process) call(ctx context.Context, what string, writes bool, apply func()) error {
	if err := cmp.Or(p.ctx.Err(), ctx.Err()); err != nil {
		return err
	}
	c := &call{from: p, what: what, writes: writes, task: ctx.Value(taskKey{}) != nil, apply: apply, reply: make(chan error, 1)}
	p.mu.Lock()
	p.pending = append(p.pending, c)
	p.mu.Unlock()
	select {
	case err := <-c.reply:
		if frozen, ok := errors.AsType[frozenFor](err); ok {
			time.Sleep(time.Duration(frozen))
			return nil
		}
		return err
	case <-ctx.Done():
	case <-p.ctx.Done():
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	c.orphan = true
	return cmp.Or(p.ctx.Err(), ctx.Err())
}

// frozenFor is a good reply that its caller acts on only much later.
type frozenFor time.Duration

func (frozenFor) Error() string { return "frozen" }

// through makes a call that has a result.
func through[T any](ctx context.Context, p *process, what string, writes bool, do func() (T, error)) (T, error) {
	var result, zero T
	var failure error
	if err := p.call(ctx, what, writes, func() { result, failure = do() }); err != nil {
		return zero, err
	}
	return result, failure
}

type simEtcd struct {
	kv.Store
	p *process
}

func (s simEtcd) Txn(ctx context.Context, txn kv.Txn) (kv.Result, error) {
	what, writes := "", false
	for _, c := range txn.If {
		what += c.Key
	}
	for _, op := range txn.Then {
		what, writes = what+op.Key, writes || op.Kind != kv.KindGet
	}
	return through(ctx, s.p, what, writes, func() (kv.Result, error) { return s.Store.Txn(ctx, txn) })
}

type simBucket struct{ p *process }

func (s simBucket) write(ctx context.Context, what string, do func() error) error {
	_, err := through(ctx, s.p, what, true, func() (any, error) { return nil, do() })
	return err
}

func (s simBucket) Put(ctx context.Context, name string, data []byte) error {
	return s.write(ctx, "put "+name, func() error { return s.p.bucket.Put(ctx, name, data) })
}

func (s simBucket) Delete(ctx context.Context, name string) error {
	return s.write(ctx, "delete "+name, func() error { return s.p.bucket.Delete(ctx, name) })
}

func (s simBucket) Get(ctx context.Context, name string, off, n int64) ([]byte, error) {
	return s.p.bucket.Get(ctx, name, off, n) // changes nothing, and races with deletions all the same
}

func (s simBucket) List(ctx context.Context, prefix string, fn func(blob.Info) error) error {
	infos, err := through(ctx, s.p, "list "+prefix, false, func() (infos []blob.Info, _ error) {
		err := s.p.bucket.List(ctx, prefix, func(info blob.Info) error { infos = append(infos, info); return nil })
		return infos, err
	})
	for i := 0; i < len(infos) && err == nil; i++ {
		err = fn(infos[i])
	}
	return err
}

// supervise runs life after life of an actor until ctx ends.
func (w *world) supervise(ctx context.Context, name string, r *rand.Rand, life func(*process)) {
	for ctx.Err() == nil {
		time.Sleep(time.Duration(1 + r.Int64N(int64(time.Second))))
		p := &process{world: w, name: name, rand: r}
		p.ctx, p.kill = context.WithCancel(ctx)
		p.store = simBucket{p}
		var err error
		if p.ledger, err = ledger.OpenStore(p.ctx, simEtcd{w.etcd, p}); err == nil {
			life(p)
			p.ledger.Close()
		}
		p.kill()
	}
}

// do runs one op of the main loop, after a pause.
func (p *process) do(op string, run func(context.Context) error) {
	time.Sleep(time.Duration(1 + p.rand.Int64N(int64(200*time.Millisecond))))
	p.mu.Lock()
	p.op, p.calls = op, 0
	p.mu.Unlock()
	// Some callers give up early.
	patience := []time.Duration{700 * time.Millisecond, time.Minute, time.Minute}[p.rand.IntN(3)]
	ctx, cancel := context.WithTimeout(p.ctx, patience)
	defer cancel()
	err := run(ctx)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.op = ""; err == nil {
		p.longest[op] = max(p.longest[op], p.calls)
		p.counts[op]++
	} else if errors.Is(err, ledger.ErrInvalid) || errors.Is(err, ledger.ErrDamaged) || errors.Is(err, errRestored) {
		p.t.Errorf("%s: %s: %v", p.name, op, err)
	}
}

// step lets time pass, and then deals with one call.
func (w *world) step() {
	time.Sleep(time.Duration(1 + w.rand.Int64N(int64(30*time.Millisecond))))
	synctest.Wait()
	w.mu.Lock()
	now := time.Now()
	w.pending = slices.DeleteFunc(w.pending, func(c *call) bool { return c.orphan && !c.writes })
	slices.SortStableFunc(w.pending, func(a, b *call) int {
		return cmp.Or(cmp.Compare(a.from.name, b.from.name), cmp.Compare(a.what, b.what))
	})
	ready := slices.DeleteFunc(slices.Clone(w.pending), func(c *call) bool {
		return c.due.After(now) || c.from.cutOff.After(now) || c.from.noEtcd.After(now) && strings.HasPrefix(c.what, "fy/")
	})
	if len(ready) == 0 {
		w.mu.Unlock()
		return
	}
	c := ready[w.rand.IntN(len(ready))]
	applied, reply, dies := w.decide(c, now)
	if !c.due.After(now) {
		w.pending = slices.DeleteFunc(w.pending, func(other *call) bool { return other == c })
	}
	sum := fnv.New64a()
	fmt.Fprint(sum, w.trace, c.from.name, c.what, applied, reply)
	w.trace = sum.Sum64()
	w.counts["calls"]++
	w.mu.Unlock()

	if applied {
		if c.apply(); c.writes && !c.task {
			w.checkRecords()
		}
	}
	if dies {
		c.from.kill()
	} else if !c.orphan && (applied || reply != nil) {
		c.orphan = true
		c.reply <- reply
	}
	synctest.Wait()
	w.checkCopies()
}

// decide says what becomes of c. To keep it on its way, it sets c.due.
func (w *world) decide(c *call, now time.Time) (applied bool, reply error, dies bool) {
	p := c.from
	long := func() time.Duration { return time.Duration(1 + w.rand.Int64N(int64(10*time.Second))) }
	if c.orphan {
		w.counts["late arrivals"]++
		return true, nil, false
	}
	if !c.task {
		p.calls++
	}
	when := -1
	if k := w.crash; k != nil && !c.task && p.op == k.op && p.calls == k.n {
		when, w.crash = k.when, nil
	} else if w.rand.Float64() < w.faults {
		w.counts["faults"]++
		switch n := w.rand.IntN(20); {
		case n < 3:
			return false, errFault, false
		case n < 8:
			return true, errFault, false
		case n < 12:
			c.due = now.Add(long() / 3)
			return false, errFault, false
		case n < 15:
			c.due = now.Add(long() / 3)
			return false, nil, false
		case n < 17:
			return true, frozenFor(long()), false
		case n < 18:
			p.cutOff = now.Add(long() + simTerm)
			return true, errFault, false
		}
		when = w.rand.IntN(3)
	}
	// Most races need one actor to dawdle between two calls while others do much.
	if when < 0 && !c.task && w.rand.Float64() < 3*w.faults {
		return true, frozenFor(long() / 3), false
	}
	if when < 0 {
		return true, nil, false
	}
	if w.counts["crashes"]++; when == whileItIsDelayed {
		c.due = now.Add(long())
	}
	return when == afterItIsApplied, nil, true
}

// simulate runs one world from start to finish.
func simulate(t *testing.T, seed uint64, faults float64, crash *crash, lives ...func(*process)) *world {
	if lives == nil {
		lives = []func(*process){runHost, runHost, runHost, runGateway, runGateway, runJanitor, runJanitor, runFailover, runFailover}
	}
	w := &world{
		rand: rand.New(rand.NewPCG(seed, 0)), etcd: kvtest.New(), bucket: newBucket(), faults: faults, crash: crash,
		testimony: newTestimony(), longest: map[string]int{}, counts: map[string]int{},
	}
	cryptotest.SetGlobalRandom(t, seed)
	bubble.Test(t, func(t *testing.T) {
		w.t, w.truth = t, must(ledger.OpenStore(t.Context(), w.etcd))
		defer w.truth.Close()
		w.importImage()
		ctx, stop := context.WithCancel(t.Context())
		var actors sync.WaitGroup
		for i, life := range lives {
			actors.Go(func() { w.supervise(ctx, fmt.Sprint("actor", i), rand.New(rand.NewPCG(seed, uint64(i+1))), life) })
		}
		for step := 0; step < simSteps && !t.Failed(); step++ {
			if step == simSteps/5 {
				w.killAHost()
			}
			if step == simSteps/4 && faults > 0 {
				w.cutAHostFromEtcd()
			}
			w.step()
		}
		stop()
		actors.Wait()
		time.Sleep(time.Minute)
		// What is still on its way arrives at last.
		for _, c := range w.pending {
			if c.writes && !t.Failed() {
				c.apply()
				w.checkRecords()
			}
		}
		if !t.Failed() {
			w.checkTheEnd()
		}
	})
	return w
}

func TestInterleavings(t *testing.T) {
	total := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seeds && !t.Failed(); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			for what, n := range simulate(t, seed, []float64{0.005, 0.02, 0.05}[seed%3], nil).counts {
				total[what] += n
			}
		})
	}
	t.Log("totals:", total)
}

func TestSimulationRepeats(t *testing.T) {
	if a, b := simulate(t, 1, 0.02, nil), simulate(t, 1, 0.02, nil); a.trace != b.trace {
		t.Fatalf("one seed gave two runs: %v and %v", a.counts, b.counts)
	}
}

// TestCrashAtEveryStep finds the longest successful run of each op in a few
// worlds without faults, and then crashes it at each of its calls in each way.
func TestCrashAtEveryStep(t *testing.T) {
	ops := []string{"snapshot", "pause", "rollback", "resume", "takeover", "fork", "large fork", "destroy", "failover", "collect", "compact"}
	longest, seedOf := map[string]int{}, map[string]uint64{}
	for seed := uint64(1); seed <= 4; seed++ {
		for op, n := range simulate(t, seed, 0, nil).longest {
			if n > longest[op] {
				longest[op], seedOf[op] = n, seed
			}
		}
	}
	planned := 0
	for _, op := range ops {
		if longest[op] == 0 {
			t.Fatalf("no %s succeeded", op)
		}
		for i := range 3 * longest[op] {
			if planned++; planned%*crashEvery != 0 {
				continue
			}
			k := crash{op, 1 + i/3, i % 3}
			t.Run(fmt.Sprint(k), func(t *testing.T) {
				if simulate(t, seedOf[op], 0, &k).crash != nil {
					t.Error("the crash never happened")
				}
			})
		}
	}
	t.Logf("%d crashes planned; calls in each op: %v", planned, longest)
}
