package host

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/host/save"
	"github.com/forkyard/forkyard/internal/image"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// chainLife is how long a chain of layers is kept. No image depends on it.
const chainLife = 7 * 24 * time.Hour

// layerChains is one import's image.Chains.
type layerChains struct {
	host *Host
	// base is the chain that the import has started from, if any. It lends its packs to each commit (rule 3).
	base *ledger.Snapshot
	made []*ledger.Snapshot
}

func chainSnapshotID(chain string) string { return ledger.DeriveID(image.LabelChain, chain) }

var errBaseChanged = api.Errorf(api.Unavailable, "the stored layers that the image begins with have been moved, deleted or damaged; import it again")

func (c *layerChains) Open(ctx context.Context, chain string) (_ snapshot.Reader, _ snapshot.Tree, err error) {
	if c.base, err = c.host.ledger.GetSnapshot(ctx, chainSnapshotID(chain)); errors.Is(err, ledger.ErrNotFound) {
		err = errBaseChanged
	}
	if err != nil {
		return nil, snapshot.Tree{}, err
	}
	all := func(pack.Ref) bool { return true }
	if err := c.host.verifyStored(ctx, c.base.Root, all, pack.UploadID{}); isDamage(err) {
		slog.Warn("dropping a chain of layers that cannot be read", "snapshot", c.base.ID, "error", err)
		_ = c.host.commit(ledger.Commit{Delete: []ledger.Record{c.base}}) // or else the next try does
		return nil, snapshot.Tree{}, errBaseChanged
	} else if err != nil {
		return nil, snapshot.Tree{}, err
	}
	manifest, err := snapshot.Open(ctx, c.host.chunks, c.base.Root)
	if err != nil {
		return nil, snapshot.Tree{}, err
	}
	return c.host.chunks, manifest.Files, nil
}

func (c *layerChains) Keep(chain string, root snapshot.Root) {
	now := time.Now()
	c.made = append(c.made, &ledger.Snapshot{
		ID: chainSnapshotID(chain), Spec: &api.Spec{}, Labels: map[string]string{image.LabelChain: chain},
		Created: now, Expires: now.Add(chainLife), Root: root,
	})
}

func (c *layerChains) upload(ctx context.Context, up *save.Upload) error {
	for _, snap := range c.made {
		saved, err := up.Add(ctx, snap.Root)
		if err != nil {
			return err
		}
		snap.Root = saved.Root
	}
	return nil
}

func (c *layerChains) holders() []ledger.Record {
	if c.base == nil {
		return nil
	}
	return []ledger.Record{c.base}
}

// checkBase is for after a conflict. It fails unless the base still holds the packs that the import has read.
func (c *layerChains) checkBase(ctx context.Context) error {
	if c.base == nil {
		return nil
	}
	now, err := c.host.ledger.GetSnapshot(ctx, c.base.ID)
	if errors.Is(err, ledger.ErrNotFound) || err == nil && !slices.Equal(now.Root.Packs, c.base.Root.Packs) {
		return errBaseChanged
	}
	if err == nil {
		c.base = now
	}
	return err
}

// publish records the new chains. One that is not recorded, as another import was first, costs only time.
func (c *layerChains) publish(up *save.Upload) {
	for _, snap := range c.made {
		if err := c.host.commit(ledger.Commit{Upload: up.ID(), Holders: c.holders(), Put: []ledger.Record{snap}}); err != nil {
			slog.Debug("a chain of layers is not kept", "snapshot", snap.ID, "error", err)
		}
	}
}
