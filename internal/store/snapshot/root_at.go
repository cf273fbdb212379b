package snapshot

import (
	"context"

	"github.com/forkyard/forkyard/internal/store/pack"
)

// RootAt returns the root whose manifest is there.
func RootAt(ctx context.Context, r Reader, manifest pack.Ref) (Root, error) {
	n, err := loadKind(ctx, r, link{Ref: manifest}, kindManifest)
	if err != nil {
		return Root{}, err
	}
	return rootOf(link{Ref: manifest, packs: reach(n.links)}.at(manifest.Location)), nil
}
