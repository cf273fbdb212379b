package clustertest

import (
	"context"
	"fmt"
	"time"

	"github.com/forkyard/forkyard/client"
)

// moveQueue is how long a move waits for a host that is far too busy.
const moveQueue = 5 * time.Minute

// A Mover captures and restores the programs of one sandbox in each of the ways that a cluster of two hosts has.
type Mover struct {
	Client *client.Client
	// Box is the sandbox that the programs have got to.
	Box *client.Sandbox
}

// Fork carries on in a child on the other host, with neither its parent nor its snapshot left.
func (m *Mover) Fork(ctx context.Context) error {
	snapshot, err := m.Box.Snapshot(ctx)
	if err != nil {
		return err
	}
	if err := m.Box.Destroy(ctx); err != nil {
		return err
	}
	from := m.Box.Host()
	children, err := snapshot.Fork(ctx, 1, m.elsewhere())
	if err != nil {
		return err
	}
	m.Box = children[0]
	if err := snapshot.Delete(ctx); err != nil {
		return err
	}
	return m.hasLeft(from)
}

// Pause resumes on the other host.
func (m *Mover) Pause(ctx context.Context) error {
	if err := m.Box.Pause(ctx); err != nil {
		return err
	}
	from := m.Box.Host()
	if err := m.Box.Resume(ctx, m.elsewhere()); err != nil {
		return err
	}
	return m.hasLeft(from)
}

// Park wakes the sandbox again.
func (m *Mover) Park(ctx context.Context) error {
	if err := m.Box.Park(ctx); err != nil {
		return err
	}
	_, err := m.Box.Stat(ctx, "/") // any call wakes it
	return err
}

// Snapshot runs on in the parent. The next capture is then of changes only.
func (m *Mover) Snapshot(ctx context.Context) error {
	snapshot, err := m.Box.Snapshot(ctx)
	if err != nil {
		return err
	}
	return snapshot.Delete(ctx)
}

// Offload leaves the programs running, without the memory that they have written.
func (m *Mover) Offload(ctx context.Context) error {
	_, err := m.Client.Park(ctx, client.Batch{Sandboxes: []*client.Sandbox{m.Box}, Offload: true})
	return err
}

func (m *Mover) elsewhere() client.Options {
	other := map[string]string{"host0": "host1", "host1": "host0"}
	return client.Options{Host: other[m.Box.Host()], Queue: moveQueue}
}

func (m *Mover) hasLeft(host string) error {
	if m.Box.Host() == host {
		return fmt.Errorf("it is still on %q", host)
	}
	return nil
}

// CollectMeanwhile collects garbage until the test ends. That keeps the store small, and moves what programs run on from under them.
func (c *Cluster) CollectMeanwhile() {
	ctx, done := c.t.Context(), make(chan struct{})
	c.t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(20 * time.Second):
			}
			if _, err := c.Collect(ctx); err != nil && ctx.Err() == nil {
				c.t.Errorf("collecting: %v", err)
			}
		}
	}()
}
