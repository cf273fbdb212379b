package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// A host is silent once it has missed a renewal and then a ping, which is about 2 s after it was last heard. Either alone says little:
// every host renews late after an election in etcd. One that a janitor suspects is silent too, as no call is sent there.
// This is only a notice to callers, and ends nothing.

// isLate reports whether a host has missed a renewal.
func isLate(members *ledger.Members, s ledger.Status) bool {
	return members.Refreshed().Sub(s.Heard) > 5*ledger.RenewInterval/4
}

// silences looks for silent hosts while any caller is watching.
type silences struct {
	gateway *Gateway

	mu       sync.Mutex
	watchers int
	stop     context.CancelFunc
	// latest never changes. changed is closed when it is replaced.
	latest  *api.Silence
	changed chan struct{}
}

// WatchSilence implements Yard.
func (s *silences) WatchSilence(ctx context.Context, _ *api.Empty, out *connect.ServerStream[api.Silence]) error {
	defer s.join()()
	stream := keepAlive(out.Send, &api.Silence{Unchanged: true})
	defer stream.close()
	for {
		s.mu.Lock()
		latest, changed := s.latest, s.changed
		s.mu.Unlock()
		if err := stream.send(latest); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *silences) join() (leave func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.watchers++; s.watchers == 1 {
		ctx, stop := context.WithCancel(context.Background())
		s.stop, s.latest, s.changed = stop, new(api.Silence), make(chan struct{})
		go s.watch(ctx)
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.watchers--; s.watchers == 0 {
			s.stop()
		}
	}
}

// watch follows each late host by itself, so that one's pings do not delay the notice of another.
func (s *silences) watch(ctx context.Context) {
	followed := map[ledger.IncarnationID]bool{}
	silent := map[ledger.IncarnationID][]string{}
	type finding struct {
		host      ledger.IncarnationID
		sandboxes []string
	}
	findings, look := make(chan finding), time.NewTicker(pingInterval/5)
	defer look.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case f := <-findings:
			delete(followed, f.host)
			if !slices.Equal(silent[f.host], f.sandboxes) {
				silent[f.host] = f.sandboxes
				if len(f.sandboxes) == 0 {
					delete(silent, f.host)
				}
				s.publish(ctx, slices.Concat(slices.Collect(maps.Values(silent))...))
			}
		case <-look.C:
			hosts := slices.Collect(maps.Keys(silent))
			for _, host := range s.gateway.members.List() {
				if host.Role == ledger.Host && (host.State != ledger.Live || isLate(s.gateway.members, host)) {
					hosts = append(hosts, host.ID)
				}
			}
			for _, id := range hosts {
				if followed[id] {
					continue
				}
				followed[id] = true
				go func(known []string) {
					select {
					case findings <- finding{id, s.sandboxesIfSilent(ctx, id, known)}:
					case <-ctx.Done():
					}
				}(silent[id])
			}
		}
	}
}

// sandboxesIfSilent takes half a second. known is what it last gave.
func (s *silences) sandboxesIfSilent(ctx context.Context, id ledger.IncarnationID, known []string) []string {
	g := s.gateway
	host, _ := g.members.Get(id)
	if host.State == ledger.Fenced || host.State == ledger.Live && !isLate(g.members, host) {
		return nil
	}
	pinging, cancel := context.WithTimeout(ctx, 2*pingInterval)
	defer cancel()
	answered := host.State == ledger.Live && g.ping(pinging, host) == nil
	<-pinging.Done()
	if now, _ := g.members.Get(id); answered || now.Beat > host.Beat {
		return nil
	}
	// It gets no new sandboxes once it has been silent for a while, so etcd need not be asked again.
	if len(known) > 0 && g.members.Refreshed().Sub(host.Heard) > 2*silence {
		return known
	}
	reading, cancel := context.WithTimeout(ctx, lostAfter)
	defer cancel()
	owned, err := g.ledger.OwnedBy(reading, id)
	if err != nil {
		return known
	}
	return owned
}

func (s *silences) publish(ctx context.Context, sandboxes []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if ctx.Err() == nil {
		close(s.changed)
		s.latest, s.changed = &api.Silence{Sandboxes: sandboxes}, make(chan struct{})
	}
}
