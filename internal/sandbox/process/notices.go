package process

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// ServeNotices answers a seccomp listener until its filter has no users, and then closes it.
//
// These calls could tell paged memory from the anonymous memory that it stands for, and the filter must report them:
//   - madvise with MADV_FREE, which fails on a mapping of a base, and elsewhere leaves pages that a capture takes for live ones.
//     We have the thread discard the pages at once.
//   - madvise with MADV_WIPEONFORK, which would fail or leave a child its parent's pages. We first make the memory plain.
//   - mremap. The pager can follow it only while no other thread runs, so we stop the others and make the call.
//   - ptrace, when it starts to trace. A debugger cannot wait for the pager, so we first bring every page in.
//   - lseek, pread and their like at a high offset, which may be in /proc/PID/mem. We do the same.
//
// arch_prctl(ARCH_SET_FS) tells it that a program is starting, and is to have its stubs (starting.go).
// It notes the options that a debugger sets, for captures. It also answers the calls that report the size of the machine; see Machine.
// Large reads and writes wait for room (large_calls.go). Some denied calls are reported only to be explained, and always fail (denials.go).
//
// All sandboxes share the listener, so a receiver does no work whose size one of them chooses.
//
// The filter must have SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV, so that a caller stays put meanwhile.
// But for those, this is no security check. A program that outruns it can see only its own old memory.
func ServeNotices(listener int) {
	const receivers = 6
	_ = unix.IoctlSetInt(listener, unix.SECCOMP_IOCTL_NOTIF_SET_FLAGS, unix.SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP)
	var serving sync.WaitGroup
	// A receiver runs on its caller's core, so it answers soonest by itself. Only some may: the caller's page may have to be fetched.
	answering := make(turn, receivers/2)
	for range receivers {
		serving.Go(func() { receiveNotices(listener, &serving, answering) })
	}
	serving.Wait()
	_ = unix.Close(listener)
}

// A notice is a struct seccomp_notif, and where to answer it.
type notice struct {
	id       uint64
	tid, _   uint32
	nr, arch uint32
	ip       uint64
	args     [6]uint64
	listener int
	// ctx ends some time after the caller has been killed.
	ctx context.Context
}

func receiveNotices(listener int, serving *sync.WaitGroup, answering turn) {
	for {
		n := &notice{listener: listener, ctx: context.Background()}
		if _, err := ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, n); err != nil {
			state := []unix.PollFd{{Fd: int32(listener)}}
			if _, _ = unix.Poll(state, 0); state[0].Revents&(unix.POLLHUP|unix.POLLNVAL) != 0 {
				return
			}
			continue
		}
		namespace, _ := namespaceOf(int(n.tid))
		found, ok := sandboxes.Load(namespace)
		if what, errno := n.denial(); errno != 0 {
			if ok && what != "" {
				found.(*Sandbox).noteDenial(int(n.tid), what)
			}
			n.fail(errno)
			continue
		}
		if !ok {
			n.proceed()
			continue
		}
		s := found.(*Sandbox)
		s.calls.Add(1)
		if n.isLargeCall() {
			serving.Go(func() { s.attend(n, func() { s.answerLargeCall(n) }) })
			continue
		}
		if !s.mayNeedStubs(n) {
			s.dispatch(n, serving, answering)
			continue
		}
		serving.Go(func() {
			restarted, again := false, *n
			if s.attend(n, func() { restarted = s.giveStubs(n) }); !restarted {
				s.dispatch(&again, serving, answering)
			}
		})
	}
}

// Calls counts the system calls that have been reported to ServeNotices.
func (s *Sandbox) Calls() int64 { return s.calls.Load() }

func (s *Sandbox) dispatch(n *notice, serving *sync.WaitGroup, answering turn) {
	later := func(answer func()) { serving.Go(func() { s.attend(n, answer) }) }
	switch {
	case n.nr == unix.SYS_ARCH_PRCTL && !tracee.AnybodyOverrides():
		later(func() { s.answerStartInTurn(n) })
	case n.nr == unix.SYS_ARCH_PRCTL:
		var answered bool
		if answering.try(func() { answered = s.answerStartAtOnce(n) }); !answered {
			later(func() { s.answerStartInTurn(n) })
		}
	case n.asksOfMachine():
		if !answering.try(func() { s.contain(func() { s.answerForMachine(n) }) }) {
			later(func() { s.describing.take(n, func() { s.answerForMachine(n) }) })
		}
	case n.nr == unix.SYS_PTRACE && n.args[0] == unix.PTRACE_SETOPTIONS:
		s.noteTracing(n)
		n.proceed()
	case n.nr == unix.SYS_PTRACE:
		s.noteTracing(n)
		later(func() { s.answerDebugger(n) })
	case n.nr != unix.SYS_MREMAP && n.nr != unix.SYS_MADVISE:
		later(func() { s.answerReader(n) })
	case n.nr == unix.SYS_MREMAP && !s.mayHaveRegistered():
		n.proceed()
	case n.nr == unix.SYS_MREMAP:
		later(func() { s.intervene(n, s.planRemap) })
	case int32(n.args[2]) == unix.MADV_WIPEONFORK:
		later(func() { s.intervene(n, s.planWipe) })
	default:
		later(func() { s.intervene(n, s.planFree) })
	}
}

// attend calls answer, which may have to wait for its turn. A sandbox's limit on threads does not bound those who wait,
// since it can kill a caller and start another. So whenever they have doubled, those of the dead are called off.
func (s *Sandbox) attend(n *notice, answer func()) {
	const leastSwept = 64
	var cancel func()
	n.ctx, cancel = context.WithCancel(n.ctx)
	defer cancel()
	var swept map[*notice]func()
	s.mu.Lock()
	if s.notices[n] = cancel; len(s.notices) >= leastSwept+2*s.fewestNotices {
		swept, s.fewestNotices = maps.Clone(s.notices), len(s.notices)
	}
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.notices, n)
		s.fewestNotices = min(s.fewestNotices, len(s.notices))
	}()
	for other, callOff := range swept {
		if other.check() != nil {
			callOff()
		}
	}
	if swept != nil {
		s.gate.wake()
	}
	s.contain(answer)
}

// contain ends the sandbox if answer panics, as its threads may have been left half changed.
func (s *Sandbox) contain(answer func()) {
	defer panics.Recover(func(error) {
		if namespace, err := namespaceOf(s.init); err == nil && namespace == s.namespace {
			_ = unix.Kill(s.init, unix.SIGKILL)
		}
	})
	answer()
}

// A turn lets as many notices be worked on at once as it has room for.
type turn chan struct{}

// take runs work when there is room, and reports whether it did. It gives up on a notice that has been called off.
func (t turn) take(n *notice, work func()) bool {
	select {
	case t <- struct{}{}:
	case <-n.ctx.Done():
		return false
	}
	defer func() { <-t }()
	work()
	return true
}

// try is take, if there is room now.
func (t turn) try(work func()) bool {
	select {
	case t <- struct{}{}:
	default:
		return false
	}
	defer func() { <-t }()
	work()
	return true
}

// plan is take for the turn at planning, whose queue may be long. A caller that is to stop need not wait for that.
func (s *Sandbox) plan(n *notice, work func()) bool {
	if s.gate.giveWayFor(int(n.tid), n.restart) || !s.awaitPlanning(n) {
		return false
	}
	defer func() { <-s.planning }()
	work()
	return true
}

func (s *Sandbox) awaitPlanning(n *notice) bool {
	const interval = 50 * time.Millisecond
	select {
	case s.planning <- struct{}{}:
		return true
	default:
	}
	// Another goroutine keeps its place in the queue.
	taken, left := make(chan struct{}), make(chan struct{})
	defer close(left)
	go func() {
		select {
		case s.planning <- struct{}{}:
			select {
			case taken <- struct{}{}:
			case <-left:
				<-s.planning
			}
		case <-left:
		}
	}()
	for !s.gate.giveWayFor(int(n.tid), n.restart) {
		select {
		case <-taken:
			return true
		case <-n.ctx.Done():
			return false
		case <-time.After(interval):
		}
	}
	return false
}

func (n *notice) reply(value uint64, errno unix.Errno, flags uint32) {
	response := struct {
		id, value uint64
		errno     int32
		flags     uint32
	}{id: n.id, value: value, errno: -int32(errno), flags: flags}
	_, _ = ioctl(n.listener, unix.SECCOMP_IOCTL_NOTIF_SEND, &response) // fails only if the thread was killed
}

func (n *notice) proceed()              { n.reply(0, 0, unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE) }
func (n *notice) fail(errno unix.Errno) { n.reply(0, errno, 0) }
func (n *notice) succeed(value uint64)  { n.reply(value, 0, 0) }

// restart has the thread make its call again. It must have been interrupted, or it would see this as an error.
func (n *notice) restart() { n.fail(513) }

// span returns the memory that a madvise or an mremap is about, or nothing if the kernel will refuse its arguments.
func (n *notice) span() span {
	limits := span{Start: n.args[0], End: n.args[0] + roundUp(n.args[1])}
	if limits.Start%pageSize != 0 || limits.End <= limits.Start {
		return span{}
	}
	return limits
}

// standsFor sorts the part of a mapping of a base that lies in limits into anonymous memory and segments. Both are
// empty for any other mapping.
func (s *Sandbox) standsFor(m tracee.Mapping, limits span) (anonymous, segments pages) {
	s.mu.Lock()
	offsets, isBase := s.bases[fileID{m.Dev, m.Inode}]
	s.mu.Unlock()
	if !isBase {
		return nil, nil
	}
	for _, run := range offsets.within(span{Start: m.Offset, End: m.Offset + m.Size()}) {
		segments = segments.add(span{Start: run.Start - m.Offset + m.Start, End: run.End - m.Offset + m.Start})
	}
	return pages{m.Range}.minus(segments).within(limits), segments.within(limits)
}

// planFree is for MADV_FREE. The kernel may discard such pages whenever it likes, so we do that at once.
func (s *Sandbox) planFree(n *notice) (plan intervention, err error) {
	fd, err := tracee.Open(int(n.tid), "maps", unix.O_RDONLY)
	if err != nil {
		return plan, nil //nolint:nilerr // it has been killed
	}
	defer unix.Close(fd)
	limits, onBase, onFile := n.span(), false, false
	for m, err := queryMapping(fd, limits.Start); err == nil && m.Start < limits.End; m, err = queryMapping(fd, m.End) {
		anonymous, segments := s.standsFor(m, limits)
		if segments != nil {
			return intervention{refusal: unix.EINVAL}, nil
		}
		onBase = onBase || anonymous != nil
		onFile = onFile || anonymous == nil && !isAnonymous(&m)
	}
	if onBase && onFile {
		return intervention{refusal: unix.EINVAL}, nil
	}
	return intervention{needed: !onFile, discards: !onFile, onBase: onBase}, nil
}

// debuggerPatience bounds the wait for a sandbox's memory. What is still absent then, a debugger cannot read.
const debuggerPatience = time.Minute

// answerDebugger lets a ptrace go ahead. It would fail if we were tracing its target by then.
func (s *Sandbox) answerDebugger(n *notice) {
	if !s.preparing.take(n, func() { s.prepareForDebugger(n) }) {
		return
	}
	caller := int(n.tid)
	if n.args[0] != unix.PTRACE_TRACEME {
		if s.gate.enterFor(n.ctx, caller, n.restart) {
			s.gate.leave(func() {
				target, _ := s.hostThread(int32(n.args[1])) // if there is none, there is nothing to wait for
				n.proceedToTrace(target)
			})
		}
		return
	}
	// This one must not wait at the gate, whose holder may be waiting for the parent of its vfork.
	s.offering.take(n, func() {
		s.seizing.Lock()
		defer s.seizing.Unlock()
		n.proceedToTrace(caller) // if we trace it already, it stops on its way back; see startsToTrace
	})
}

// answerReader lets a call go ahead whose offset may be an address.
func (s *Sandbox) answerReader(n *notice) {
	if s.memory.InUse() && !s.memory.IsPrepared() {
		s.preparing.take(n, func() {
			name, _ := os.Readlink(tracee.Path(int(n.tid), fmt.Sprint("fd/", int32(n.args[0])))) // or else the call fails
			if path.Base(name) == "mem" && !s.memory.IsPrepared() {
				s.prepareForDebugger(n)
			}
		})
	}
	n.proceed()
}

// proceedToTrace returns once the call has been made, as far as /proc shows that.
func (n *notice) proceedToTrace(target int) {
	const patience = 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	isTracedOrGone := func(tid int) bool {
		status, _ := tracee.ReadFields(tid, "status")
		return isDead(status) || status.Uint("TracerPid", 10) != 0
	}
	n.proceed()
	for round := 0; !isTracedOrGone(target) && !isTracedOrGone(int(n.tid)); round++ {
		if o := observe(int(n.tid)); o.blocked && o.call.nr != unix.SYS_PTRACE || tracee.Backoff(ctx, round) != nil {
			return
		}
	}
}

func (s *Sandbox) prepareForDebugger(n *notice) {
	if n.check() != nil { // it was killed while it waited
		return
	}
	if n.nr == unix.SYS_PTRACE && n.args[0] == unix.PTRACE_TRACEME {
		// It is usually a debugger's own child, about to run another program.
		if maps, _ := tracee.ReadSmaps(int(n.tid)); pagedRanges(maps) == nil {
			return
		}
	}
	s.bringInForDebugger()
}

func (s *Sandbox) bringInForDebugger() {
	ctx, cancel := context.WithTimeout(context.Background(), debuggerPatience)
	defer cancel()
	if err := s.memory.PrepareForDebugger(ctx); err != nil && !errors.Is(err, context.Canceled) {
		slog.Warn("cannot bring in all memory for a debugger", "init", s.init, "error", err)
	}
}
