package gateway

import (
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger"
)

// GD-6
func TestAnImagePassesOnNoNetworkAndNoServices(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	wide := &api.Spec{Network: &api.Network{Open: true, Allow: []string{"10.0.0.0/8"}}, Services: map[string]*api.Service{"s": {Url: "http://s.invalid"}}}
	y.save(&ledger.Snapshot{ID: "s", Spec: wide})
	must(y.Yard.NameImage(ctx, &api.NameImageRequest{Name: "published", Snapshot: "s"}))
	snap := must(y.ledger.GetSnapshot(ctx, "s"))
	y.commit(ledger.Commit{Holders: []ledger.Record{snap}, Put: []ledger.Record{&ledger.Image{Name: "stored-before", Spec: wide, Root: snap.Root}}})
	for _, name := range []string{"published", "stored-before"} {
		if got := y.record(must(y.Create(ctx, name))).Spec; got.Network.GetOpen() || len(got.Network.GetAllow())+len(got.Services) > 0 {
			t.Errorf("unasked, a sandbox of %s has %v", name, got)
		}
		if got := y.record(must(y.Create(ctx, name, client.Options{Spec: wide}))).Spec; !got.Network.GetOpen() || len(got.Services) != 1 {
			t.Errorf("though asked, a sandbox of %s has %v", name, got)
		}
	}
}
