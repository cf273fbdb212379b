package process

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

const (
	maxPID    = 1 << 22
	landmarks = 11
)

// decode checks whatever the kernel will not: that the restore cannot crash, hang or hand out privilege.
// capabilities are those that a program may hold.
func decode(image *Image, capabilities uint64) (*state.State, error) {
	s, err := parse(image)
	if err != nil {
		return nil, err
	}
	for one := range statesOf(s) {
		if one.Version == 0 || one.Files == nil || int(one.FileBlobs) > len(image.Memory) || one != s && len(one.Others) > 0 {
			return nil, corrupt("malformed header")
		}
		if err := checkContainer(one, len(image.Memory), capabilities); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func checkContainer(s *state.State, blobs int, capabilities uint64) error {
	for _, file := range s.Searched {
		if file.GetFindings() == nil || file.Findings.Validate() != nil {
			return corrupt("the call sites of inode %d", file.GetInode())
		}
	}
	alive, ids := map[int32]bool{initPID: true}, map[int32]bool{}
	for _, p := range s.Processes {
		if !alive[p.Parent] || len(p.Threads) == 0 || p.Threads[0].Tid != p.Pid || p.ExitSignal > lastSignal {
			return corrupt("process %d has no place in the tree", p.Pid)
		}
		for _, id := range []int32{p.Session, p.Group} {
			if id < 0 || id == initPID || id > maxPID {
				return corrupt("session or group %d", id)
			}
		}
		for _, t := range p.Threads {
			if t.Tid <= initPID || t.Tid > maxPID || ids[t.Tid] {
				return corrupt("thread id %d", t.Tid)
			}
			ids[t.Tid] = true
			if err := checkCredentials(t.Credentials, capabilities); err != nil {
				return err
			}
		}
		check := checkZombie
		if alive[p.Pid] = !p.Zombie; !p.Zombie {
			check = func(p *state.Process) error { return checkLive(p, blobs) }
		}
		if err := check(p); err != nil {
			return fmt.Errorf("process %d: %w", p.Pid, err)
		}
	}
	return checkBearers(s.Processes)
}

func checkZombie(p *state.Process) error {
	status := unix.WaitStatus(p.WaitStatus)
	fatal := status.Signaled() && status.Signal() <= lastSignal
	switch status.Signal() {
	case unix.SIGCHLD, unix.SIGCONT, unix.SIGSTOP, unix.SIGTSTP, unix.SIGTTIN, unix.SIGTTOU, unix.SIGURG, unix.SIGWINCH:
		fatal = false
	}
	if !fatal && !status.Exited() || p.Memory != nil {
		return corrupt("a zombie with status %#x", p.WaitStatus)
	}
	return nil
}

func checkLive(p *state.Process, blobs int) error {
	m := p.Memory
	if m == nil || len(m.Landmarks) != landmarks || m.Own == 0 || int(m.Own) > blobs || int(m.Base) > blobs || int(m.Deltas) > blobs ||
		len(p.Limits) != 2*resources {
		return corrupt("malformed process")
	}
	if p.LeaderExited && len(p.Threads) < 2 || p.StopSignal != 0 && (p.StopSignal < uint32(unix.SIGSTOP) || p.StopSignal > uint32(unix.SIGTTOU)) {
		return corrupt("impossible run state")
	}
	var end uint64
	for _, area := range m.Areas {
		if area.Start < end || area.End <= area.Start || area.End > tracee.UserTop || (area.Start|area.End)%pageSize != 0 ||
			area.Protection > unix.PROT_READ|unix.PROT_WRITE|unix.PROT_EXEC {
			return corrupt("area at %#x", area.Start)
		}
		if len(area.Inherited) > 0 && (m.Base == 0 || area.File != 0 && !area.Segment) || len(area.Changed) > 0 && (area.Shared || area.Kernel != "") {
			return corrupt("contents of the area at %#x", area.Start)
		}
		end = area.End
	}
	for _, page := range m.Stubs {
		if !isPrivateMemory(m, page.GetAddress()) {
			return corrupt("stubs at %#x", page.GetAddress())
		}
	}
	queues := [][][]byte{p.Pending}
	for _, t := range p.Threads {
		if queues = append(queues, t.Pending); len(t.SignalStack) != signalStackSize {
			return corrupt("signal stack of thread %d", t.Tid)
		}
	}
	for _, queue := range queues {
		for _, info := range queue {
			if len(info) != tracee.SiginfoSize {
				return corrupt("pending signal")
			}
		}
	}
	for _, action := range p.Actions {
		if len(action.Sigaction) != actionSize {
			return corrupt("action of signal %d", action.Signal)
		}
	}
	return nil
}
