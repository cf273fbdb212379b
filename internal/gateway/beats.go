package gateway

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
)

// A fault can hold a program's input up and break no connection: a partition, or a gateway that stands still. Silence
// alone shows nothing, as callers are often silent. So a gateway keeps talking to the host while such input is possible.

// A beatingSender sends a forwarded connection's data, and an empty message whenever there has been none for api.BeatInterval.
type beatingSender struct {
	mu    sync.Mutex
	out   func(*api.DialRequest) error
	timer *time.Timer // nil once it has stopped
}

func keepBeating(out func(*api.DialRequest) error) *beatingSender {
	s := &beatingSender{out: out}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.timer = time.AfterFunc(api.BeatInterval, func() { _ = s.send(&api.DialRequest{}) }) // the stream's reader hears of a failure
	return s
}

func (s *beatingSender) send(req *api.DialRequest) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.timer == nil {
		return net.ErrClosed
	}
	err := s.out(req)
	if err == nil {
		s.timer.Reset(api.BeatInterval)
	}
	return err
}

func (s *beatingSender) stop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.timer.Stop()
	s.timer = nil
}

// timeSilence pings a host for as long as a call to it is slow. The function that it returns ends that, and gives the
// longest time for which the gateway has not heard from the host, or has itself stood still.
func timeSilence(ctx context.Context, ping func(context.Context) error) (longest func() time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	var mu sync.Mutex
	var silence time.Duration
	heard := time.Now()
	hear := func() time.Duration {
		mu.Lock()
		defer mu.Unlock()
		silence = max(silence, time.Since(heard))
		heard = time.Now()
		return silence
	}
	pinging := time.AfterFunc(api.BeatInterval, func() {
		for wait := time.Duration(0); sleep(ctx, wait) == nil; wait = api.BeatInterval {
			if ping(ctx) == nil {
				hear()
			}
		}
	})
	return func() time.Duration {
		pinging.Stop()
		cancel()
		return hear()
	}
}

// inputOn passes input to its host. If a fault has held it up since it reached this machine, the host is told, as it is by a client's retry.
func (g guest) inputOn(ctx context.Context, p *peer, req *api.InputRequest) (*api.GuestResponse, error) {
	began := time.Now()
	longestSilence := timeSilence(ctx, func(ctx context.Context) error {
		status, _ := g.members.Get(p.id)
		return g.ping(ctx, status)
	})
	res, err := p.guest.Input(ctx, req)
	silence := longestSilence()
	if err != nil || res.HandledUs == nil || !feedsCommand(req) {
		return res, err
	}
	// Time for which the host already had the input has not kept it from the command.
	held := min(silence, time.Since(began)-time.Duration(res.GetHandledUs())*time.Microsecond)
	if held < api.LongestSilence {
		return res, nil
	}
	target := &api.Target{Sandbox: req.Target.Sandbox, Generation: res.Generation, Key: newKey()}
	_, err = p.guest.Input(ctx, &api.InputRequest{Target: target, Command: req.Command, HeldUs: time.Since(began).Microseconds()})
	if kind := api.KindOf(err); kind == api.Interrupted || kind == api.Invalid { // the command has ended, and its result has the verdict
		err = nil
	}
	return res, err
}

// feedsCommand is false for a call that only reports a delay.
func feedsCommand(req *api.InputRequest) bool { return len(req.Data) > 0 || req.Close }
