package image

import (
	"maps"
	"slices"
)

// checkPlain refuses a tar with no layers and no system that would not come out as what it holds.
func (t *tree) checkPlain() error {
	top := func(name string) *inode { return t.root.children[name].inode }
	has := func(name string) bool { return top(name) != nil }
	if t.layer > 0 || has("bin") || has("etc") || has("usr") {
		return nil
	}
	// This is what `docker save` writes, in its newer form and its older.
	if has(layoutFile) && has("index.json") && has("blobs") ||
		has("manifest.json") && slices.ContainsFunc(slices.Collect(maps.Keys(t.root.children)), digestInName.MatchString) {
		return invalid("is an OCI or docker archive, not a root file system: give `forkyard image import` the name of its file")
	}
	for _, name := range []string{"dev", "proc", "sys"} { // as addMountPoints replaces them
		if has(name) && (name == "dev" || !top(name).isDir()) && top(name).holdsData() {
			return invalid("has data in /%s, which every image has for itself: put all of it one directory down", name)
		}
	}
	return nil
}

func (n *inode) holdsData() bool {
	for _, c := range n.children {
		if c.inode.holdsData() {
			return true
		}
	}
	return n.Data.Size() > 0
}
