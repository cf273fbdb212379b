package gateway

import (
	"testing"

	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger"
)

func TestAHostThatHasFinishedTakesOverAResume(t *testing.T) {
	for name, c := range map[string]struct {
		batch client.Batch
		want  string
	}{
		"where any host will do":    {client.Batch{Host: "a", OrElsewhere: true}, "c"},
		"not from a host that must": {client.Batch{Host: "a"}, "a"},
		"not if it is avoided":      {client.Batch{Host: "a", OrElsewhere: true, Avoid: []string{"c"}}, "a"},
	} {
		t.Run(name, func(t *testing.T) {
			y, ctx := newYard(t), t.Context()
			y.addHost("c", nil)
			c.batch.Sandboxes = must(y.save(&ledger.Snapshot{ID: "s"}).Fork(ctx, 4, client.Options{Host: "b"}))
			must(y.Pause(ctx, client.Batch{Sandboxes: c.batch.Sandboxes}))
			must(0, y.gateway.members.Refresh(ctx))
			y.hosts["b"].behind.Store(1 << 30)
			y.hosts["a"].behind.Store(3)
			if c.want == "c" {
				y.hosts["a"].behind.Store(1 << 30)
			}
			for _, outcome := range must(y.Resume(ctx, c.batch)) {
				if record := must(y.ledger.GetSandbox(ctx, outcome.Id)); record.Incarnation != y.hosts[c.want].self.ID || record.Epoch != 2 {
					t.Errorf("%s is on %s, in epoch %d", record.ID, record.Incarnation, record.Epoch)
				}
			}
		})
	}
}
