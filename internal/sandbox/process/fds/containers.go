package fds

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// Containers share a network and volumes. A connection between two is captured, and so is all that a volume has by a path.
// Each State would make anything else afresh for itself, so whatever else two containers have in common is refused here.

// shareOutHostEnds gives each of the daemon's ends to the container that has the other.
func (cs Captures) shareOutHostEnds() error {
	ends := cs[0].sandbox.External
	for _, c := range cs {
		c.sandbox.External = map[uint64]*os.File{}
	}
	for id, file := range ends {
		raw, err := file.SyscallConn()
		if err == nil {
			err = raw.Control(func(fd uintptr) { cs.ownerOf(int(fd)).sandbox.External[id] = file })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ownerOf takes a pipe, a terminal's master or a TCP socket. Any container will do for a pipe that none holds.
func (cs Captures) ownerOf(fd int) *Capture {
	var st unix.Stat_t
	_ = unix.Fstat(fd, &st) // or else its capture fails
	owns := func(c *Capture) bool {
		return slices.ContainsFunc(c.byInode[st.Ino], func(d *description) bool { return leadsToInode(d.path(), inode{st.Dev, st.Ino}) })
	}
	switch st.Mode & unix.S_IFMT {
	case unix.S_IFCHR:
		owns = func(c *Capture) bool {
			terminals, err := c.statInside(terminalsDir)
			return err == nil && terminals.Dev == st.Dev
		}
	case unix.S_IFSOCK:
		if namespace, err := ioctlValue(fd, unix.SIOCGSKNS, 0); err == nil {
			_ = unix.Fstat(namespace, &st)
			unix.Close(namespace)
		}
		owns = func(c *Capture) bool {
			return leadsToInode(tracee.Path(c.sandbox.InitPID, "ns/net"), inode{st.Dev, st.Ino})
		}
	}
	return cs[max(slices.IndexFunc(cs, owns), 0)]
}

func leadsToInode(link string, want inode) bool {
	var st unix.Stat_t
	return unix.Stat(link, &st) == nil && want == inode{st.Dev, st.Ino}
}

// compareWithOthers needs every description of every container.
func (c *Capture) compareWithOthers() error {
	if len(c.containers) == 1 {
		return nil
	}
	for _, other := range c.containers {
		if other == c {
			continue
		}
		for _, step := range []func(*Capture) error{c.linkUnixAcross, c.refuseCommonPipes, c.refuseCommonGhosts, c.refuseCommonDescriptions} {
			if err := step(other); err != nil {
				return err
			}
		}
	}
	return c.refuseOthersFiles()
}

func (c *Capture) refuseCommonPipes(other *Capture) error {
	for key, index := range c.pipes {
		if _, common := other.pipes[key]; !common {
			continue
		}
		if name := c.state.Pipes[index].Fifo; name != nil {
			return notNow("the FIFO %s, which another container has open too", name)
		}
		return notNow("a pipe that another container has open too")
	}
	return nil
}

// refuseCommonGhosts allows those that nobody can write to. Each container gets a copy.
func (c *Capture) refuseCommonGhosts(other *Capture) error {
	for key, index := range c.ghosts {
		writes := func(file *File) bool {
			ghost, is := file.Kind.(*File_Ghost)
			return is && ghost.Ghost == index && file.Flags&unix.O_ACCMODE != unix.O_RDONLY
		}
		if _, common := other.ghosts[key]; common && (slices.ContainsFunc(c.state.Files, writes) || len(c.locked[key]) > 0) {
			return notNow("a deleted file of %s that is open for writing or locked, and that another container has too", c.state.Ghosts[index].Directory)
		}
	}
	return nil
}

func (c *Capture) refuseCommonDescriptions(other *Capture) error {
	for ino, own := range c.byInode {
		for _, d := range own {
			_, common, err := other.find(ino, func(theirs *description) (int, error) { return kcmp(theirs.pid, d.pid, kcmpFile, theirs.fd, d.fd) })
			if common {
				err = notNow("a descriptor that has been passed between containers")
			}
			if err != nil {
				return d.blame(err)
			}
		}
	}
	return nil
}

// refuseOthersFiles finds those that another container has opened and passed on. Their paths are that container's.
func (c *Capture) refuseOthersFiles() error {
	check := func(file *File, via string) error {
		name := string(file.GetPath().GetName())
		var st unix.Stat_t
		if name == "" || file.inProc() || unix.Stat(via, &st) != nil || c.leadsTo(name, inode{st.Dev, st.Ino}) {
			return nil
		}
		return blame(file.Holder, notNow("the file %s, which is another container's or lies beneath a volume", name))
	}
	for _, d := range c.all {
		if d.pid == 0 {
			continue
		}
		if err := check(d.file, d.path()); err != nil {
			return err
		}
	}
	for _, m := range c.mapped {
		if m.via == "" {
			continue
		}
		if err := check(c.state.Files[m.id-1], m.via); err != nil {
			return err
		}
	}
	return nil
}

// Blame notes in a refusal that it is this container's, unless it is known to be another's. c may be nil.
func (c *Capture) Blame(err error) error {
	if refusal, ok := errors.AsType[*Error](err); ok && c != nil && !refusal.placed {
		refusal.Container, refusal.placed = slices.Index(c.containers, c), true
	}
	return err
}
