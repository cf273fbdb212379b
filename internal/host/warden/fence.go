package warden

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
)

// Grace is the longest that sandboxes can outlive a deadline. Whoever takes
// over must wait for longer than this beyond the term.
const Grace = 1500 * time.Millisecond

// An Instant is a reading of CLOCK_BOOTTIME. Nobody can set that clock, and it
// runs on while the machine sleeps.
type Instant time.Duration

// Now reads the clock.
func Now() Instant {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // cannot fail for this clock
	return Instant(now.Nano())
}

// These messages are no deadlines.
const (
	// pulse says that the daemon and lazyfs are at work.
	pulse Instant = -1 - iota
	// A thaw cuts system calls short, and only the daemon can hide that. So after each freeze the warden
	// asks it to takeOver, does not thaw before it has tookOver, and says when it has thawed.
	takeOver
	tookOver
	thawed
)

// send waits out a shortage of memory. Each message is one Instant.
func send(conn *os.File, at Instant) error {
	for {
		_, err := conn.Write(binary.LittleEndian.AppendUint64(nil, uint64(at)))
		if !errors.Is(err, unix.ENOBUFS) && !errors.Is(err, unix.ENOMEM) {
			return err
		}
		time.Sleep(tick)
	}
}

func receive(conn *os.File) (Instant, error) {
	var message [8]byte
	_, err := conn.Read(message[:])
	return Instant(binary.LittleEndian.Uint64(message[:])), err
}

func hasMessage(conn *os.File) (has bool) {
	raw, _ := conn.SyscallConn() // fails only for a nil file
	_ = raw.Control(func(fd uintptr) {
		n, _, _ := unix.Recvfrom(int(fd), make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
		has = n > 0
	})
	return has
}

// tick bounds each wait, since Go's timers stand still while the machine sleeps.
const tick = 100 * time.Millisecond

// enforce keeps sandboxes frozen whenever the daemon's last deadline has passed.
// Once there has been a pulse, it gives up when there is none for wedgedAfter.
func enforce(daemon, backstop *os.File, sandboxes *cgroup.Group, wedgedAfter time.Duration) error {
	// Silence counts only while we listen: not while the machine sleeps, or we are stopped too.
	var silence time.Duration
	pulsing := false
	var deadline Instant // zero until the first: there are no sandboxes before that
	frozen, takenOver := false, false
	for {
		wait := tick
		if left := time.Duration(deadline - Now()); left > 0 {
			wait = min(wait, left)
		}
		if err := daemon.SetReadDeadline(time.Now().Add(wait)); err != nil {
			return err
		}
		next, err := receive(daemon)
		switch {
		case err == nil && next > 0:
			deadline = next
		case err == nil && next == tookOver:
			takenOver = true
		case err == nil:
			silence, pulsing = 0, true
		case !errors.Is(err, os.ErrDeadlineExceeded):
			return fmt.Errorf("fence: %w", err)
		case pulsing:
			if silence += wait; silence > wedgedAfter {
				return fmt.Errorf("the daemon or lazyfs has been wedged for %v", wedgedAfter)
			}
		}
		expired := deadline != 0 && Now() >= deadline
		switch {
		case expired && !frozen && hasMessage(daemon): // if we have stood still, it may be a later deadline
			continue
		case expired && !frozen:
			takenOver = false
			if err = sandboxes.Freeze(); err == nil {
				err = errors.Join(send(backstop, allFrozen), send(daemon, takeOver))
			}
			slog.Warn("the host's lease has expired: freezing its sandboxes")
		case !expired && frozen && takenOver:
			slog.Info("the host's lease is renewed: thawing its sandboxes")
			if err = errors.Join(backstop.SetReadDeadline(time.Now().Add(wedgedAfter)), arm(backstop, deadline)); err == nil {
				err = sandboxes.Thaw()
			}
			if err == nil {
				err = send(daemon, thawed)
			}
		default:
			continue
		}
		if err != nil {
			return fmt.Errorf("fence: %w", err)
		}
		frozen = expired
	}
}

// Fence is the daemon's end of the fence. It sends each deadline to the warden and to the backstop.
type Fence struct {
	warden, backstop *os.File
	deadline         atomic.Int64

	mu       sync.Mutex
	extended chan struct{} // closed and replaced by Extend
	// freeze is what OnFreeze was given.
	freeze func() (release func())
}

func newFence(warden, backstop *os.File) *Fence {
	f := &Fence{warden: warden, backstop: backstop, extended: make(chan struct{}), freeze: func() func() { return func() {} }}
	go f.listen()
	return f
}

// OnFreeze has freeze called whenever the warden has frozen the sandboxes. It does not thaw them before
// that has returned. release is called once it has, and may still be running at the next freeze.
func (f *Fence) OnFreeze(freeze func() (release func())) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.freeze = freeze
}

func (f *Fence) listen() {
	var over chan struct{}
	for {
		message, err := receive(f.warden)
		if err != nil {
			return // the warden is gone, and its death signal is on its way
		}
		f.mu.Lock()
		switch message {
		case takeOver:
			over = make(chan struct{})
			go f.takeOver(f.freeze, over)
		case thawed:
			close(over)
		}
		f.mu.Unlock()
	}
}

func (f *Fence) takeOver(freeze func() (release func()), over <-chan struct{}) {
	release := freeze()
	_ = send(f.warden, tookOver) // fails only if the warden is gone
	<-over
	release()
}

// Extend lets sandboxes run for term beyond sent, the moment at which a renewal
// that has now succeeded was sent.
func (f *Fence) Extend(sent Instant, term time.Duration) error {
	deadline := sent + Instant(term)
	f.mu.Lock()
	defer f.mu.Unlock()
	if deadline <= max(Now(), Instant(f.deadline.Load())) {
		return nil
	}
	tell := send
	if f.deadline.Load() == 0 {
		tell = arm
	}
	if err := tell(f.backstop, deadline); err != nil {
		return err
	}
	f.deadline.Store(int64(deadline))
	close(f.extended)
	f.extended = make(chan struct{})
	// A warden that has been stopped for so long that its socket is full holds us
	// here until the timer fires.
	return send(f.warden, deadline)
}

// PulseInterval is how often a daemon should call Pulse.
const PulseInterval = 2 * time.Second

// Pulse tells the warden that neither of its children is wedged, whether or not etcd answers.
func (f *Fence) Pulse() {
	_ = send(f.warden, pulse) // the next may get through
}

// Open reports whether the host may run sandboxes and answer for them.
func (f *Fence) Open() bool { return Now() < Instant(f.deadline.Load()) }

// Wait returns once the fence is open, or ctx has ended.
func (f *Fence) Wait(ctx context.Context) error {
	for !f.Open() {
		f.mu.Lock()
		extended := f.extended
		f.mu.Unlock()
		if f.Open() {
			break
		}
		select {
		case <-extended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
