package gateway

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

const maxGrafts, maxGraftPath = 16, 4096

// cleanGrafts also puts each before those beneath it.
func cleanGrafts(grafts []*api.Graft) error {
	if len(grafts) > maxGrafts {
		return invalid("a fork takes at most %d grafts", maxGrafts)
	}
	seen := map[string]bool{}
	for _, graft := range grafts {
		for i, name := range []*string{&graft.Path, &graft.SourcePath} {
			if i > 0 && *name == "" {
				continue
			}
			if !path.IsAbs(*name) || len(*name) >= maxGraftPath {
				return invalid("a graft's path must be absolute, and under %d bytes: %.80q", maxGraftPath, *name)
			}
			*name = path.Clean(*name)
		}
		switch top, _, _ := strings.Cut(graft.Path[1:], "/"); {
		case slices.Contains([]string{"", "dev", "proc", "sys"}, top):
			return invalid("nothing can be grafted at %s", graft.Path)
		case seen[graft.Path]:
			return invalid("two grafts are at %s", graft.Path)
		case checkID("snapshot", graft.GetSnapshot()) != nil && checkImageName(graft.GetImage()) != nil:
			return invalid("the graft at %s names no snapshot or image", graft.Path)
		}
		seen[graft.Path] = true
	}
	slices.SortFunc(grafts, func(a, b *api.Graft) int { return strings.Compare(a.Path, b.Path) })
	return nil
}

// graftedSource is source with the fork's grafts. A host makes a snapshot of that, unless there is one already.
func (g *Gateway) graftedSource(ctx context.Context, req *api.ForkRequest) (source, error) {
	from, err := g.source(ctx, req)
	ask := &api.GraftRequest{Onto: &api.Graft{Source: &api.Graft_Snapshot{Snapshot: req.GetSnapshot()}}, Grafts: req.Grafts}
	if containers := req.Spec.GetContainers(); len(containers) > 0 {
		ask.Grafts, ask.Containers = containerGrafts(containers), true
	}
	if err != nil || len(ask.Grafts) == 0 {
		return from, err
	}
	err = cleanGrafts(req.Grafts)
	for _, graft := range ask.Grafts {
		if name := graft.GetImage(); name != "" && err == nil {
			_, err = g.imageToStart(ctx, name) // which pulls it
		}
	}
	if err != nil {
		return from, err
	}
	if image, ok := from.record.(*ledger.Image); ok {
		ask.Onto.Source = &api.Graft_Image{Image: image.Name}
	}
	sources, id, err := g.ledger.ReadGraft(ctx, ask)
	if err == nil {
		err = checkImageDigests(sources, req.Digests)
	}
	if err == nil && ask.Containers {
		err = checkNoneHasContainers(sources)
	}
	if err != nil {
		return from, err
	}
	snap, err := g.ledger.GetSnapshot(ctx, id)
	if errors.Is(err, ledger.ErrNotFound) {
		if err := g.graftOnHost(ctx, ask); err != nil {
			return from, err
		}
		snap, err = g.ledger.GetSnapshot(ctx, id)
	}
	if errors.Is(err, ledger.ErrNotFound) || ledger.RootOf(sources[0]).Digest() != ledger.RootOf(from.record).Digest() {
		err = ledger.ErrConflict // a source has changed
	}
	from.record = ledger.Grafted{Snapshot: snap, Onto: from.record}
	if ask.Containers && err == nil {
		from.record = ledger.OfContainers(snap)
	}
	return from, err
}

func (g *Gateway) graftOnHost(ctx context.Context, req *api.GraftRequest) error {
	hosts, err := g.place(ctx, wish{})
	if err != nil {
		return err
	}
	host, _ := hosts.offer()
	return g.peer(host).do(ctx, func(ctx context.Context, p *peer) error {
		_, err := p.host.Graft(ctx, req)
		return err
	})
}
