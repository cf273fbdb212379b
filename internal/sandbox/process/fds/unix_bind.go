package fds

import (
	"path"
	"slices"

	"golang.org/x/sys/unix"
)

// bindName gives a socket its name, and puts its file at a path, in place of the old one, or else nowhere. The
// usual cases need no room on the disk, which may be full.
func (u *unixRestore) bindName(slot int, name, at []byte) {
	if !isPathName(name) {
		addr := unixAddress(name)
		u.call(unix.SYS_BIND, slot, addr, len(addr)).Label("binding an abstract name")
		return
	}
	u.in(1)
	root, cwd := u.hold(u.call(unix.SYS_OPEN, "/", unix.O_PATH)), u.hold(u.call(unix.SYS_OPEN, ".", unix.O_PATH))
	if len(at) == 0 {
		u.call(unix.SYS_FCHDIR, u.openHideout())
		u.bindConfined(slot, string(name), func() { u.call(unix.SYS_UNLINK, string(name)) })
	} else {
		u.bindOnDisk(slot, string(name), string(at))
	}
	u.call(unix.SYS_FCHDIR, root)
	u.call(unix.SYS_CHROOT, ".")
	u.call(unix.SYS_FCHDIR, cwd)
	u.release(root, cwd)
}

func (u *unixRestore) openHideout() int {
	if u.hideout == 0 {
		u.hideout = u.openTmpfs()
	}
	return u.hideout
}

// openTmpfs returns a slot with an empty directory in memory, to which no path leads.
func (r *Restorer) openTmpfs() int {
	config := r.call(unix.SYS_FSOPEN, "tmpfs", 0)
	r.call(unix.SYS_FSCONFIG, config, unix.FSCONFIG_CMD_CREATE, nil, nil, 0)
	slot := r.hold(r.call(unix.SYS_FSMOUNT, config, 0, 0))
	r.call(unix.SYS_CLOSE, config)
	return slot
}

func (u *unixRestore) bindOnDisk(slot int, name, at string) {
	v, base := u.enter(parent(at)), path.Base(at)
	defer u.leave(v)
	u.call(unix.SYS_FCHDIR, v.dir)
	if name == at || name == base {
		u.call(unix.SYS_UNLINK, base)
		u.bindHere(slot, name)
		return
	}
	// The name need not lead there any more, if it ever did, and something else may have it now.
	workshop := temporaryName()
	u.call(unix.SYS_MKDIR, workshop, 0o700)
	u.call(unix.SYS_CHDIR, workshop)
	u.bindConfined(slot, name, func() { u.call(unix.SYS_RENAMEAT, unix.AT_FDCWD, name, v.dir, base).Label("replacing " + at) })
	u.call(unix.SYS_UNLINKAT, v.dir, workshop, unix.AT_REMOVEDIR)
}

// relink makes another name of a socket's old file lead to its new one.
func (u *unixRestore) relink(file, link string) {
	v, base := u.enter(parent(link)), path.Base(link)
	defer u.leave(v)
	u.call(unix.SYS_UNLINKAT, v.dir, base, 0).MayFail() // a wake that failed may have got this far
	u.call(unix.SYS_LINKAT, unix.AT_FDCWD, file, v.dir, base, 0).Label("linking " + link)
}

// bindConfined binds with the working directory as the root, and leaves that empty again once remove has taken
// the socket's file away.
func (u *unixRestore) bindConfined(slot int, name string, remove func()) {
	u.call(unix.SYS_CHROOT, ".")
	var parents []string
	for i := 1; i < len(name); i++ {
		if name[i] == '/' {
			parents = append(parents, name[:i])
			u.call(unix.SYS_MKDIR, name[:i], 0o700).MayFail() // "." and the like exist
		}
	}
	u.bindHere(slot, name)
	remove()
	for _, dir := range slices.Backward(parents) {
		u.call(unix.SYS_RMDIR, dir).MayFail()
	}
}

// bindHere leaves the file open to all, until its clients have connected.
func (u *unixRestore) bindHere(slot int, name string) {
	addr := unixAddress([]byte(name))
	u.call(unix.SYS_BIND, slot, addr, len(addr)).Label("binding to " + name)
	u.nodes[slot] = u.hold(u.call(unix.SYS_OPEN, name, unix.O_PATH))
	u.call(unix.SYS_REMOVEXATTR, name, aclPrefix+"access").MayFail() // the directory's default, if it has one
	u.call(unix.SYS_CHMOD, name, 0o777)
}
