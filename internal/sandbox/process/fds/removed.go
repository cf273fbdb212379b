package fds

import (
	"maps"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A Removal changes a saved State, whose files have been changed beneath it, to what a capture would have found had another process
// done that. A file that has lost its name stays with those who hold it. See journal/bugs/graft-refuses-removed-files.md.
type Removal struct {
	// Lost returns the file that a path led to, if a description cannot go on with what is there now. It is asked about
	// private mappings apart, as they keep the old bytes even of a file that is changed in place.
	Lost func(path string, private bool) *snapshot.Entry
	// Find returns what a path led to and leads to. Either may be nil.
	Find func(path string) (was, is *snapshot.Entry)
	// IsReadOnly reports whether a path is in a volume that the container cannot write to.
	IsReadOnly func(path string) bool
	// AddBlob returns the number by which a State is to refer to a file's contents.
	AddBlob func(snapshot.Blob) uint32

	// Changed says that Apply has changed a State. Inherited is what it has added to the Room's.
	Changed   bool
	Inherited int64
}

// Apply takes the descriptions that are mapped privately, or are executed.
func (r *Removal) Apply(s *State, private map[ID]bool) {
	for _, ghost := range s.GetGhosts() {
		r.moveIfDisplaced(ghost)
	}
	written, ghosts := map[string]bool{}, map[string]uint32{}
	for _, file := range s.GetFiles() {
		if file.Flags&unix.O_ACCMODE != unix.O_RDONLY {
			written[string(file.GetPath().GetName())] = true
		}
	}
	for i, file := range s.GetFiles() {
		if socket := file.GetUnix(); socket != nil {
			r.unlinkSocket(socket)
		}
		name := string(file.GetPath().GetName())
		was := r.lost(name, private[ID(i+1)])
		if was == nil {
			continue
		}
		if _, known := ghosts[name]; !known {
			// The Room has a copy of a written file already, but that is still needed if the file has kept its name.
			ghosts[name], s.Ghosts = uint32(len(s.Ghosts)), append(s.Ghosts, r.ghostOf(name, was, !written[name] || r.Lost(name, false) == nil))
		}
		file.Kind = &File_Ghost{ghosts[name]}
	}
	for _, pipe := range s.GetPipes() {
		if r.lost(string(pipe.Fifo), false) != nil {
			pipe.Fifo, pipe.Unlinked = nil, true
		}
	}
}

// lost is Lost for a caller that will act on the answer.
func (r *Removal) lost(name string, private bool) (was *snapshot.Entry) {
	if name != "" {
		was = r.Lost(name, private)
	}
	r.Changed = r.Changed || was != nil
	return was
}

func (r *Removal) unlinkSocket(s *UnixSocket) {
	isLost := func(name []byte) bool { return r.lost(string(name), false) != nil }
	s.Links = slices.DeleteFunc(s.Links, isLost)
	if !isLost(s.Path) {
		return
	}
	s.Path = nil
	if len(s.Links) > 0 {
		s.Path, s.Links = s.Links[0], s.Links[1:]
	}
}

func (r *Removal) ghostOf(name string, was *snapshot.Entry, inherited bool) *Ghost {
	ghost := &Ghost{Attributes: &Attributes{Mode: was.Mode, Uid: was.UID, Gid: was.GID, AtimeNs: was.Atime.UnixNano(), MtimeNs: was.Mtime.UnixNano()}}
	for _, attribute := range slices.Sorted(maps.Keys(was.Xattrs)) {
		if isTheSandboxs(attribute) {
			ghost.Attributes.Extended = append(ghost.Attributes.Extended, &ExtendedAttribute{Name: []byte(attribute), Value: was.Xattrs[attribute]})
		}
	}
	if was.Link != "" {
		ghost.Target = []byte(was.Link)
	}
	if ghost.Size = was.Data.Size(); ghost.Size > 0 {
		ghost.Blob, ghost.Inherited = r.AddBlob(was.Data), inherited
	}
	if ghost.Inherited {
		r.Inherited += was.Data.DataBytes() + blockSize
	}
	r.place(ghost, name)
	return ghost
}

// moveIfDisplaced is for a file that was unlinked before, and whose directory may have gone since, or whose name may be taken.
func (r *Removal) moveIfDisplaced(ghost *Ghost) {
	if ghost.inMemory() {
		return
	}
	dir := string(ghost.Directory)
	first, _, _ := strings.Cut(string(ghost.Name), "/")
	was, is := r.Find(dir)
	displaced := was != nil && (is == nil || !isDirectory(is))
	if !displaced && first != "" {
		_, taken := r.Find(path.Join(dir, first))
		displaced = taken != nil
	}
	if !displaced {
		return
	}
	r.Changed = true
	if first == "" {
		ghost.Directory = []byte("/")
	} else {
		r.place(ghost, path.Join(dir, string(ghost.Name)))
	}
}

// place says where a restore is to make a file that had a path, as captureGhost and keepRemovedParents do.
func (r *Removal) place(ghost *Ghost, name string) {
	top := name // the highest that has gone
	for ; parent(top) != "/"; top = parent(top) {
		if _, above := r.Find(parent(top)); above != nil && isDirectory(above) && !r.IsReadOnly(parent(top)) {
			break
		}
	}
	first := path.Base(top)
	if _, taken := r.Find(top); taken != nil {
		first = temporaryName()
	}
	ghost.Directory, ghost.Name = []byte(parent(top)), []byte(first+name[len(top):])
	if !ghost.isDirectory() && (top != name || first != path.Base(name)) {
		ghost.Name = nil
	}
}
