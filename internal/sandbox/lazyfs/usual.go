package lazyfs

import (
	"context"
	"maps"
	"net/rpc"
	"slices"
	"strings"
	"sync"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A tree's usual files are those that its snapshot says were read before, and those that have been read here.
// None is fetched until one thread has missed usualAfter of them beneath the same top directory. Then
// all of those there are. So a sandbox that only runs a shell pays nothing, and nor does a family that reads a file each.
const usualAfter = 3

// A habit follows the misses of usual files beneath a top directory.
type habit struct {
	threads [8]uint32 // of the latest
	next    uint8
	filling bool
}

// noteUsualLocked counts a thread's miss of n, which is in d.
func (fs *filesystem) noteUsualLocked(d *directory, n *node, thread uint32, evicted bool) {
	if d.up == nil || d.pathBytes > snapshot.MaxSetPath {
		return
	}
	a, dir := d.owner, d.path()
	if !n.usual && !a.expected.Has(dir, n.ino) {
		return
	}
	top := d
	for top.up.up != nil {
		top = top.up
	}
	if top.habit == nil {
		top.habit = new(habit)
	}
	h, misses := top.habit, 0
	h.threads[int(h.next)%len(h.threads)] = thread
	h.next++
	for _, t := range h.threads {
		if t == thread && t != 0 {
			misses++
		}
	}
	if misses < usualAfter || h.filling {
		return
	}
	h.filling = true
	fs.startFill(thread, evicted, func(f *fill) { f.addUsual(a, top.name+"/", dir) }, func() { *h = habit{} })
}

// addUsual adds the usual files of a layer whose paths have a prefix, in order from the directory called first.
func (f *fill) addUsual(a *attachment, prefix, first string) {
	f.mu.Lock()
	read, expected := a.readLocked(), a.expected
	f.mu.Unlock()
	usual := snapshot.Union(read, expected)
	dirs := slices.DeleteFunc(slices.Sorted(maps.Keys(usual)), func(dir string) bool { return !strings.HasPrefix(dir+"/", prefix) })
	if f.chunks.Distant() {
		f.fetchTogether(a, usual, dirs, MayBeUsual)
	} else if prefix == "" { // nobody waits for the first of them
		f.fetchTogether(a, usual, dirs, IsSmall)
	}
	from, _ := slices.BinarySearch(dirs, first)
	for _, dir := range slices.Concat(dirs[from:], dirs[:from]) {
		if !f.add(a, dir, func(e *snapshot.Entry) bool { return usual.Has(dir, e.Ino) }) {
			return
		}
	}
}

// maxSurveyed bounds the files and directories that are looked at with fs.mu held.
const maxSurveyed = 32 << 10

// readLocked returns the usual files that a has shown and that anybody has read, so that relatives learn from each other.
func (a *attachment) readLocked() snapshot.FileSet {
	set, left := snapshot.FileSet{}, maxSurveyed
	for l, d := range a.listings {
		if left--; left < 0 {
			break
		}
		if d == nil || d.pathBytes > snapshot.MaxSetPath || l.fixed != nil || len(l.files) > left {
			continue
		}
		var inos []uint64
		for _, n := range l.files {
			if left--; n.usual {
				inos = append(inos, n.ino)
			}
		}
		if inos == nil {
			continue
		}
		slices.Sort(inos)
		dir := d.path()
		for _, ino := range inos {
			set.Add(dir, ino)
		}
	}
	return set
}

// Expectation is a tree's usual files on the wire.
type Expectation struct {
	Target Target
	Files  snapshot.FileSet
}

func (c *controller) Expect(e Expectation, _ *struct{}) error {
	fs := c.volumes[e.Target.Volume]
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if a := fs.byTarget[e.Target]; a != nil {
		for _, layer := range a.learners() {
			layer.expected = e.Files
		}
	}
	return nil
}

// Expect says which of a tree's files are usually read together, unless that has been said of an equal attachment. It does not wait.
func (a *Attachment) Expect(files snapshot.FileSet) {
	if len(files) > 0 && !a.share.expects.Swap(true) {
		a.client.rpc.Go("Control.Expect", Expectation{a.share.target, files}, &struct{}{}, make(chan *rpc.Call, 1))
	}
}

func (c *controller) LoadUsual(target Target, _ *struct{}) error {
	fs := c.volumes[target.Volume]
	var layers []*attachment
	fs.mu.Lock()
	if a := fs.byTarget[target]; a != nil {
		layers = a.learners()
	}
	fs.mu.Unlock()
	var filling sync.WaitGroup
	for _, layer := range layers {
		filling.Add(1)
		fs.startFill(0, false, func(f *fill) { f.addUsual(layer, "", "") }, filling.Done)
	}
	filling.Wait()
	return nil
}

// LoadUsual puts a tree's usual files into the page cache now, and not once they are missed.
func (a *Attachment) LoadUsual(ctx context.Context) {
	_ = a.client.call(ctx, "Control.LoadUsual", a.share.target, &struct{}{}) // what stays cold is read later
}

func (c *controller) Usual(target Target, files *snapshot.FileSet) error {
	fs := c.volumes[target.Volume]
	var sets []snapshot.FileSet
	fs.mu.Lock()
	if a := fs.byTarget[target]; a != nil {
		for _, layer := range a.learners() {
			sets = append(sets, layer.readLocked())
		}
		sets = append(sets, a.expected)
	}
	fs.mu.Unlock()
	*files = snapshot.Union(sets...)
	return nil
}

// Usual returns the files of a tree that were expected, or have been read by anybody.
func (a *Attachment) Usual(ctx context.Context) (snapshot.FileSet, error) {
	files := new(snapshot.FileSet)
	if err := a.client.call(ctx, "Control.Usual", a.share.target, files); err != nil {
		return nil, err
	}
	return *files, nil
}
