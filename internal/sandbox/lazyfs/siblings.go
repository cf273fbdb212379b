package lazyfs

import (
	"context"
	"net/rpc"
	"path"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A command that has read in one directory of a repository will next read in another. That costs a request for the directory
// before the one for the file, and directories are small and lie together.
const siblingBytes, siblingPacks = 512 << 10, 4

// PrefetchSiblings has the server fetch the directories beside those in which hints name something. It does not wait.
func (c *Client) PrefetchSiblings(tree snapshot.Tree, hints []snapshot.Hint) {
	if len(hints) > 0 {
		c.rpc.Go("Control.PrefetchSiblings", Advice{Tree: tree.Marshal(), Hints: hints}, &struct{}{}, make(chan *rpc.Call, 1))
	}
}

func (c *controller) PrefetchSiblings(advice Advice, _ *struct{}) error {
	var tree snapshot.Tree
	if err := tree.Unmarshal(advice.Tree); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(blob.Optional(c.ctx), tryTimeout)
	defer cancel()
	var refs []pack.Ref
	seen, packs, room := map[string]bool{}, map[pack.ID]bool{}, int64(siblingBytes)
	for _, hint := range advice.Hints {
		above := path.Dir(path.Dir(hint.Path))
		if isNearTop(hint.Path) || seen[above] || len(seen) == workingSetDirs {
			continue
		}
		seen[above] = true
		dir, err := snapshot.Lookup(ctx, c.chunks, tree, above)
		if err != nil {
			continue
		}
		entries, _ := c.volumes[filesVolume].readSmall(ctx, dir.Dir)
		for _, e := range entries {
			ref := e.Dir.Ref()
			if !e.Dir.IsEmpty() && int64(ref.Length) <= room && (packs[ref.Pack] || len(packs) < siblingPacks) {
				ref.Lead = 0
				refs, packs[ref.Pack], room = append(refs, ref), true, room-int64(ref.Length)
			}
		}
	}
	return c.chunks.Prefetch(ctx, refs)
}
