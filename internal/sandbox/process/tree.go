package process

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"golang.org/x/sys/unix"
)

const initPID = 1

// saveKin starts the record of a process with its place in the tree. For a zombie that is all there is.
func (c *capture) saveKin(p *frozenProcess, parent *state.Process) (*state.Process, error) {
	stat, err := tracee.ReadStat(p.id)
	if err != nil {
		return nil, err
	}
	out := &state.Process{Parent: max(parent.GetPid(), initPID), ExitSignal: uint32(stat.Field(38)), Zombie: p.threads == nil}
	var status tracee.Fields
	if out.Zombie {
		if status, err = tracee.ReadFields(p.pid, "status"); err != nil {
			return nil, err
		}
		out.WaitStatus = uint32(stat.Field(52))
		out.Threads = []*state.Thread{{Tid: int32(status.Uint("NSpid", 10)), Name: []byte(stat.Comm), Credentials: zombieCredentials(status, tracee.ReadIDMap(c.sandbox.init))}}
	} else {
		status = p.threads[0].status
	}
	for _, t := range p.threads {
		name, err := readName(t.TID)
		if err != nil {
			return nil, err
		}
		out.Threads = append(out.Threads, &state.Thread{Tid: int32(t.status.Uint("NSpid", 10)), Name: name})
		out.StopSignal = max(out.StopSignal, uint32(t.StopSignal))
	}
	out.Pid = int32(status.Uint("NStgid", 10))
	out.LeaderExited = out.Pid != out.Threads[0].Tid
	if id := int32(status.Uint("NSsid", 10)); id > initPID {
		out.Session = id
	}
	if id := int32(status.Uint("NSpgid", 10)); id > initPID {
		out.Group = id
	}
	return out, c.saveTimes(p.id, out)
}

// addDeadLeader gives a process whose first thread has exited one that can be restored, and then exit again.
func addDeadLeader(p *frozenProcess, out *state.Process) error {
	name, err := readName(p.id)
	like := out.Threads[0]
	out.Threads = slices.Insert(out.Threads, 0, &state.Thread{
		Tid: out.Pid, Name: name, Credentials: like.Credentials, Registers: like.Registers, Vectors: like.Vectors, SignalStack: like.SignalStack,
	})
	return err
}

// askStops finds out which stops and continues of a process's children it has yet to wait for.
func (c *capture) askStops(q *question, parent *state.Process) {
	for _, child := range c.state.Processes {
		if child.Zombie || child.Parent != parent.Pid {
			continue
		}
		event, unreported := unix.WCONTINUED, &child.ContinueUnreported
		if child.StopSignal != 0 {
			event, unreported = unix.WSTOPPED, &child.StopUnreported
		}
		info := q.Out(tracee.SiginfoSize)
		q.Call(unix.SYS_WAITID, unix.P_PID, child.Pid, info, event|unix.WNOHANG|unix.WNOWAIT|unix.WALL, nil)
		q.then(func() error {
			*unreported = signalOf(info.Bytes()) != 0
			return nil
		})
	}
}

// lastPIDFile shows, to whoever reads it, the pid last given out in their own namespace.
const lastPIDFile = "/proc/sys/kernel/ns_last_pid"

// askLastPID leaves the answer zero if the process cannot reach the file.
func (c *capture) askLastPID(q *question) {
	text := q.Out(16)
	fd := q.Call(unix.SYS_OPEN, lastPIDFile, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_NOCTTY).MayFail()
	q.Call(unix.SYS_READ, fd, text, 15).MayFail()
	q.Call(unix.SYS_CLOSE, fd).MayFail()
	q.then(func() error {
		_, _ = fmt.Sscan(unix.ByteSliceToString(text.Bytes()), &c.state.LastPid)
		return nil
	})
}

// askInitForLastPID keeps pids from being reused early even in a sandbox that has no processes now.
func (c *capture) askInitForLastPID() error {
	ctx, cancel := context.WithTimeout(c.ctx, freezeTimeout)
	defer cancel()
	init, err := c.tracer.Seize(ctx, c.sandbox.init)
	if err != nil {
		return fmt.Errorf("init: %w", err)
	}
	defer func() { _ = init.Detach() }()
	maps, err := tracee.ReadMaps(init.TID)
	if err != nil {
		return err
	}
	scratch, err := tracee.Install(init, maps)
	if err != nil {
		return fmt.Errorf("init: %w", err)
	}
	var q question
	c.askLastPID(&q)
	return errors.Join(q.ask(&thread{Thread: init}, scratch), scratch.Remove(init))
}
