package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// Whoever waits for a batch renews none of its sandboxes, and a host sees only its own part of that wait. So the gateway tells it of the rest.

const (
	// waitNews is how often it does. A quicker batch costs nothing.
	waitNews = ledger.WaitAhead / 4
	// repeatsFor is about how long clients go on asking about the undecided.
	repeatsFor = 10 * time.Minute
)

// waiting has the running sandboxes of one try of a batch.
type waiting struct {
	mu sync.Mutex
	// hosts has their hosts' names, by id.
	hosts     map[string]string
	undecided []string
}

// noteFound is for the records that the batch is about to act on.
func (b *batch) noteFound(records []*ledger.Sandbox) {
	b.waiting.mu.Lock()
	defer b.waiting.mu.Unlock()
	for _, s := range records {
		if s.TTL > 0 && b.kind != destroying {
			owner, _ := b.members.Get(s.Incarnation)
			b.waiting.hosts[s.ID] = owner.Name
		}
	}
}

func (w *waiting) noteOutcomes(outcomes []*api.Outcome) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, o := range outcomes {
		if _, mortal := w.hosts[o.Id]; mortal && o.Failure == nil {
			w.hosts[o.Id] = o.Host
		} else if undecided(o.Failure) {
			w.undecided = append(w.undecided, o.Id)
		}
	}
}

func (w *waiting) byHost() map[string][]string {
	w.mu.Lock()
	hosts := maps.Clone(w.hosts)
	w.mu.Unlock()
	ids := map[string][]string{}
	for id, host := range hosts {
		if host != "" {
			ids[host] = append(ids[host], id)
		}
	}
	return ids
}

// stopLives stops the lives of the batch's sandboxes until end. A client repeats only the undecided part of a resume,
// on any gateway, so those that are back are kept until that part is too.
func (b *batch) stopLives(ctx context.Context) (end func()) {
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx))
	b.waiting.hosts = map[string]string{}
	go func() {
		for began := time.Now(); sleep(ctx, waitNews) == nil; {
			for host, ids := range b.waiting.byHost() {
				go b.tellOfWait(ctx, host, &api.HostBatch{Ids: ids, Waited: durationpb.New(time.Since(began))})
			}
		}
	}()
	return func() {
		if b.kind != resuming || len(b.waiting.undecided) == 0 || len(b.waiting.byHost()) == 0 {
			stop()
			return
		}
		go func() {
			defer stop()
			b.awaitRepeats(ctx, b.waiting.undecided)
		}()
	}
}

func (g *Gateway) tellOfWait(ctx context.Context, host string, news *api.HostBatch) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), ledger.WaitAhead)
	defer cancel()
	if p, ok := g.peerNamed(host); ok {
		_, _ = p.host.NoteWait(ctx, news) // the next says the same, and more
	}
}

// awaitRepeats returns once later tries have decided about those sandboxes, or have had the time to.
func (b *batch) awaitRepeats(ctx context.Context, ids []string) {
	ctx, cancel := context.WithTimeout(ctx, repeatsFor)
	defer cancel()
	open := func(s *ledger.Sandbox) bool {
		return s != nil && !s.Destroyed && !s.ResumedBy(b.req.Key) && s.Declines(resuming, b.req.Key, nil) == nil
	}
	for ids := range slices.Chunk(ids, hostBatch) {
		for b.req.Key != "" {
			if records, err := b.ledger.GetSandboxes(ctx, ids); err == nil && !slices.ContainsFunc(records, open) {
				break
			}
			if sleep(ctx, time.Second) != nil {
				return
			}
		}
	}
}
