package fds

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// An idMap translates user and group ids between the host and a sandbox, which has one range of each.
type idMap struct {
	pid      int
	loaded   bool
	uid, gid idRange
}

type idRange struct{ inner, outer, count uint32 }

func (m *idMap) load() {
	if m.loaded {
		return
	}
	m.loaded = true
	for name, r := range map[string]*idRange{"uid_map": &m.uid, "gid_map": &m.gid} {
		// Only a dead init has no map, and then the caller is about to fail anyway.
		text, _ := tracee.ReadFile(m.pid, name)
		_, _ = fmt.Sscan(text, &r.inner, &r.outer, &r.count)
	}
}

// shift moves an id from one side of the range to the other. Ids outside it become the sandbox's root.
func (r idRange) shift(id, from, to uint32) uint32 {
	if id-from >= r.count {
		return to
	}
	return id - from + to
}

func (m *idMap) inner(uid, gid uint32) (uint32, uint32) {
	m.load()
	return m.uid.shift(uid, m.uid.outer, m.uid.inner), m.gid.shift(gid, m.gid.outer, m.gid.inner)
}

func (m *idMap) outer(uid, gid uint32) (uint32, uint32) {
	m.load()
	return m.uid.shift(uid, m.uid.inner, m.uid.outer), m.gid.shift(gid, m.gid.inner, m.gid.outer)
}

func (c *Capture) attributes(st *unix.Stat_t) *Attributes {
	a := &Attributes{Mode: st.Mode, AtimeNs: st.Atim.Nano(), MtimeNs: st.Mtim.Nano()}
	a.Uid, a.Gid = c.ids.inner(st.Uid, st.Gid)
	return a
}

// setAttributes works through a path, so that the slot may be an O_PATH.
func (r *Restorer) setAttributes(slot int, a *Attributes) {
	path := slotPath(slot)
	atime, mtime := unix.NsecToTimespec(a.GetAtimeNs()), unix.NsecToTimespec(a.GetMtimeNs())
	r.call(unix.SYS_CHOWN, path, a.GetUid(), a.GetGid())
	r.call(unix.SYS_CHMOD, path, a.GetMode()&0o7777)
	r.call(unix.SYS_UTIMENSAT, unix.AT_FDCWD, path,
		r.batch.Words(uint64(atime.Sec), uint64(atime.Nsec), uint64(mtime.Sec), uint64(mtime.Nsec)), 0)
}
