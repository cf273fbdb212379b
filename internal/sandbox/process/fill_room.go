package process

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

var errGaveWay = errors.New("the copy was waiting for room, and its thread is to stop")

// A fillRoom admits the copy that a thread waits for as it would that thread's own large write. The thread cannot stop
// meanwhile, and a pause may be what makes room. So the copy gives way, and the thread begins again afterwards.
type fillRoom struct {
	ctx     context.Context
	sandbox *Sandbox
	tid     int
}

func (r fillRoom) Admit(bytes uint64) (done func(), err error) {
	if done, ok := admittedAhead.Load(r.tid); ok {
		return done.(context.CancelFunc), nil
	}
	if bytes < leastLargeCall/2 {
		return func() {}, nil
	}
	return r.ask(LargeCall{Bytes: bytes, OfDisk: true})
}

func (r fillRoom) GoOn() error {
	if _, ok := admittedAhead.Load(r.tid); ok {
		return nil
	}
	_, err := r.ask(LargeCall{OfDisk: true})
	return err
}

func (r fillRoom) ask(call LargeCall) (done func(), err error) {
	admit := r.sandbox.admitter.Load()
	if admit == nil {
		return func() {}, nil
	}
	if done = (*admit)(call, r.wait); done == nil {
		return nil, errGaveWay
	}
	return done, nil
}

func (r fillRoom) wait() bool {
	time.Sleep(largeCallPoll)
	return r.ctx.Err() == nil && !r.sandbox.gate.giveWayFor(r.tid, func() {})
}

// admittedAhead has what ends the admission of each thread that admitFillAhead has let go on, by its id on the host.
var admittedAhead sync.Map

// admitFillAhead is for a thread that will hold the original's lock during its fill. Siblings that wait for that lock cannot be
// stopped, and so cannot be moved to make room. So it waits now, and not then. If it returns false, it has called answer.
func (s *Sandbox) admitFillAhead(up CopyUp, answer func(unix.Errno)) bool {
	admit := s.admitter.Load()
	if _, again := admittedAhead.Load(up.TID); again || admit == nil || up.Size < leastLargeCall/2 || !s.willBeCopied(up) {
		return true
	}
	giveWay := sync.OnceFunc(func() {
		s.calledOff.Store(up.TID, nil)
		answer(unix.EINTR)
	})
	began := observe(up.TID).call
	isInItsCall := func() bool {
		time.Sleep(largeCallPoll)
		o := observe(up.TID)
		return !hasExited(up.TID) && (!o.blocked || o.call.nr == began.nr && o.call.args == began.args)
	}
	done := (*admit)(LargeCall{Bytes: up.Size, OfDisk: true}, func() bool { return isInItsCall() && !s.gate.giveWayFor(up.TID, giveWay) })
	if done == nil {
		giveWay()
		return false
	}
	ctx, end := context.WithTimeout(context.Background(), longestPledge)
	admittedAhead.Store(up.TID, end)
	go func() {
		defer done()
		defer end()
		defer admittedAhead.Delete(up.TID)
		for ctx.Err() == nil && isInItsCall() { // its fill ends that, unless it never comes
		}
	}()
	return true
}

// willBeCopied is false of a file that is dense enough to be cloned, which takes no room.
func (s *Sandbox) willBeCopied(up CopyUp) bool {
	file := s.fileBeingCopied(up.TID, up.Ino)
	if file == nil {
		return false
	}
	defer file.Close()
	info, err := file.Stat()
	return err == nil && !snapshot.IsWorthCloning(info.Size(), int64(up.Size))
}
