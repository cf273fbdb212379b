package ledger

import (
	"context"

	"github.com/forkyard/forkyard/api"
)

// ReadGraft returns the records that a graft is made of, the one that it goes onto first, and the id of the snapshot that it makes.
func (l *Ledger) ReadGraft(ctx context.Context, req *api.GraftRequest) (sources []Record, id string, err error) {
	parts, read := []string{"graft"}, map[[2]string]Record{}
	if req.Containers {
		parts[0] = "containers"
	}
	for _, graft := range append([]*api.Graft{req.Onto}, req.Grafts...) {
		name := [2]string{graft.GetSnapshot(), graft.GetImage()}
		switch {
		case read[name] != nil:
		case graft.GetImage() != "":
			read[name], err = l.GetImage(ctx, graft.GetImage())
		default:
			read[name], err = l.GetSnapshot(ctx, graft.GetSnapshot())
		}
		if err != nil {
			return nil, "", err
		}
		sources, parts = append(sources, read[name]), append(parts, RootOf(read[name]).Digest().String(), graft.GetPath(), graft.GetSourcePath())
		if graft.GetContainer() != "" {
			parts = append(parts, graft.Container)
		}
	}
	return sources, DeriveID(parts...), nil
}

// Grafted is a source for Fork. The children start from the snapshot's state, and in all else descend from Onto.
type Grafted struct {
	*Snapshot
	Onto Record
}

// OfContainers is the source for a sandbox with containers, whose disk is snap. It descends from none of their images, which a repeat
// of its fork may have built under other names.
func OfContainers(snap *Snapshot) Grafted {
	origin := &Image{Name: "compose file", Created: snap.Created}
	origin.was = origin
	return Grafted{snap, origin}
}

// originOf returns the record that the children of a source descend from.
func originOf(source Record) Record {
	if grafted, ok := source.(Grafted); ok {
		return grafted.Onto
	}
	return source
}
