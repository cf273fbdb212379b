package snapshot

import (
	"context"
	"runtime/debug"

	"github.com/forkyard/forkyard/internal/quota"
)

// A rewrite holds all the directories that it moves, and a sandbox chooses how large those are. So all rewrites and samples of
// a process share one pool for them.
var heldPool = newHeldPool()

func newHeldPool() *quota.Pool { return &quota.Pool{Size: min(debug.SetMemoryLimit(-1)/16, 1<<30)} }

// FitToHeap is for a process that sets its heap's limit itself. It must do so before it rewrites anything.
func FitToHeap() { heldPool = newHeldPool() }

// heldPerLink is about what a link takes in its node, and in the lists and maps of a rewrite.
const heldPerLink = 512

// hold charges a directory's page, and returns it without its decoded entries, which are most of its size.
func hold(ctx context.Context, held *quota.Account, n *node) (*node, error) {
	if n.kind != kindEntries {
		return n, nil
	}
	if err := held.Take(ctx, int64(len(n.content)+heldPerLink*len(n.links))); err != nil {
		return nil, err
	}
	return &node{kind: n.kind, content: n.content, links: n.links, hints: n.hints}, nil
}
