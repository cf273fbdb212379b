package command

import (
	"sync"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/level"
)

// A fork finds its connections to the outside reset. That is its caller's wish, and interrupts no ordinary command. But a grader's fork
// stands for the sandbox that had them, so a first result with a bound is interrupted if a program has met such a reset.
// See journal/bugs/forks-that-lose-outside-connections.md.

const resetMet = "a program has used or closed a connection to the outside that its sandbox's fork had reset"

// Resets follows those sockets from a fork until its first result.
type Resets struct {
	mu    sync.Mutex
	state ForkResets
	// epoll, if there are sockets, has all that are still open, and keeps none open. It shows whose errors have yet to be read.
	epoll, sockets int
}

func (r *Resets) restore(saved *CommandTable, child bool) {
	r.state = saved.GetForkResets()
	if child && r.state == ForkResets_FORK_RESETS_NONE && saved.GetUnreported().GetConnectionCut() {
		r.state = ForkResets_FORK_RESETS_UNMET
	}
}

// Watch is for each such socket of a restore.
func (r *Resets) Watch(socket int) (err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.state != ForkResets_FORK_RESETS_UNMET {
		return nil
	}
	if r.sockets == 0 {
		if r.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
			return err
		}
	}
	r.sockets++
	return unix.EpollCtl(r.epoll, unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{})
}

// Review reports whether a program has met a reset. It must come before the programs are killed, as that closes their sockets.
func (r *Resets) Review() (met bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.sockets > 0 && r.unreadLocked() < r.sockets {
		r.state = ForkResets_FORK_RESETS_MET
	}
	return r.state == ForkResets_FORK_RESETS_MET
}

func (r *Resets) unreadLocked() (unread int) {
	events := make([]unix.EpollEvent, r.sockets)
	n, _ := unix.EpollWait(r.epoll, events, 0) // it does not wait, so no signal cuts it short
	for _, event := range events[:max(n, 0)] {
		if event.Events&unix.EPOLLERR != 0 {
			unread++
		}
	}
	return unread
}

func (r *Resets) toSave(at level.Level) ForkResets {
	r.mu.Lock()
	defer r.mu.Unlock()
	if at < level.Five {
		return ForkResets_FORK_RESETS_NONE
	}
	return r.state
}

// unwatch is for the end of a jail, and with forGood for a result that has been sent.
func (r *Resets) unwatch(forGood bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.sockets > 0 {
		closeAll(r.epoll)
	}
	r.sockets = 0
	if forGood {
		r.state = ForkResets_FORK_RESETS_NONE
	}
}
