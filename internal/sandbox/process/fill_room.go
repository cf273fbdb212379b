package process

import (
	"context"
	"errors"
	"time"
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
	if bytes < leastLargeCall/2 {
		return func() {}, nil
	}
	return r.ask(LargeCall{Bytes: bytes, OfDisk: true})
}

func (r fillRoom) GoOn() error {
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
