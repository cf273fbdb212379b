package client

import (
	"context"
	"slices"
	"sync"

	"github.com/forkyard/forkyard/api"
)

// silentHosts is one stream for a whole client, by which a gateway tells which sandboxes are on silent hosts.
// It is open while anybody waits, and until the next message after that.
type silentHosts struct {
	mu       sync.Mutex
	waiting  int
	watching bool
	// latest never changes, but for its channel being closed when it is replaced.
	latest *silenceNews
}

type silenceNews struct {
	sandboxes []string // sorted
	err       error
	outdated  chan struct{}
}

// AwaitSilence returns nil once the sandbox's host has been silent for about two seconds. That ends no call, and the host may
// still come back. Otherwise it returns when ctx ends. See Recover.
func (s *Sandbox) AwaitSilence(ctx context.Context) error {
	w := &s.client.silentHosts
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waiting++
	defer func() { w.waiting-- }()
	for ctx.Err() == nil {
		if !w.watching {
			w.watching = true
			w.publish(nil, nil)
			go w.watch(s.client)
		}
		news := w.latest
		if _, silent := slices.BinarySearch(news.sandboxes, s.ID); silent {
			return nil
		}
		w.mu.Unlock()
		select {
		case <-news.outdated:
		case <-ctx.Done():
		}
		w.mu.Lock()
		if news.err != nil {
			return news.err
		}
	}
	return ctx.Err()
}

// publish is called with mu held. err is for those who have waited until now.
func (w *silentHosts) publish(sandboxes []string, err error) {
	if w.latest != nil {
		w.latest.err = err
		close(w.latest.outdated)
	}
	w.latest = &silenceNews{sandboxes: slices.Sorted(slices.Values(sandboxes)), outdated: make(chan struct{})}
}

func (w *silentHosts) watch(c *Client) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	note := func(news *api.Silence) error {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.waiting == 0 {
			cancel()
		}
		if !news.Unchanged {
			w.publish(news.Sandboxes, nil)
		}
		return nil
	}
	err := c.retry(ctx, func(progressed func()) error {
		progressed() // a notice is worth waiting for through any outage
		stream, err := c.Yard.WatchSilence(ctx, new(api.Empty))
		if err == nil {
			err = receive(stream, note)
		}
		_ = note(new(api.Silence)) // it never fails
		return api.OlderRelease(err)
	})
	w.mu.Lock()
	defer w.mu.Unlock()
	if ctx.Err() != nil {
		err = nil // whoever has come since starts another
	}
	w.watching = false
	w.publish(nil, err)
}
