package process

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"golang.org/x/sys/unix"
)

const (
	longMode        = 0x33 // the code segment of 64-bit programs
	signalStackSize = 24
	robustHeadSize  = 24
	schedAttrSize   = unix.SizeofSchedAttr
	cpuSetSize      = 1024
)

func readName(tid int) ([]byte, error) {
	name, err := tracee.ReadFile(tid, "task/"+strconv.Itoa(tid)+"/comm")
	return []byte(strings.TrimSuffix(name, "\n")), err
}

// saveThread saves what can be read from outside. It must come before any call of ours in the thread.
func (c *capture) saveThread(t *thread, out *state.Thread) error {
	switch {
	case t.Regs.Cs != longMode:
		return uncapturable(t.status, "it runs 32-bit code")
	case t.status.Get("Seccomp") != c.init.Get("Seccomp") || t.status.Get("Seccomp_filters") != c.init.Get("Seccomp_filters"):
		return uncapturable(t.status, "it has a seccomp filter of its own")
	case t.status.Get("x86_Thread_features") != "":
		return uncapturable(t.status, "it has a shadow stack")
	case len(t.status.Uints("NSpid", 10)) != len(c.init.Uints("NSpid", 10)):
		return uncapturable(t.status, "it is in a pid namespace of its own")
	}
	rseq, err := t.Rseq()
	if err != nil {
		return err
	}
	out.Rseq, out.RseqSize, out.RseqSignature = rseq.Addr, rseq.Size, rseq.Signature
	out.Debugged = t.loan.save()
	abortSequence(t.Thread, rseq)
	regs := t.Regs
	if t.sleep.interrupted {
		regs.Orig_rax = uint64(t.sleep.nr) // not restart_syscall
	}
	if t.sleep.deadline != 0 {
		out.DeadlineNs = t.sleep.deadline + c.clocks.monotonic
	}
	if out.Registers, err = binary.Append(nil, le, &regs); err != nil {
		return err
	}
	area, err := t.XSave(make([]byte, hostXSave().size))
	if err != nil {
		return err
	}
	out.Vectors, out.Blocked = hostXSave().unpack(area[:cap(area)]), t.Mask
	out.RobustList, err = robustList(t.TID)
	return err
}

// abortSequence does what the kernel would have done had the thread gone straight on: running our code makes the
// kernel forget that it was preempted in a restartable sequence.
func abortSequence(t *tracee.Thread, rseq tracee.Rseq) {
	var pointer [8]byte
	var section [32]byte // struct rseq_cs
	if rseq.Addr == 0 || tracee.ReadMemory(t.TID, rseq.Addr+8, pointer[:]) != nil || le.Uint64(pointer[:]) == 0 ||
		tracee.ReadMemory(t.TID, le.Uint64(pointer[:]), section[:]) != nil {
		return
	}
	if start, length := le.Uint64(section[8:]), le.Uint64(section[16:]); t.Regs.Rip-start < length {
		t.Regs.Rip = le.Uint64(section[24:])
	}
}

func (c *capture) askThread(q *question, t *thread, out *state.Thread) {
	stack, clearTID, scheduling := q.Out(signalStackSize), q.Out(8), q.Out(schedAttrSize)
	q.Call(unix.SYS_SIGALTSTACK, nil, stack)
	q.Call(unix.SYS_PRCTL, unix.PR_GET_TID_ADDRESS, clearTID)
	q.Call(unix.SYS_SCHED_GETATTR, 0, scheduling, schedAttrSize, 0)
	q.then(func() error {
		out.SignalStack, out.ClearTid = stack.Bytes(), clearTID.Word(0)
		// Policy, flags and nice. The rest is the host's, or takes a privilege that sandboxes lack.
		if attr := scheduling.Bytes()[4:20]; string(attr) != string(make([]byte, 16)) {
			out.Scheduling = attr
		}
		return nil
	})
	if t.status.Get("Cpus_allowed") != c.init.Get("Cpus_allowed") {
		cpus := q.Out(cpuSetSize)
		size := q.Call(unix.SYS_SCHED_GETAFFINITY, 0, cpuSetSize, cpus)
		q.then(func() error {
			out.Affinity = cpus.Bytes()[:min(size.Result(), cpuSetSize)]
			return nil
		})
	}
	askThreadCPU(q, out)
	out.Credentials = askCredentials(q, t.status)
	out.Settings = askSettings(q, threadSettings)
}

// setThread appends the calls that a thread must make for itself, but for those that give up privilege.
func setThread(b *tracee.Batch, pid int32, in *state.Thread) {
	b.Call(unix.SYS_PRCTL, unix.PR_SET_NAME, string(in.Name))
	b.Call(unix.SYS_SET_TID_ADDRESS, in.ClearTid)
	b.Call(unix.SYS_SET_ROBUST_LIST, in.RobustList, robustHeadSize)
	b.Call(unix.SYS_SIGALTSTACK, in.SignalStack, nil).Label("signal stack")
	if in.Rseq != 0 {
		b.Call(unix.SYS_RSEQ, in.Rseq, in.RseqSize, 0, in.RseqSignature).Label("rseq")
	}
	if len(in.Scheduling) > 0 {
		attr := make([]byte, schedAttrSize)
		copy(attr[4:20], in.Scheduling)
		le.PutUint32(attr, schedAttrSize)
		b.Call(unix.SYS_SCHED_SETATTR, 0, attr, 0).Label("scheduling policy")
		if policy, nice := le.Uint32(attr[4:]), int32(le.Uint32(attr[16:])); policy == unix.SCHED_IDLE && nice != 0 { // there it is ignored
			b.Call(unix.SYS_SETPRIORITY, unix.PRIO_PROCESS, 0, nice).Label("nice")
		}
	}
	for _, info := range in.Pending {
		b.Call(unix.SYS_RT_TGSIGQUEUEINFO, pid, in.Tid, signalOf(info), info).Label("pending signal")
	}
}

// loadRegisters readies a restored thread to carry on once it is detached.
func (r *restorer) loadRegisters(t *tracee.Thread, scratch *tracee.Scratch, in *state.Thread) error {
	if _, err := binary.Decode(in.Registers, le, &t.Regs); err != nil || t.Regs.Cs != longMode {
		return corrupt("registers of thread %d", in.Tid)
	}
	t.Mask = in.Blocked
	area, err := hostXSave().pack(in.Vectors)
	if err != nil {
		return err
	}
	sl := sleep{call: callIn(&t.Regs), interrupted: true}
	if in.DeadlineNs != 0 {
		sl.deadline = in.DeadlineNs - r.clocks.monotonic
	}
	if err := errors.Join(t.SetXSave(area), sl.reenter(t, scratch)); err != nil {
		return fmt.Errorf("thread %d: %w", in.Tid, err)
	}
	if t.Regs.Rax == restartViaBlock {
		r.sandbox.noteSleep(t.TID, sl)
	}
	return nil
}
