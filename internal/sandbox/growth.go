package sandbox

import "github.com/forkyard/forkyard/internal/store/snapshot"

// Each fork or resume starts an empty upper layer, where deleting an inherited file frees nothing and changing one
// copies it. So what a sandbox has inherited cannot simply count against its limit: a program that keeps within the
// limit would meet ENOSPC. Instead the new layer has the whole limit until the files have grown by that much, and
// less and less after that.

// mostGrowth, in limits, is what a disk can approach by being resumed again and again.
const mostGrowth = 3

// under returns the growth that a sandbox starts with. A new limit starts a new count.
func (g *DiskGrowth) under(limit int64, tree snapshot.Tree) *DiskGrowth {
	if g.GetLimit() == limit {
		return g
	}
	return &DiskGrowth{Limit: limit, FirstBytes: tree.DataBytes()}
}

// after returns the growth of a disk that has become tree, and whose upper layer holds used bytes. Each of the two
// measures can overstate it: the first counts rewritten files, and the second each name of a file.
func (g *DiskGrowth) after(used int64, tree snapshot.Tree) *DiskGrowth {
	return &DiskGrowth{Limit: g.Limit, FirstBytes: g.FirstBytes, Bytes: max(0, min(g.Bytes+used, tree.DataBytes()-g.FirstBytes))}
}

// graft is for grafts that have changed the files' size by that much. What they add is no growth, and what they remove undoes some.
func (g *DiskGrowth) graft(change int64) {
	undone := min(g.Bytes, max(0, -change))
	g.Bytes, g.FirstBytes = g.Bytes-undone, g.FirstBytes+change+undone
}

// room is how much the sandbox may write. It is half of what is left, since even deleting takes some.
func (g *DiskGrowth) room() int64 { return max(0, min(g.Limit, (mostGrowth*g.Limit-g.Bytes)/2)) }
