package process

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/process/stubs"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A signal handler can fail a call that we answer, until we have heard of it. Stubs make the call again. Some code
// gets none as its program starts: a library that is loaded later. If its process has a handler, it gets those
// stubs at its first such call, and need not wait for a capture.

const (
	// stubbingPatience bounds how long that call is held up. After a failure the process is as it was.
	stubbingPatience = 5 * time.Second
	// maxStubbedCode spares large static programs a search. The calls of others are in their C library.
	maxStubbedCode = 8 << 20
	maxCallers     = 4096
)

// A caller is a thread, and the place from which it has made a call.
type caller struct {
	tid uint32
	ip  uint64
}

// mayNeedStubs is true once for each caller whose process handles a signal.
func (s *Sandbox) mayNeedStubs(n *notice) bool {
	s.mu.Lock()
	known := s.callers[caller{n.tid, n.ip}]
	s.mu.Unlock()
	if known || !stubs.Translates(int(n.nr)) {
		return false
	}
	if status, _ := tracee.ReadFields(int(n.tid), "status"); status.Uint("SigCgt", 16) == 0 { // empty if it was killed
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.callers == nil || len(s.callers) >= maxCallers {
		s.callers = map[caller]bool{}
	}
	s.callers[caller{n.tid, n.ip}] = true
	return true
}

// giveStubs reports whether it has had the thread make its call again. Otherwise the notice has yet to be answered.
func (s *Sandbox) giveStubs(n *notice) (restarted bool) {
	ctx, cancel := context.WithTimeout(n.ctx, stubbingPatience)
	defer cancel()
	defer context.AfterFunc(ctx, s.gate.wake)()
	tid := int(n.tid)
	status, _ := tracee.ReadFields(tid, "status") // empty if it was killed
	// The child of a vfork shares its code with threads that we do not stop, and the gate's holder may be waiting for it.
	if status.Uint("TracerPid", 10) != 0 || compareKernel(tid, int(status.Uint("PPid", 10)), sameMemory) == 0 {
		return false
	}
	var code []stubs.Code
	searcher := s.newSearcher(ctx)
	if s.stubbing.take(n, func() { code = searcher.answeredAt(tid, n.ip) }); code == nil {
		return false
	}
	disk, err := s.mountedDisk()
	if err != nil {
		return false
	}
	done, ok := s.enterUnstalled(ctx, tid, func() {
		n.restart()
		restarted = true
		go s.forgetCaller(n)
	})
	if !ok {
		return restarted
	}
	defer done()
	st := newStopper(s)
	st.toMove = true
	defer st.resume()
	err = st.tracer.Do(func() error {
		t, err := st.interruptOnceFree(ctx, tid, tid)
		if err != nil {
			return err
		}
		n.restart()
		restarted = true
		if err := st.await(ctx, []*thread{t}); err != nil {
			return err
		}
		pid := int(status.Uint("Tgid", 10))
		threads, err := st.stopProcess(ctx, pid)
		for round := 0; errors.Is(err, errUnsettled) && !hasExited(tid) && tracee.Backoff(ctx, round) == nil; round++ {
			threads, err = st.stopProcess(ctx, pid)
		}
		if err != nil || threads == nil {
			return err
		}
		resumeTransfers(threads)
		p := &frozenProcess{pid: threads[0].TID, threads: threads}
		_, _, err = stubs.Redirect(&patient{frozenProcess: p, budget: searcher.budget}, code, disk)
		return err
	})
	if err != nil {
		slog.Debug("cannot give stubs to a process", "thread", tid, "error", err)
	}
	return restarted
}

func (s *Sandbox) forgetCaller(n *notice) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.callers, caller{n.tid, n.ip})
}

// answeredAt returns the file's code at an address, with only the sites of calls that we answer. It returns nothing for
// a stub, for generated code, or if the search fails.
func (s *searcher) answeredAt(tid int, ip uint64) []stubs.Code {
	maps, err := tracee.Open(tid, "maps", unix.O_RDONLY)
	if err != nil {
		return nil
	}
	defer unix.Close(maps)
	m, err := queryCode(maps, ip)
	s.sandbox.mu.Lock()
	_, isMemory := s.sandbox.bases[fileID{m.Dev, m.Inode}]
	s.sandbox.mu.Unlock()
	if err != nil || m.Start > ip || m.Size() > maxStubbedCode || isMemory {
		return nil
	}
	found, err := s.findingsOf(tracee.Path(tid, m.MapFile()))
	if err != nil {
		return nil
	}
	if found = found.OnlyAnswered(); found.Sites == nil {
		return nil
	}
	return []stubs.Code{{Start: m.Start, End: m.End, Offset: m.Offset, Shared: m.Shared, Findings: found}}
}
