package warden

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// The backstop keeps rule 5 if the warden cannot run. A kernel timer kills it Grace after the daemon's last deadline,
// unless the warden has said that the sandboxes are frozen. Its death, of any cause, makes the kernel kill the daemon, and
// every sandbox dies with that. It is a process of its own since only a timer's owner can call it off, and the daemon may
// be standing still. test/model/fence.pml has the protocol.

// These are the backstop's messages beside deadlines.
const (
	// allFrozen is the warden's word. It holds until the warden sends a deadline.
	allFrozen Instant = -100 - iota
	// armed answers the daemon's first deadline and each of the warden's. No sandbox starts or thaws before that.
	armed
)

// A backstop is the warden's hold on that process.
type backstop struct {
	// daemons and wardens are sockets to it. lifeline is a pipe whose other end only it has.
	daemons, wardens, lifeline *os.File
	process                    *os.Process
	ended                      chan error
}

var errBackstop = errors.New("the backstop has ended, as it does if the lease expires and the warden has not frozen the sandboxes in time")

// startBackstop leaves it in the warden's cgroup, where the host's own limit on memory cannot stall it. Close it even after an error.
func startBackstop(config Config, groups *groups) (*backstop, error) {
	b := &backstop{ended: make(chan error, 1)}
	var theirs backstop
	defer theirs.close()
	var errs [3]error
	b.daemons, theirs.daemons, errs[0] = socketPair(unix.SOCK_SEQPACKET)
	b.wardens, theirs.wardens, errs[1] = socketPair(unix.SOCK_SEQPACKET)
	b.lifeline, theirs.lifeline, errs[2] = os.Pipe()
	err := errors.Join(errs[:]...)
	if err == nil {
		b.process, err = spawn("backstop", config.Backstop, groups, groups.heap, b.ended, []*os.File{theirs.daemons, theirs.wardens, theirs.lifeline})
	}
	return b, err
}

// close also ends the process.
func (b *backstop) close() {
	_, _, _ = b.daemons.Close(), b.wardens.Close(), b.lifeline.Close() // nothing is buffered
	if b.process != nil {
		_ = b.process.Kill() // it may have ended already
	}
}

// explain adds to a daemon's death that the backstop's has caused it, if it has.
func (b *backstop) explain(death error) error {
	if death != nil {
		select {
		case cause := <-b.ended:
			return errors.Join(death, errBackstop, cause)
		case <-time.After(tick / 2):
		}
	}
	return death
}

// RunBackstop is the whole of that process.
func RunBackstop() error {
	files := inherit(3)
	defer files[2].Close() // the lifeline
	keepInMemory()
	timer, err := newKillTimer()
	if err != nil {
		return err
	}
	if err := serveBackstop(files[0], files[1], timer.set); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// serveBackstop returns once the daemon or the warden has hung up.
func serveBackstop(daemon, warden *os.File, setTimer func(Instant) error) error {
	var mu sync.Mutex
	var latest Instant
	frozen := false
	take := func(from *os.File, message Instant) error {
		mu.Lock()
		defer mu.Unlock()
		if latest = max(latest, message); from == warden {
			frozen = message == allFrozen
		}
		if frozen {
			return setTimer(0)
		}
		return setTimer(latest + Instant(Grace))
	}
	ended := make(chan error, 2)
	for _, from := range []*os.File{daemon, warden} {
		go func() {
			for first := true; ; first = false {
				message, err := receive(from)
				if err == nil {
					err = take(from, message)
				}
				if err == nil && message != allFrozen && (first || from == warden) {
					err = send(from, armed)
				}
				if err != nil {
					ended <- err
					return
				}
			}
		}()
	}
	return <-ended
}

// arm returns once the backstop's timer is running.
func arm(backstop *os.File, deadline Instant) error {
	err := send(backstop, deadline)
	if err == nil {
		_, err = receive(backstop)
	}
	if err != nil {
		return fmt.Errorf("the backstop does not answer: %w", err)
	}
	return nil
}

// dieWith has the kernel kill this process when the other end of a pipe is closed, even if this one is stopped.
func dieWith(lifeline int) error {
	unix.CloseOnExec(lifeline)
	_, owner := unix.FcntlInt(uintptr(lifeline), unix.F_SETOWN, os.Getpid())
	_, signal := unix.FcntlInt(uintptr(lifeline), unix.F_SETSIG, int(unix.SIGKILL))
	_, async := unix.FcntlInt(uintptr(lifeline), unix.F_SETFL, unix.O_ASYNC)
	return errors.Join(owner, signal, async)
}

// keepInMemory keeps a machine that is short of memory from evicting the code that this process has run.
func keepInMemory() {
	_ = unix.Mlockall(unix.MCL_CURRENT | unix.MCL_ONFAULT) // without it a host is only likelier to be killed then
}
