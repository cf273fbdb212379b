package process

import (
	"bytes"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/process/stubs"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A program gets its stubs as it starts, with no stop. The filter reports arch_prctl(ARCH_SET_FS), which
// a program makes once its libraries are mapped, and before it has a second thread or a handler that could fail the call.
//
// That takes two notices. At the first we plan the stubs, and put a detour after the call, which maps their pages and makes
// the call again. At the second we take the detour out and write the plan. A capture that comes between the two undoes
// the first. If anything fails, the program runs as it is until a capture. journal/stubs-at-exec.md has the alternatives.

// A detour is what lies between the two notices.
type detour struct {
	call           call
	code, original []byte
	plan           []stubs.Write
	giveBack       []func() // the plan's buffers
	weight         int
}

// detours are a sandbox's, by thread. The lock is a leaf.
type detours struct {
	mu       sync.Mutex
	byThread map[int]*detour
	weight   int
}

// maxDetourWeight is enough for some hundreds of programs that start at the same moment.
const maxDetourWeight = 16 << 20

// add reports whether there was room. Programs that were killed on their way make it.
func (all *detours) add(tid int, d *detour) bool {
	all.mu.Lock()
	var tids []int
	if all.weight+d.weight > maxDetourWeight {
		tids = slices.Collect(maps.Keys(all.byThread))
	}
	all.mu.Unlock()
	for _, other := range tids {
		if hasExited(other) {
			all.take(other)
		}
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.weight+d.weight > maxDetourWeight {
		return false
	}
	if all.byThread == nil {
		all.byThread = map[int]*detour{}
	}
	all.byThread[tid], all.weight = d, all.weight+d.weight
	return true
}

func (all *detours) get(tid int) *detour {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.byThread[tid]
}

func (all *detours) take(tid int) *detour {
	all.mu.Lock()
	defer all.mu.Unlock()
	d := all.byThread[tid]
	if d != nil {
		delete(all.byThread, tid)
		all.weight -= d.weight
	}
	return d
}

// isIn reports whether the detour is there. Otherwise its thread is dead, and another has its id.
func (d *detour) isIn(read func(uint64, []byte) error) bool {
	present := make([]byte, len(d.code))
	return read(d.call.ip, present) == nil && bytes.Equal(present, d.code)
}

// undoDetour has a program that is between its two notices begin with the first again.
func (p *patient) undoDetour(all *detours) {
	const syscallLength = 2
	t := p.threads[0]
	d := all.take(t.TID)
	if d == nil || !d.isIn(p.ReadMemory) || p.WriteMemory(d.call.ip, d.original) != nil {
		return
	}
	r, a := &t.Regs, d.call.args
	r.Rdi, r.Rsi, r.Rdx, r.R10, r.R8, r.R9 = a[0], a[1], a[2], a[3], a[4], a[5]
	r.Rip, r.Rax, r.Orig_rax = d.call.ip-syscallLength, uint64(d.call.nr), ^uint64(0)
	t.sleep = sleep{}
}

// answerStart answers either notice, and reports that it has, unless the searcher would have to search. It may wait for a page of code.
func (s *Sandbox) answerStart(n *notice, searcher *searcher) bool {
	tid := int(n.tid)
	mem, err := tracee.Open(tid, "mem", unix.O_RDWR)
	if err != nil {
		n.proceed() // it has been killed
		return true
	}
	defer unix.Close(mem)
	b := memoryFile(mem)
	if err = n.check(); err != nil {
		return true
	}
	if d := s.detours.get(tid); d != nil && d.isIn(b.read) {
		s.finishStart(n, d, b)
		return true
	}
	s.detours.take(tid)
	d, err := s.planStart(n, searcher)
	if errors.Is(err, errNotSearched) {
		return false
	}
	if d != nil {
		err = errors.New("no detour could be made")
		if b.read(n.ip, d.original) == nil && s.detours.add(tid, d) {
			if err = s.writeCode(n, b, stubs.Write{Address: n.ip, Data: d.code}); err == nil || d.isIn(b.read) {
				n.succeed(0) // the call is made at the second notice, so a capture can tell that the program has not begun
				return true
			}
		}
	}
	n.begin(err)
	return true
}

// finishStart answers the second notice.
func (s *Sandbox) finishStart(n *notice, d *detour, mem memoryFile) {
	err := s.writeCode(n, mem, append([]stubs.Write{{Address: d.call.ip, Data: d.original}}, d.plan...)...)
	if err != nil && d.isIn(mem.read) {
		n.succeed(0) // which leads to this notice again
		return
	}
	s.detours.take(int(n.tid))
	n.begin(err)
	for _, giveBack := range d.giveBack {
		giveBack()
	}
}

// begin lets a program start. err says why it has no stubs.
func (n *notice) begin(err error) {
	if err != nil && n.check() == nil {
		slog.Debug("a program starts without stubs", "thread", n.tid, "error", err)
	}
	n.proceed()
}

// answerStartAtOnce is answerStart for a receiver.
func (s *Sandbox) answerStartAtOnce(n *notice) (answered bool) {
	searcher := s.newSearcher(n.ctx)
	searcher.onlyRecalls = true
	s.contain(func() { answered = s.answerStart(n, searcher) })
	return answered
}

// answerStartInTurn gives way to a stop while it searches, as that lasts as long as an outage of the store.
func (s *Sandbox) answerStartInTurn(n *notice) {
	const interval = 20 * time.Millisecond
	var answered bool
	if !s.takeStart(n, func() { answered = s.answerStartAtOnce(n) }) || answered {
		return
	}
	// The search goes on after a stop, or frequent ones would keep it from ever ending.
	searcher := s.newSearcher(s.life)
	searched := make(chan struct{})
	go s.contain(func() {
		defer close(searched)
		var err error // answerStart meets any other again
		search := func() { _, err = searcher.codeOf(tracee.Path(int(n.tid), "")) }
		for s.stubbing.take(n, search) && errors.Is(err, errUnread) && n.check() == nil {
			time.Sleep(10 * interval)
			searcher.budget = stubs.NewBudget()
		}
	})
	for ticks := time.Tick(interval); !s.gate.giveWayFor(int(n.tid), n.restart); {
		select {
		case <-searched:
			s.takeStart(n, func() { s.answerStart(n, searcher) })
			return
		case <-n.ctx.Done():
			return
		case <-ticks:
		}
	}
}

// A memoryFile is an open /proc/PID/mem, which stays with one address space.
type memoryFile int

func (f memoryFile) read(address uint64, data []byte) error {
	n, err := unix.Pread(int(f), data, int64(address))
	return wholly(n == len(data), err)
}

func (f memoryFile) write(address uint64, data []byte) error {
	n, err := unix.Pwrite(int(f), data, int64(address))
	return wholly(n == len(data), err)
}

func wholly(whole bool, err error) error {
	if err == nil && !whole {
		return unix.EIO
	}
	return err
}
