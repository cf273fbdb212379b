package fds

import (
	"cmp"
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// The kernel does not show what SEM_UNDO will give back when a process ends. But it fails an operation that would take
// that adjustment out of range, and takes back a list of operations whose last cannot be done. So a process can be
// asked, without effect, whether its adjustment is at least some number.

const (
	maxSemaphore = 1<<15 - 1 // of a value; an adjustment may also be as low as -maxSemaphore-1
	undo         = 0x1000    // SEM_UNDO
	// maxAdjustments bounds the semaphores times the processes that are asked about them.
	maxAdjustments = 1 << 16
)

func (c *Capture) captureSemaphores(o *IPCObject, stat []byte) error {
	set := &Semaphores{Object: o, Values: make([]byte, 2*le.Uint64(stat[semaphoreCount:])), Used: le.Uint64(stat[lastOperation:]) != 0}
	c.state.Semaphores = append(c.state.Semaphores, set)
	_, err := ipcControl(unix.SYS_SEMCTL, int(o.Id), getAllValues, set.Values)
	return cmp.Or(err, c.spend(32*len(set.Values))) // a restore charges us the kernel's 64 bytes for each
}

// operations is a list of struct sembuf for one semaphore.
type operations struct {
	number int32
	raw    []byte
}

func (o *operations) add(amount int32, flags uint16) {
	if amount != 0 {
		o.raw = le.AppendUint16(le.AppendUint16(le.AppendUint16(o.raw, uint16(o.number)), uint16(amount)), flags)
	}
}

// adjust changes the adjustment of a semaphore that is zero, and leaves it zero.
func (o *operations) adjust(by int32) {
	for _, half := range []int32{by / 2, by - by/2} {
		if half > 0 {
			o.add(half, 0)
			o.add(-half, undo)
		} else {
			o.add(-half, undo)
			o.add(half, 0)
		}
	}
}

func (set *Semaphores) value(number int32) int32 { return int32(le.Uint16(set.Values[2*number:])) }

func (set *Semaphores) operate(b *tracee.Batch, o operations) *tracee.Call {
	const size = 6
	return b.Call(unix.SYS_SEMOP, set.Object.GetId(), o.raw, len(o.raw)/size).Label("semaphore")
}

// findAdjustments asks those that have a list for adjustments: not init, but every process that has made one, or has
// started a thread.
func (c *Capture) findAdjustments() error {
	var askable, adjusters []Process
	asked := 0
	for _, p := range c.sandbox.Processes {
		if !slices.ContainsFunc(c.state.Semaphores, (*Semaphores).GetUsed) {
			return nil
		}
		if differs, err := kcmp(c.sandbox.InitPID, p.HostPID, kcmpSysvSem, 0, 0); err != nil {
			return err
		} else if differs != 0 {
			askable = append(askable, p)
		}
	}
	for _, p := range askable {
		for _, set := range c.state.Semaphores {
			if !set.Used {
				continue
			}
			if asked += len(set.Values) / 2; asked > maxAdjustments {
				return refuse("so many used semaphores beside so many processes with threads")
			}
			found, err := c.askAdjustments(p, set)
			if errors.Is(err, unix.EACCES) { // it may have had the right once
				err = c.setMode(set.Object, 0o666)
				if err == nil {
					found, err = c.askAdjustments(p, set)
				}
				err = errors.Join(err, c.setMode(set.Object, set.Object.Mode))
			}
			if err != nil {
				return err
			}
			if set.Adjustments = append(set.Adjustments, found...); len(found) > 0 && !slices.Contains(adjusters, p) {
				adjusters = append(adjusters, p)
			}
		}
	}
	for i, p := range adjusters {
		for _, other := range adjusters[:i] {
			if differs, err := kcmp(other.HostPID, p.HostPID, kcmpSysvSem, 0, 0); err != nil || differs == 0 {
				return cmp.Or(err, blame(p.PID, refuse("SEM_UNDO adjustments that two processes share")))
			}
		}
	}
	return nil
}

func (c *Capture) setMode(o *IPCObject, mode uint32) error {
	return inNamespace(c.sandbox.InitPID, "ipc", func() error {
		stat := make([]byte, ipcStatSize)
		uid, gid := c.ids.outer(o.Uid, o.Gid)
		copy(stat[ipcUID:], ints(uid, gid, 0, 0, mode))
		_, err := ipcControl(unix.SYS_SEMCTL, int(o.Id), unix.IPC_SET, stat)
		return err
	})
}

// askAdjustments searches for all of a set's at once. Nearly all are zero, which takes two rounds to show.
func (c *Capture) askAdjustments(p Process, set *Semaphores) (found []*Semaphores_Adjustment, err error) {
	type search struct {
		number, low, high, guess int32
		answer                   *tracee.Call
	}
	var open []*search
	for number := range int32(len(set.Values) / 2) {
		open = append(open, &search{number: number, low: -maxSemaphore - 1, high: maxSemaphore})
	}
	for len(open) > 0 {
		var b tracee.Batch
		for _, s := range open {
			if s.guess = s.low + (s.high-s.low+1)/2; s.low == 0 {
				s.guess = 1
			}
			o := operations{number: s.number}
			if o.add(-set.value(s.number), 0); s.guess > 0 {
				o.adjust(maxSemaphore + 1 - s.guess)
			} else {
				o.adjust(-maxSemaphore - 1 - s.guess)
			}
			o.add(-1, unix.IPC_NOWAIT)
			s.answer = set.operate(&b, o).MayFail()
		}
		if err := cmp.Or(c.ctx.Err(), c.sandbox.Run(p.HostPID, &b)); err != nil {
			return nil, err
		}
		for _, s := range open {
			outOfRange := errors.Is(s.answer.Err(), unix.ERANGE)
			if !outOfRange && !errors.Is(s.answer.Err(), unix.EAGAIN) {
				return nil, cmp.Or(s.answer.Err(), errors.New("a semaphore changed during the capture"))
			}
			if outOfRange == (s.guess > 0) {
				s.low = s.guess
			} else {
				s.high = s.guess - 1
			}
			if s.low == s.high && s.low != 0 {
				found = append(found, &Semaphores_Adjustment{Pid: int32(p.PID), Number: s.number, Amount: s.low})
			}
		}
		open = slices.DeleteFunc(open, func(s *search) bool { return s.low == s.high })
	}
	return found, nil
}

// useSemaphores comes after their values are set, which clears adjustments. Programs take a set on which there has
// been no operation to be waiting for its values.
func (r *Restorer) useSemaphores(set *Semaphores) {
	if !set.Used {
		return
	}
	for _, a := range append([]*Semaphores_Adjustment{{}}, set.Adjustments...) {
		o := operations{number: a.Number}
		o.add(-set.value(a.Number), unix.IPC_NOWAIT)
		o.add(1, 0)
		o.add(-1, 0)
		o.adjust(a.Amount)
		o.add(set.value(a.Number), 0)
		r.in(a.Pid)
		set.operate(r.batch, o)
	}
}
