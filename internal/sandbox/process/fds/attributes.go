package fds

import (
	"errors"
	"fmt"
	"slices"
	"strings"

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

// allAttributes is attributes with the extended ones, which list and get read at via.
func (c *Capture) allAttributes(via string, st *unix.Stat_t, list func(string, []byte) (int, error), get func(string, string, []byte) (int, error)) (*Attributes, error) {
	const most = 64 << 10 // of a list, and of a value
	a := c.attributes(st)
	if size, err := list(via, nil); size == 0 || errors.Is(err, unix.EOPNOTSUPP) {
		return a, nil
	}
	buf := make([]byte, most)
	size, err := list(via, buf)
	if errors.Is(err, unix.E2BIG) {
		return nil, refuse("a file with more extended attributes than can be listed")
	} else if err != nil {
		return nil, fmt.Errorf("the extended attributes of %s: %w", via, err)
	}
	for name := range strings.FieldsFuncSeq(string(buf[:size]), func(r rune) bool { return r == 0 }) {
		if !isTheSandboxs(name) {
			continue
		}
		if size, err = get(via, name, buf); err != nil {
			return nil, fmt.Errorf("%s of %s: %w", name, via, err)
		}
		value := slices.Clone(buf[:size])
		c.translateIDs(name, value)
		a.Extended = append(a.Extended, &ExtendedAttribute{Name: []byte(name), Value: value})
		if err := c.spend(len(name) + size + bytesPerPacket); err != nil {
			return nil, err
		}
	}
	return a, nil
}

const capabilityAttribute, aclPrefix = "security.capability", "system.posix_acl_"

// isTheSandboxs leaves out the attributes that only the host can set, such as the labels of its security modules.
func isTheSandboxs(name string) bool {
	return strings.HasPrefix(name, "user.") || strings.HasPrefix(name, aclPrefix) || name == capabilityAttribute
}

// translateIDs changes the host's ids in an attribute's value to the sandbox's.
func (c *Capture) translateIDs(name string, value []byte) {
	const aclHeader, aclEntry, aclUser, aclGroup, capabilityOwner = 4, 8, 2, 8, 20
	translate := func(id []byte) { le.PutUint32(id, c.ids.load().Inner(le.Uint32(id))) }
	switch {
	case name == capabilityAttribute && len(value) == capabilityOwner+4:
		translate(value[capabilityOwner:])
	case strings.HasPrefix(name, aclPrefix):
		for at := aclHeader; at+aclEntry <= len(value); at += aclEntry {
			if tag := le.Uint16(value[at:]); tag == aclUser || tag == aclGroup {
				translate(value[at+4:])
			}
		}
	}
}

// setAttributes works through a path, so that the slot may be an O_PATH.
func (r *Restorer) setAttributes(slot int, a *Attributes) { r.setAttributesAt(slotPath(slot), a) }

func (r *Restorer) setAttributesAt(path string, a *Attributes) {
	atime, mtime := unix.NsecToTimespec(a.GetAtimeNs()), unix.NsecToTimespec(a.GetMtimeNs())
	r.call(unix.SYS_CHOWN, path, a.GetUid(), a.GetGid())
	for _, x := range a.GetExtended() {
		r.call(unix.SYS_SETXATTR, path, string(x.Name), r.batch.Bytes(x.Value), len(x.Value), 0).Label("setting " + string(x.Name))
	}
	if a.GetMode()&unix.S_IFMT != unix.S_IFLNK {
		r.call(unix.SYS_CHMOD, path, a.GetMode()&0o7777)
	}
	r.call(unix.SYS_UTIMENSAT, unix.AT_FDCWD, path,
		r.batch.Words(uint64(atime.Sec), uint64(atime.Nsec), uint64(mtime.Sec), uint64(mtime.Nsec)), 0)
}
