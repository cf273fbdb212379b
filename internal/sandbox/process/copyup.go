package process

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/process/fds"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A CopyUp is a thread that is copying the file with that inode number up.
type CopyUp struct {
	TID  int
	Ino  uint64
	Size uint64 // without holes
	// Sparse says that ServeFill will be called next, if the copy goes on.
	Sparse bool
	// Restarts is how often the thread has begun this copy before, and was stopped or got a signal.
	Restarts int
	// Seeking says that the thread holds the lock of the original, which all sandboxes of the host share.
	Seeking bool
}

const restartsUntilShielded, restartsUntilStopped = 2, 5

// ServeCopyUp deals with a thread that is copying a file up, and waits for answer.
//
// A description that was opened before a copy-up reads the new bytes, but maps the old ones for good. So if anybody
// has the file open or mapped, we call the copy off, stop the sandbox, make the thread's call for it, and give the
// readers new descriptions (see reopen). If a debugger has the writer, or a reader with a shared mapping, and the file is
// mapped, the call fails with ETXTBSY. So it does if such a reader is at its limits. A writer that is the child of a vfork is as one that a debugger has.
//
// If nobody has the file, the thread is left alone. A signal or a stop makes it begin again, through its stub or the kernel.
// Only a copy that keeps doing so gets a shield, or at last is made by us, and never at the cost of other sandboxes' time.
//
// This is no security check. A program that outruns it can see only its own old file.
func ServeCopyUp(up CopyUp, answer func(unix.Errno)) {
	tid, ino := up.TID, up.Ino
	namespace, _ := namespaceOf(tid)
	found, ok := sandboxes.Load(namespace)
	if !ok || found.(*Sandbox).ownCalls.Load() {
		answer(0)
		return
	}
	s := found.(*Sandbox)
	if up.Sparse && !up.Seeking && !s.admitFillAhead(up, answer) {
		return
	}
	held := s.holdOn(ino, func(other *Sandbox) bool { return other.circle == s.circle })
	var unprepared *os.File
	if up.Sparse {
		if unprepared = s.unpreparedFile(up); unprepared != nil {
			defer unprepared.Close()
		}
	}
	stopsAll := held != notHeld || unprepared != nil || up.Restarts >= restartsUntilStopped
	needsShield := up.Restarts >= restartsUntilShielded || up.Seeking && s.oldStubs.Load()
	if !stopsAll && (!needsShield || !handlesSignals(tid)) {
		answer(0)
		return
	}
	// The parent of a vfork cannot stop while we hold its child.
	if stopsAll && isVforked(tid, time.Second) {
		answer(held.refusal())
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer context.AfterFunc(ctx, s.gate.wake)()
	if up.Seeking && held == notHeld && unprepared == nil {
		cancel() // other sandboxes would wait with it, so it just tries again unless the gate is free
	}
	var gaveWay bool
	done, ok := s.enterUnstalled(ctx, tid, func() {
		s.calledOff.Store(tid, nil)
		answer(unix.EINTR)
		gaveWay = true
	})
	if !ok {
		if !gaveWay {
			answer(0)
		}
		return
	}
	defer done()
	if disk := s.disk.Load(); disk != nil && disk.Copying != nil {
		defer disk.Copying()()
	}
	f := &Frozen{stopper: newStopper(s), spares: tracedWithoutMapping(ino)}
	defer f.Thaw()
	_ = f.tracer.Do(func() error {
		t, err := f.interrupt(tid)
		if err != nil {
			answer(held.refusal())
			return nil
		}
		answer(unix.EINTR)
		defer f.restartLate(t)
		if !stopsAll && f.shield(t) {
			return nil
		}
		if err := f.copyUp(t, ino, held, unprepared); err != nil && !errors.Is(err, tracee.ErrGone) && !errors.Is(err, errUnsettled) {
			slog.Warn("cannot show a file's readers its new contents", "thread", tid, "error", err)
		}
		return nil
	})
}

// isVforked reports whether a thread's parent waits for it in a vfork. One that runs may be on its way there, and is given that long.
func isVforked(tid int, patience time.Duration) bool {
	status, _ := tracee.ReadFields(tid, "status") // empty if it was killed
	if compareKernel(tid, int(status.Uint("PPid", 10)), sameMemory) != 0 {
		return false
	}
	threads, _ := tracee.ListNumbers(int(status.Uint("PPid", 10)), "task") // it may have gone
	for _, thread := range threads {
		if children, _ := childrenOf(thread); !slices.Contains(children, tid) {
			continue
		}
		for began := time.Now(); ; time.Sleep(time.Millisecond) {
			if o := observe(thread); o.blocked || time.Since(began) >= patience {
				return o.blocked && o.call.makesChild()
			}
		}
	}
	return true
}

// restartLate is for a thread whose copy-up has been called off, if it has not stopped in time. It first reads the start of
// its file, which lasts as long as an outage of the store, and a signal would then fail its call. So we wait on while that keeps nobody out.
func (st *stopper) restartLate(t *thread) {
	const interval = 20 * time.Millisecond
	for ; t.status == ""; time.Sleep(interval) {
		stopped, err := t.Poll()
		if stopped && wasCalledOff(t) {
			t.Regs.Rax = restartAlways
		}
		if stopped || err != nil || st.sandbox.gate.isAwaited() {
			return
		}
	}
}

// tracedWithoutMapping picks the processes that a debugger has, and that the copy-up of a file leaves no old mapping.
func tracedWithoutMapping(ino uint64) func(pid int) bool {
	return func(pid int) bool {
		tids, _ := tracee.ListNumbers(pid, "task") // it may have gone
		return slices.ContainsFunc(tids, isTracedByAnother) && len(sharedReadOnly(liveThread(pid, "../", pid), ".", ino)) == 0
	}
}

// wasCalledOff reports whether a stopped thread is on its way back from a copy-up that has done nothing.
func wasCalledOff(t *thread) bool {
	return copiesUp[callIn(&t.Regs).nr] && (t.Regs.Rax == restartAlways || t.Regs.Rax == restartSys)
}

// copyUp makes the call of a thread that is on its way back from it. If it gives up early, the thread makes the
// call again and we hear of it again.
func (f *Frozen) copyUp(t *thread, ino uint64, held hold, unprepared *os.File) error {
	ctx, cancel := context.WithTimeout(context.Background(), freezeTimeout)
	defer cancel()
	if err := f.await(ctx, []*thread{t}); err != nil {
		return err
	}
	calledOff := wasCalledOff(t)
	if calledOff {
		t.Regs.Rax = restartAlways // even if a handler runs first
	}
	unstopped := f.stopAll(ctx)
	if unprepared != nil && unstopped == nil && f.sandbox.prepareFill(unprepared) {
		return nil // it makes the call again while the others run, and its readers are dealt with then
	}
	if c := callIn(&t.Regs); calledOff {
		if held != notHeld && (isHostsTrouble(unstopped) || isExiting(unstopped)) {
			return nil
		}
		var result uint64
		var err error
		refused := held == heldMapped && (unstopped != nil || f.hasCrampedReader(ino))
		if refused {
			err = &tracee.CallError{Errno: held.refusal()}
		} else {
			f.sandbox.ownCalls.Store(true)
			result, err = t.Syscall(c.ip-2, c.nr, c.args[:]...)
			f.sandbox.ownCalls.Store(false)
		}
		if failed := (*tracee.CallError)(nil); errors.As(err, &failed) {
			result = ^uint64(failed.Errno) + 1
		} else if err != nil {
			return err
		}
		if t.Regs.Rax, t.sleep = result, (sleep{}); refused {
			return nil
		}
	}
	if unstopped != nil {
		return nil
	}
	return f.reopen(ino)
}

// hasCrampedReader reports whether a process that maps a file has too little address space or too few descriptors to be
// given a new mapping, and so would be killed. It finds out by renewing nothing.
func (f *Frozen) hasCrampedReader(ino uint64) bool {
	return slices.ContainsFunc(f.processes, func(p *frozenProcess) bool {
		if len(p.threads) == 0 || len(sharedReadOnly(p.pid, ".", ino)) == 0 {
			return false
		}
		failed, ok := errors.AsType[*tracee.CallError]((&reader{frozenProcess: p}).renew())
		return ok && (failed.Errno == unix.ENOMEM || failed.Errno == unix.EMFILE)
	})
}

// isHostsTrouble reports whether threads did not stop because they wait for storage or memory. That passes, and
// must fail no program's call.
func isHostsTrouble(unstopped error) bool {
	return unstopped != nil && !errors.As(unstopped, new(*UncapturableError))
}

// CopiedUp is ServeCopyUp for a file that the caller has itself opened for writing, and not yet written.
func (s *Sandbox) CopiedUp(ctx context.Context, ino uint64) error {
	held := s.holdOn(ino, func(*Sandbox) bool { return true })
	if held == notHeld {
		return nil
	}
	f, err := s.freezeSparing(ctx, false, tracedWithoutMapping(ino))
	for isExiting(err) {
		f, err = s.freeze(ctx, false)
	}
	switch {
	case isHostsTrouble(err):
		return err
	case err != nil && held == heldMapped:
		return held.refusal()
	case err != nil:
		return nil
	}
	defer f.Thaw()
	return f.tracer.Do(func() error { return f.reopen(ino) })
}

// A hold is the most that any process has of a file, for reading only.
type hold int

const (
	notHeld hold = iota
	heldOpen
	heldMapped
)

// refusal is what a writer is told if the readers cannot be stopped.
func (h hold) refusal() unix.Errno {
	if h == heldMapped {
		return unix.ETXTBSY
	}
	return 0
}

// holdOn runs at every copy-up, so it looks only in the containers that may have the file.
func (s *Sandbox) holdOn(ino uint64, mayHave func(*Sandbox) bool) (most hold) {
	s.scanning.Lock()
	defer s.scanning.Unlock()
	for _, c := range s.containers {
		if mayHave(c) {
			most = max(most, c.ownHoldOn(ino))
		}
	}
	return most
}

// ownHoldOn goes through the container's own /proc, which lists its processes in one call.
func (s *Sandbox) ownHoldOn(ino uint64) (most hold) {
	pids, _ := tracee.ListNumbers(s.init, "root/proc") // if init is gone, so are they
	for _, pid := range pids {
		if pid == 1 {
			continue
		}
		inner := "root/proc/" + strconv.Itoa(liveThread(s.init, "root/proc/", pid))
		dir := tracee.Path(s.init, inner)
		if len(sharedReadOnly(s.init, inner, ino)) > 0 {
			return heldMapped
		}
		isReader := func(fd int) bool { return isReadOnly(dir + "/fd/" + strconv.Itoa(fd)) }
		if most == notHeld && slices.ContainsFunc(descriptorsOf(dir, ino), isReader) {
			most = heldOpen
		}
	}
	return most
}

// liveThread returns a thread whose directory shows a process's mappings and descriptors, as that of a first thread which
// has exited does not. proc is the /proc that has the process, below the directory of another.
func liveThread(other int, proc string, pid int) int {
	lives := func(tid int) bool {
		_, err := tracee.Readlink(other, proc+strconv.Itoa(tid)+"/root")
		return err == nil
	}
	if lives(pid) {
		return pid
	}
	tids, _ := tracee.ListNumbers(other, proc+strconv.Itoa(pid)+"/task") // it may have gone
	if i := slices.IndexFunc(tids, lives); i >= 0 {
		return tids[i]
	}
	return pid
}

// descriptorsOf returns the descriptors of a file of the disk, in the process with that directory of /proc.
func descriptorsOf(dir string, ino uint64) (numbers []int) {
	fd, err := unix.Open(dir+"/fd", unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil // it has exited
	}
	table := os.NewFile(uintptr(fd), "fd")
	defer table.Close()
	names, _ := table.Readdirnames(0)
	for _, name := range names {
		var st unix.Stat_t
		if unix.Fstatat(fd, name, &st, 0) == nil && snapshot.TreeInode(st.Ino) == ino && st.Mode&unix.S_IFMT == unix.S_IFREG && fds.IsOnOverlay(dir+"/fd/"+name) {
			number, _ := strconv.Atoi(name)
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// sharedReadOnly is descriptorsOf for shared mappings through descriptions that cannot write. The process's
// directory lies below that of pid.
func sharedReadOnly(pid int, dir string, ino uint64) []tracee.Mapping {
	if !mapsShared(tracee.Path(pid, dir), ino) {
		return nil
	}
	maps, _ := tracee.ReadSmapsIn(pid, dir) // empty if it has exited
	return slices.DeleteFunc(maps, func(m tracee.Mapping) bool {
		return !m.Shared || m.MayWriteFile() || snapshot.TreeInode(m.Inode) != ino || !fds.IsOnOverlay(tracee.Path(pid, dir+"/"+m.MapFile()))
	})
}

// mapsShared spares most processes the reading of smaps, which walks their page tables.
func mapsShared(dir string, ino uint64) bool {
	maps, err := unix.Open(dir+"/maps", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return false // it has exited
	}
	defer unix.Close(maps)
	for m, err := queryShared(maps, 0); err == nil; m, err = queryShared(maps, m.End) {
		if snapshot.TreeInode(m.Inode) == ino {
			return true
		}
	}
	return false
}

// isReadOnly goes by the mode of a descriptor's link in /proc, which says how its file was opened.
func isReadOnly(link string) bool {
	var st unix.Stat_t
	return unix.Lstat(link, &st) == nil && st.Mode&(unix.S_IRUSR|unix.S_IWUSR) == unix.S_IRUSR
}
