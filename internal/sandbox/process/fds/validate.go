package fds

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	maxDescriptor = 1 << 20
	maxTerminal   = 4096
)

// validate checks every reference in a State, so that the rest of restore can follow them. Values are left to the
// kernel, which gets them from a task of the sandbox.
func validate(s *State, blobs int) (err error) {
	check := func(ok bool, what string) {
		if !ok && err == nil {
			err = fmt.Errorf("%w: %s", ErrInvalid, what)
		}
	}
	file := func(id ID) *File {
		if id == 0 || int(id) > len(s.Files) {
			check(false, "no such description")
			return nil
		}
		return s.Files[id-1]
	}
	blob := func(n uint32) { check(int(n) <= blobs, "no such blob") }
	if s.GetVersion() != version {
		return fmt.Errorf("%w: version %d", ErrInvalid, s.GetVersion())
	}
	check(len(s.Files) < maxDescriptor, "too many descriptions")
	for _, table := range s.Tables {
		last := int32(-1)
		for _, d := range table.Descriptors {
			file(d.File)
			check(last < d.Number && d.Number < maxDescriptor, "descriptors out of order")
			last = d.Number
		}
	}
	for _, end := range s.HostEnds {
		// The daemon reads and writes these, so they must not be just any file.
		f := file(end.File)
		pipe, ok := f.GetKind().(*File_Pipe)
		check(ok && int(pipe.Pipe) < len(s.Pipes) && s.Pipes[pipe.Pipe].Fifo == nil || f.GetTerminal().GetMaster() || f.GetTcp() != nil, "host end")
	}
	for _, ghost := range s.Ghosts {
		blob(ghost.Blob)
	}
	for _, file := range s.MemoryFiles {
		check(file.isValid(), "a file in memory")
		blob(file.Contents.GetBlob())
	}
	for _, segment := range s.Segments {
		blob(segment.Blob)
	}
	for _, set := range s.Semaphores {
		check(len(set.Values) >= 2, "semaphores")
		for _, a := range set.Adjustments {
			check(a.Number >= 0 && int(a.Number) < len(set.Values)/2 && a.Amount == int32(int16(a.Amount)), "semaphore adjustment")
		}
	}
	for _, t := range s.Terminals {
		check(t.Index < maxTerminal && len(t.Termios) == termiosSize && len(t.Window) == windowSize, "terminal")
	}
	for _, f := range s.Files {
		switch kind := f.Kind.(type) {
		case nil:
			check(false, "a description of an unknown kind")
		case *File_Ghost:
			check(int(kind.Ghost) < len(s.Ghosts), "no such unlinked file")
		case *File_Pipe:
			check(int(kind.Pipe) < len(s.Pipes), "no such pipe")
		case *File_Segment:
			check(int(kind.Segment) < len(s.Segments), "no such segment")
		case *File_Terminal:
			check(int(kind.Terminal.Terminal) < len(s.Terminals), "no such terminal")
		case *File_Namespace:
			check(isNamespace(kind.Namespace), "no such namespace")
		case *File_Gone:
			check(kind.Gone == "." || kind.Gone == "stat" || kind.Gone == goneButEntered || outlivesProcess(kind.Gone), "file of a reaped process")
		case *File_Epoll:
			for _, watch := range kind.Epoll.Watches {
				file(watch.File)
				check(watch.Number >= 0 && watch.Number < maxDescriptor, "epoll watch")
			}
		case *File_Inotify:
			for _, watch := range kind.Inotify.Watches {
				check(watch.File == 0 || file(watch.File) != nil, "inotify watch")
			}
			for _, event := range kind.Inotify.Events {
				check(event.valid(), "inotify event")
			}
		case *File_Unix:
			u := kind.Unix
			check(u.Peer == 0 || u.PeerContainer != nil || file(u.Peer).GetUnix() != nil, "Unix peer")
			check(len(u.Unaccepted) == 0 || len(u.Unaccepted) == len(u.Pending), "Unix connections")
			for _, id := range u.Pending {
				check(id == 0 && len(u.Unaccepted) > 0 || file(id).GetUnix() != nil, "Unix client")
			}
			for _, socket := range append([]*UnixSocket{u}, u.Unaccepted...) {
				for _, packet := range socket.Queue {
					for _, id := range packet.Rights {
						file(id)
					}
				}
			}
		case *File_Netlink:
			for _, reply := range kind.Netlink.Unread {
				check(len(reply.Request) == 0 || kind.Netlink.Protocol == unix.NETLINK_ROUTE && onlyReads(reply.Request), "netlink request")
			}
		case *File_Tcp:
			t := kind.Tcp
			blob(t.UnreadBlob)
			check(t.Peer == 0 || t.PeerContainer != nil || file(t.Peer).GetTcp() != nil, "TCP peer")
			for _, pending := range t.Pending {
				blob(pending.UnreadBlob)
				for _, o := range pending.Inherited { // the daemon sets these
					check(isKept(o) || o.isFilter() || o.isBuffers(), "inherited socket option")
				}
				check(pending.Client == 0 || pending.ClientContainer != nil || file(pending.Client).GetTcp() != nil, "TCP client")
			}
		}
	}
	return err
}

// validateAcross checks the references to other containers.
func validateAcross(s *State, containers []*State) error {
	other := func(container *uint32, id ID) *File {
		if int(*container) >= len(containers) || containers[*container] == s || id == 0 || int(id) > len(containers[*container].GetFiles()) {
			return nil
		}
		return containers[*container].Files[id-1]
	}
	lacksClient := func(p *TCPSocket_Pending) bool {
		return p.ClientContainer != nil && other(p.ClientContainer, p.Client).GetTcp() == nil
	}
	for _, file := range s.GetFiles() {
		if t := file.GetTcp(); t != nil && (t.PeerContainer != nil && other(t.PeerContainer, t.Peer).GetTcp() == nil || slices.ContainsFunc(t.Pending, lacksClient)) {
			return fmt.Errorf("%w: a TCP peer in another container", ErrInvalid)
		}
		if u := file.GetUnix(); u != nil && u.PeerContainer != nil && (u.Type == unix.SOCK_DGRAM || u.hasRights() || other(u.PeerContainer, u.Peer).GetUnix() == nil) {
			return fmt.Errorf("%w: a Unix peer in another container", ErrInvalid)
		}
	}
	return nil
}
