package fds

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// Only the first datagram of a netlink socket can be peeked at, and programs believe only what the kernel itself has
// sent. So capture empties the queue, and asks the kernel again, as restore does. The network is the same on every
// host. The request is guessed from the reply, and tried on a socket of our own.

// captureReplies refuses, having taken nothing, unless the first reply can be asked for again.
func (c *Capture) captureReplies(s *NetlinkSocket, fd int) error {
	head, err := nextDatagram(fd, unix.MSG_PEEK)
	if err != nil {
		return err
	}
	request, err := c.findRequest(s, head, func(answer [][]byte) bool {
		return alike(answer[:1], [][]byte{head}) || alike(answer[:len(answer)-1], [][]byte{head}) || alike(answer, [][]byte{head})
	})
	if err != nil || request == nil {
		return cmp.Or(err, notNow("a netlink message that has not been read, and cannot be asked for again"))
	}
	queue, err := drainDatagrams(fd)
	for len(queue) > 0 {
		n, failed := replyLength(queue), error(nil)
		reply := &NetlinkSocket_Reply{Datagrams: queue[:n]}
		reply.Request, failed = c.findRequest(s, slices.Concat(queue[:n]...), func(answer [][]byte) bool { return alike(answer, queue[:n]) })
		s.Unread, queue, err = append(s.Unread, reply), queue[n:], cmp.Or(err, failed)
	}
	// Whatever was taken out goes back, even after a failure.
	return errors.Join(err, s.refill(fd, c.sandbox.InitPID))
}

// nextDatagram offers no more room than is needed, since the kernel makes later datagrams as large as the most that was offered.
func nextDatagram(fd, flags int) ([]byte, error) {
	size, _, _, _, err := recvmsg(fd, nil, nil, unix.MSG_PEEK|unix.MSG_TRUNC)
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	_, _, _, _, err = recvmsg(fd, data, nil, flags)
	return data, err
}

func drainDatagrams(fd int) (queue [][]byte, err error) {
	for {
		switch data, err := nextDatagram(fd, 0); err {
		case nil:
			queue = append(queue, data)
		case unix.EAGAIN:
			return queue, nil
		default:
			return queue, err
		}
	}
}

func netlinkMessages(datagrams ...[]byte) (all []syscall.NetlinkMessage) {
	for _, data := range datagrams {
		messages, _ := syscall.ParseNetlinkMessage(data) // none, if a filter has cut it short
		all = append(all, messages...)
	}
	return all
}

// replyLength counts the datagrams that answer one request: a dump up to its end, or one message and its acknowledgement.
func replyLength(queue [][]byte) int {
	for n := 1; n < len(queue); n++ {
		sent, next := netlinkMessages(queue[n-1]), netlinkMessages(queue[n])
		if len(sent) == 0 || len(next) == 0 {
			return n
		}
		last := sent[len(sent)-1].Header
		goesOn := last.Flags&unix.NLM_F_MULTI != 0 || next[0].Header.Type == unix.NLMSG_ERROR && bytes.HasPrefix(next[0].Data, ints(0))
		if !goesOn || last.Type < unix.NLMSG_MIN_TYPE || last.Seq != next[0].Header.Seq {
			return n
		}
	}
	return len(queue)
}

// alike compares what messages are about. Their counters and times move on, and their port is that of who asked.
func alike(a, b [][]byte) bool {
	return slices.EqualFunc(netlinkMessages(a...), netlinkMessages(b...), func(m, n syscall.NetlinkMessage) bool {
		subject := 8 // the family, and a link's index or a route's kind
		if m.Header.Type == unix.NLMSG_ERROR {
			subject = 4 // the error, and not the size of the request
		}
		m.Header.Pid = n.Header.Pid
		return m.Header == n.Header && bytes.HasPrefix(m.Data, n.Data[:min(subject, len(n.Data))])
	})
}

// findRequest returns a request whose answer fits, or nil.
func (c *Capture) findRequest(s *NetlinkSocket, reply []byte, fits func(answer [][]byte) bool) ([]byte, error) {
	messages := netlinkMessages(reply)
	if s.Protocol != unix.NETLINK_ROUTE || len(messages) == 0 || messages[0].Header.Pid != s.Port {
		return nil, nil
	}
	if err := c.spend(len(reply)); err != nil {
		return nil, err
	}
	fd, err := socketIn(c.sandbox.InitPID, unix.AF_NETLINK, unix.SOCK_RAW, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	for _, o := range s.Options {
		if o.Level == unix.SOL_NETLINK && o.Name != unix.NETLINK_ADD_MEMBERSHIP {
			_ = unix.SetsockoptString(fd, unix.SOL_NETLINK, int(o.Name), string(o.Value)) // else the answer does not fit
		}
	}
	for _, request := range guessRequests(messages) {
		if !onlyReads(request) || sendToPort(fd, request, 0) != nil {
			continue
		}
		if answer, err := drainDatagrams(fd); err != nil || len(answer) > 0 && fits(answer) {
			return request, err
		}
	}
	return nil, nil
}

// dumpHeaders is the size of what begins each kind of message.
var dumpHeaders = map[uint16]int{
	unix.RTM_NEWLINK: unix.SizeofIfInfomsg, unix.RTM_NEWADDR: unix.SizeofIfAddrmsg,
	unix.RTM_NEWROUTE: unix.SizeofRtMsg, unix.RTM_NEWRULE: unix.SizeofRtMsg, unix.RTM_NEWNEIGH: unix.SizeofNdMsg,
}

func guessRequests(reply []syscall.NetlinkMessage) (guesses [][]byte) {
	m := reply[0]
	request := func(kind uint16, flags int, body ...[]byte) []byte {
		rest := slices.Concat(body...)
		return append(ints(unix.NLMSG_HDRLEN+len(rest), int(kind)|(flags|unix.NLM_F_REQUEST)<<16, int(m.Header.Seq), 0), rest...)
	}
	size, get, ack := dumpHeaders[m.Header.Type], m.Header.Type+unix.RTM_GETLINK-unix.RTM_NEWLINK, 0
	if reply[len(reply)-1].Header.Type == unix.NLMSG_ERROR {
		ack = unix.NLM_F_ACK
	}
	switch {
	case m.Header.Type == unix.NLMSG_ERROR && len(m.Data) >= 4+unix.NLMSG_HDRLEN: // it quotes the request
		return [][]byte{m.Data[4:min(4+int(le.Uint32(m.Data[4:])), len(m.Data))]}
	case m.Header.Type == unix.NLMSG_DONE: // all that is left of a dump is that of the links under no master that exists
		return [][]byte{request(unix.RTM_GETLINK, unix.NLM_F_DUMP, make([]byte, unix.SizeofIfInfomsg), ints(8|unix.IFLA_MASTER<<16, 1<<30))}
	case size == 0 || len(m.Data) < size:
		return nil
	case get == unix.RTM_GETLINK: // ip asks for more details, and for no counters
		flags, index := ack, m.Data[4:8]
		if m.Header.Flags&unix.NLM_F_MULTI != 0 {
			flags, index = unix.NLM_F_DUMP, ints(0)
		}
		guesses = append(guesses, request(get, flags, ints(0), index, ints(0, 0)))
		for _, details := range []int{1, 9, 8} {
			guesses = append(guesses, request(get, flags, ints(0), index, ints(0, 0, 8|unix.IFLA_EXT_MASK<<16, details)))
		}
	case m.Header.Flags&unix.NLM_F_MULTI != 0: // of every family or of one, and then of one link
		for _, link := range [][]byte{ints(0), m.Data[4:8]} {
			for _, family := range []int{unix.AF_UNSPEC, int(m.Data[0])} {
				guesses = append(guesses, request(get, unix.NLM_F_DUMP, ints(family), link, make([]byte, size-8)))
			}
		}
	case get == unix.RTM_GETROUTE:
		attributes, _ := syscall.ParseNetlinkRouteAttr(&m) // none, if they are malformed
		for _, a := range attributes {
			if a.Attr.Type == unix.RTA_DST {
				return [][]byte{request(get, ack, m.Data[:2], make([]byte, size-2), ints(4+len(a.Value)|unix.RTA_DST<<16), a.Value)}
			}
		}
	}
	return guesses
}

// onlyReads reports whether a request is one message that changes nothing. The daemon, which sends it, may do anything.
func onlyReads(request []byte) bool {
	if len(request) < unix.NLMSG_HDRLEN || int(le.Uint32(request)) != len(request) {
		return false
	}
	return dumpHeaders[le.Uint16(request[4:])-(unix.RTM_GETLINK-unix.RTM_NEWLINK)] != 0
}

func sendToPort(fd int, data []byte, port uint32) error {
	return unix.Sendto(fd, data, unix.MSG_DONTWAIT, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Pid: port})
}

// refill puts the replies into an empty socket.
func (s *NetlinkSocket) refill(fd, initPID int) (err error) {
	defer widen(fd).set(fd)
	for _, reply := range s.Unread {
		if len(reply.Request) == 0 {
			err = errors.Join(err, s.forward(fd, initPID, reply.Datagrams))
			continue
		}
		err = errors.Join(err, sendToPort(fd, reply.Request, 0))
		// A dump goes on by a datagram at each peek, and must have ended before the next reply.
		for range len(slices.Concat(reply.Datagrams...))>>10 + 2 {
			_, _, _, _, _ = recvmsg(fd, nil, nil, unix.MSG_PEEK)
		}
	}
	return err
}

// forward sends datagrams from a port of ours.
func (s *NetlinkSocket) forward(to, initPID int, datagrams [][]byte) error {
	fd, err := socketIn(initPID, unix.AF_NETLINK, unix.SOCK_RAW, int(s.Protocol))
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	err = sockcall(unix.SYS_CONNECT, to, ints(unix.AF_UNSPEC)) // one that is connected hears only the kernel
	for _, data := range datagrams {
		err = errors.Join(err, sendToPort(fd, data, s.Port))
	}
	return err
}
