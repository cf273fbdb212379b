package lazyfs

import (
	"cmp"
	"container/list"
	"slices"
	"strconv"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// keptClosed is how many closed attachments of each volume keep their dentries,
// and so their page cache, in case they are attached again.
var keptClosed = [volumeCount]int{filesVolume: 256, xattrVolume: 64}

// An attachment is a name in a volume's root. It is open while it has users.
type attachment struct {
	target Target
	name   string
	users  int
	closed *list.Element // set while users is zero
	top    *listing      // has the one entry that name shows
	// below are its shared layers, which count it as a user while it is open.
	// They close after it, so they are also dropped after it.
	below []*attachment
	// base is the one among them that is a relative's own layer, if any, and merged is as difference.entries.
	base     *attachment
	merged   int
	listings map[*listing]*directory // with one directory that has shown each
	touched  workingSet
	expected snapshot.FileSet // never changed, only replaced
	large    []*node          // the large files that were its alone when they were read
	packs    []pack.ID        // that it reaches
	// mayHaveLarge is as Attachment.MayHaveLargeFiles.
	mayHaveLarge bool
}

// The root of a volume always has an empty directory. See Attachment.Empty.
const (
	emptyName = "empty"
	emptyIno  = 1 << 60 // that of no file, and the same on every host
)

func (fs *filesystem) addEmptyLocked() {
	top := madeUp(emptyName)
	top.Ino = emptyIno
	fs.openLocked(fs.addLocked(Target{Volume: fs.volume, Value: emptyName}, top, &listing{}, nil))
}

// attach counts a user of target.
func (fs *filesystem) attach(target Target) (Attached, error) {
	fs.mu.Lock()
	if a := fs.byTarget[target]; a != nil {
		defer fs.mu.Unlock()
		return Attached{fs.openLocked(a), a.mayHaveLarge}, nil
	}
	fs.mu.Unlock()

	top := madeUp("")
	if err := top.Dir.Unmarshal([]byte(target.Value)); err != nil {
		return Attached{}, err
	}
	var views []view
	packs := top.Dir.Packs()
	if target.Layered {
		views = fs.cut(top.Dir)
	}
	var d *difference
	large := top.Dir.DataBytes() >= snapshot.LeastCloned
	if views != nil {
		d, large = fs.differ(views, packs), slices.ContainsFunc([]view{views[ownLayer], views[localLayer], views[devLayer]}, view.mayHaveLargeFiles)
	}

	fs.mu.Lock()
	defer fs.mu.Unlock()
	a := fs.byTarget[target]
	switch {
	case a != nil:
	case views == nil:
		a = fs.addLocked(target, top, nil, packs)
	case d != nil && fs.byTarget[d.base.target] == d.base: // or else that has been dropped meanwhile
		views[ownLayer], views[orderLayer] = d.own, d.order
		a = fs.addLayersLocked(target, top, views, packs)
		a.base, a.merged, a.below = d.base, d.entries, slices.Insert(a.below, orderLayer-1, d.base)
	default:
		a = fs.addLayersLocked(target, top, views, packs)
	}
	a.mayHaveLarge = large
	return Attached{fs.openLocked(a), large}, nil
}

func (fs *filesystem) addLayersLocked(target Target, top snapshot.Entry, views []view, packs []pack.ID) *attachment {
	a := fs.addLocked(target, top, views[ownLayer].listing, packs)
	for _, v := range views[ownLayer+1:] {
		shared := Target{Volume: fs.volume, Value: v.key}
		if fs.byTarget[shared] == nil {
			fs.addLocked(shared, madeUp(""), v.listing, v.listing.packs())
		}
		a.below = append(a.below, fs.byTarget[shared])
	}
	return a
}

// addLocked makes an attachment that shows top, with the contents of a view if there is one.
func (fs *filesystem) addLocked(target Target, top snapshot.Entry, contents *listing, packs []pack.ID) *attachment {
	fs.lastID++
	top.Name = cmp.Or(top.Name, strconv.FormatUint(fs.lastID, 10))
	a := &attachment{
		target:   target,
		packs:    packs,
		name:     top.Name,
		top:      &listing{fixed: []snapshot.Entry{top}, madeUp: map[string]*listing{top.Name: contents}},
		listings: make(map[*listing]*directory),
	}
	a.own(a.top, nil)
	fs.byTarget[target], fs.byName[a.name] = a, a
	return a
}

func (fs *filesystem) openLocked(a *attachment) (names []string) {
	if a.users++; a.users == 1 {
		if a.closed != nil {
			fs.closed.Remove(a.closed)
			a.closed = nil
		}
		for _, layer := range a.below {
			fs.openLocked(layer)
		}
	}
	names = append(names, a.name)
	for _, layer := range a.below {
		names = append(names, layer.name)
	}
	return names
}

func (fs *filesystem) detach(target Target) {
	fs.mu.Lock()
	fs.closeLocked(fs.byTarget[target])
	fs.mu.Unlock()
	fs.trim()
}

func (fs *filesystem) closeLocked(a *attachment) {
	if a.users--; a.users == 0 {
		a.closed = fs.closed.PushBack(a)
		for _, layer := range a.below {
			fs.closeLocked(layer)
		}
	}
}

// trim drops all but the newest of the closed attachments.
func (fs *filesystem) trim() {
	fs.drop(func(*attachment) (goes, more bool) {
		over := fs.closed.Len() > keptClosed[fs.volume]
		return over, over
	})
}

// evict drops the closed attachments that reach a chosen pack.
func (fs *filesystem) evict(chosen func(pack.ID) bool) {
	fs.drop(func(a *attachment) (goes, more bool) { return slices.ContainsFunc(a.packs, chosen), true })
}

// drop asks about the closed attachments, oldest first and with fs.mu held, and drops those that go.
func (fs *filesystem) drop(ask func(*attachment) (goes, more bool)) {
	var names []string
	fs.mu.Lock()
	for at := fs.closed.Front(); at != nil; {
		a := at.Value.(*attachment)
		goes, more := ask(a)
		if at = at.Next(); goes {
			names = append(names, fs.dropLocked(a)...)
		}
		if !more {
			break
		}
	}
	fs.mu.Unlock()
	fs.forgetNames(names)
}

func (fs *filesystem) forgetNames(names []string) {
	for _, name := range names {
		// This fails only if the kernel has dropped the name by itself.
		fs.kernel.EntryNotify(fuse.FUSE_ROOT_ID, name)
	}
}

// dropLocked returns the names in the root that would keep the files of a, which is closed, in the page cache.
func (fs *filesystem) dropLocked(a *attachment) (names []string) {
	fs.closed.Remove(a.closed)
	names = append(names, a.name)
	delete(fs.byTarget, a.target)
	delete(fs.byName, a.name)
	for l := range a.listings {
		l.owners = slices.DeleteFunc(l.owners, func(o *attachment) bool { return o == a })
		if len(l.owners) > 0 {
			continue
		}
		if fs.shared[l.tree.Key()] == l {
			delete(fs.shared, l.tree.Key())
		}
		for _, n := range l.files {
			n.sources = slices.DeleteFunc(n.sources, func(s source) bool { return s.listing == l })
			if len(n.sources) == 0 && n.named {
				names = append(names, pinPrefix+strconv.FormatUint(n.id, 10))
			}
			fs.reapLocked(n)
		}
	}
	a.listings = nil
	return names
}

// own notes that a has l, which it shows as d.
func (a *attachment) own(l *listing, d *directory) {
	if _, ok := a.listings[l]; !ok {
		a.listings[l] = d
		l.owners = append(l.owners, a)
	}
}

// learners returns a and those of its layers whose reads are worth recording. Every host has the system layer.
func (a *attachment) learners() []*attachment {
	if a.below == nil {
		return []*attachment{a}
	}
	learners := []*attachment{a, a.below[localLayer-1], a.below[devLayer-1]}
	if a.base != nil {
		learners = append(learners, a.base)
	}
	return learners
}
