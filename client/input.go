package client

import (
	"bytes"
	"context"
	"maps"
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
)

// A fault can hold input up and break no connection. Then only the caller knows that it was on its way, and only the
// host that it was wanted. So the caller times each input, and tells the host. See journal/bugs/input-held-by-an-outage.md.

const (
	// Input that reaches its host within roundTrip has lost no time.
	roundTrip = 250 * time.Millisecond
	// mostFeeds is how many commands a client remembers, before it forgets those whose end it has not followed.
	mostFeeds = 1024
)

// A feed is what a client knows of one command's input. Its fields are guarded by feeds.mu.
type feed struct {
	// sending has when each input that is under way was sent. Its key is closed when that call ends.
	sending map[chan struct{}]time.Time
	// missed is when the first input was sent that was slow, and may have come after the command's end.
	missed time.Time
	// delayed is the total of InputRequest.delayed_us.
	delayed time.Duration
	// amended is the host's account of a command that had ended when it heard of a delay.
	amended *api.Stalled
	used    time.Time
}

type feedKey struct{ sandbox, command string }

// feeds belongs to the client, as input and output may go through different handles of one sandbox.
type feeds struct {
	mu  sync.Mutex
	all map[feedKey]*feed
}

// begin notes that input is being sent. Call end when its call has ended, with whether the input may have missed the command.
func (fs *feeds) begin(key feedKey) (f *feed, end func(mayHaveMissed bool)) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if f = fs.all[key]; f == nil {
		if len(fs.all) >= mostFeeds {
			maps.DeleteFunc(fs.all, func(_ feedKey, old *feed) bool { return len(old.sending) == 0 && time.Since(old.used) > time.Minute })
		}
		f = &feed{sending: map[chan struct{}]time.Time{}}
		fs.all[key] = f
	}
	done, sent := make(chan struct{}), time.Now()
	f.sending[done] = sent
	return f, func(mayHaveMissed bool) {
		defer close(done)
		fs.mu.Lock()
		defer fs.mu.Unlock()
		delete(f.sending, done)
		f.used = time.Now()
		if mayHaveMissed && time.Since(sent) >= time.Second && f.missed.IsZero() {
			f.missed = sent
		}
		if len(f.sending) == 0 && f.missed.IsZero() && f.delayed == 0 && fs.all[key] == f {
			delete(fs.all, key)
		}
	}
}

// Input writes to the stdin of a command started with KeepStdin or a pty, and then closes it if asked.
// If the input is slow to arrive, the command's result counts that as lost time.
func (s *Sandbox) Input(ctx context.Context, command string, data []byte, thenClose bool) error {
	f, end := s.client.feeds.begin(feedKey{s.ID, command})
	var onTheWay time.Duration
	_, err := changeCall(ctx, s, func(ctx context.Context, req *api.InputRequest) (*api.GuestResponse, error) {
		sent := time.Now()
		res, err := s.client.Guest.Input(ctx, req)
		if err == nil && res.HandledUs != nil { // a host of 0.2.0 does not say
			onTheWay = time.Since(sent) - time.Duration(res.GetHandledUs())*time.Microsecond
		}
		return res, err
	}, &api.InputRequest{Target: s.Target(), Command: command, Data: bytes.Clone(data), Close: thenClose})
	if onTheWay > roundTrip {
		err = s.reportDelay(ctx, command, f, onTheWay)
	}
	kind := api.KindOf(err)
	// A close succeeds even after the end. And the exit may have left the host just before this try interrupted the command.
	end(err == nil && thenClose || kind == api.Invalid || kind == api.Interrupted || kind == api.Unavailable && ctx.Err() == nil)
	return err
}

func (s *Sandbox) reportDelay(ctx context.Context, command string, f *feed, delay time.Duration) error {
	mu := &s.client.feeds.mu
	mu.Lock()
	f.delayed += delay
	req := &api.InputRequest{Target: s.Target(), Command: command, DelayedUs: f.delayed.Microseconds()}
	mu.Unlock()
	res, err := guestCall(ctx, s, s.client.Guest.Input, req)
	mu.Lock()
	defer mu.Unlock()
	if res.GetStalled().GetSinceStartUs() >= f.amended.GetSinceStartUs() && res.GetStalled() != nil {
		f.amended = res.Stalled
	}
	return err
}

// reviewInput adds to a command's exit what its input has cost it, as far as the host learns that only afterwards.
// It reports whether that has interrupted the command.
func (s *Sandbox) reviewInput(ctx context.Context, command string, exit *api.Exit) bool {
	fs, key := &s.client.feeds, feedKey{s.ID, command}
	fs.mu.Lock()
	f := fs.all[key]
	delete(fs.all, key)
	if f == nil || exit.Stalled == nil || exit.Stalled.Interrupted {
		fs.mu.Unlock()
		return false
	}
	sending, firstSent := maps.Clone(f.sending), f.missed
	fs.mu.Unlock()

	for _, sent := range sending {
		if firstSent.IsZero() || sent.Before(firstSent) {
			firstSent = sent
		}
	}
	if exit.WantedInput && !firstSent.IsZero() && s.wasStarved(ctx, command, time.Since(firstSent)) {
		exit.Stalled.Interrupted, exit.Stalled.Reason = true, inputHeldUp
		return true
	}
	for done, sent := range sending {
		if time.Since(sent) <= roundTrip {
			continue
		}
		select {
		case <-done:
		case <-ctx.Done(): // in doubt it has
			exit.Stalled.Interrupted, exit.Stalled.Reason = true, inputHeldUp
			return true
		}
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if f.amended != nil {
		f.amended.QueueUs = max(f.amended.QueueUs, exit.Stalled.QueueUs) // the gateway adds the wait to start
		f.amended.TotalUs = max(f.amended.TotalUs, f.amended.Excused().Microseconds())
		exit.Stalled = f.amended
	}
	return exit.Stalled.Interrupted
}

const inputHeldUp = "its input was held up on the way"

// wasStarved tells the host of input that was on its way while a command ended for want of it, which interrupts that.
func (s *Sandbox) wasStarved(ctx context.Context, command string, held time.Duration) bool {
	req := &api.InputRequest{Target: s.Target(), Command: command, HeldUs: held.Microseconds()}
	_, err := sandboxCall(ctx, s, s.client.Guest.Input, req)
	return err != nil && api.KindOf(err) != api.NotFound // in doubt it was
}
