package fds

import (
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// An idMap is that of a sandbox's init, read when first needed.
type idMap struct {
	pid int
	ids tracee.IDMap
}

func (m *idMap) load() tracee.IDMap {
	if m.ids == nil {
		m.ids = tracee.ReadIDMap(m.pid) // only a dead init has none, and then the caller is about to fail anyway
	}
	return m.ids
}

func (m *idMap) inner(uid, gid uint32) (uint32, uint32) {
	return m.load().Inner(uid), m.load().Inner(gid)
}
func (m *idMap) outer(uid, gid uint32) (uint32, uint32) {
	return m.load().Outer(uid), m.load().Outer(gid)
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
