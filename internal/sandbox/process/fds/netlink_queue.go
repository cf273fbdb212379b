package fds

import (
	"bytes"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// Only the first datagram of a netlink socket can be peeked at, and programs believe only what the kernel itself has
// sent, so nothing that is taken out can be put back. Capture guesses the request from that datagram, and tries it on a
// socket of its own. If both then hold as much memory, nothing else is queued, and restore sends the request again.
// The network is the same on every host.

// offers are the sizes of buffer that readers commonly offer. The kernel makes a dump's datagrams as large as the most so far.
var offers = []int{0, 4 << 10, 8 << 10, 16 << 10, 32 << 10}

func (c *Capture) captureReply(s *NetlinkSocket, fd int) error {
	queue, err := peekAtQueue(fd, 0)
	if err != nil {
		return err
	}
	if err := c.spend(queue.memory); err != nil {
		return err
	}
	if head := queue.head; s.Protocol == unix.NETLINK_ROUTE && len(head) > 0 && head[0].Header.Pid == s.Port {
		for _, request := range guessRequests(head[0]) {
			if fits, err := c.tryRequest(s, request, queue); fits || err != nil {
				s.Unread = []*NetlinkSocket_Reply{{Request: request}}
				return err
			}
		}
	}
	return notNow("a netlink message that has not been read, and cannot be asked for again")
}

// A netlinkQueue is what can be seen of one from outside.
type netlinkQueue struct {
	head   []syscall.NetlinkMessage
	memory int
}

// peekAtQueue first lets a dump run to its end, which it does by a datagram at each peek.
func peekAtQueue(fd, offer int) (queue netlinkQueue, err error) {
	const longestDump = 8
	var size int
	for range longestDump {
		if size, _, _, _, err = recvmsg(fd, make([]byte, offer), nil, unix.MSG_PEEK|unix.MSG_TRUNC); err != nil {
			return queue, err
		}
	}
	head := make([]byte, size)
	if _, _, _, _, err = recvmsg(fd, head, nil, unix.MSG_PEEK); err != nil {
		return queue, err
	}
	queue.head, _ = syscall.ParseNetlinkMessage(head) // none, if a filter has cut it short
	queue.memory, err = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MEMINFO)
	return queue, err
}

// alike compares what messages are about. Their counters and times move on, and their port is that of who asked.
func (q netlinkQueue) alike(other netlinkQueue) bool {
	return q.memory == other.memory && slices.EqualFunc(q.head, other.head, func(m, n syscall.NetlinkMessage) bool {
		subject := 8 // the family, and a link's index or a route's kind
		if m.Header.Type == unix.NLMSG_ERROR {
			subject = 4 // the error, and not the size of the request
		}
		m.Header.Pid = n.Header.Pid
		return m.Header == n.Header && bytes.HasPrefix(m.Data, n.Data[:min(subject, len(n.Data))])
	})
}

// tryRequest reports whether a request leaves such a queue, with some offer before it and some offer after.
func (c *Capture) tryRequest(s *NetlinkSocket, request []byte, want netlinkQueue) (bool, error) {
	if !onlyReads(request) {
		return false, nil
	}
	for i, after := range offers {
		for _, before := range offers[:i+1] {
			fd, err := socketIn(c.sandbox.InitPID, unix.AF_NETLINK, unix.SOCK_RAW, unix.NETLINK_ROUTE)
			if err != nil {
				return false, err
			}
			// After any failure here the queue is not alike.
			for _, o := range s.Options {
				if o.Level == unix.SOL_NETLINK && o.Name != unix.NETLINK_ADD_MEMBERSHIP {
					_ = unix.SetsockoptString(fd, unix.SOL_NETLINK, int(o.Name), string(o.Value))
				}
			}
			_ = askKernel(fd, ints(unix.NLMSG_HDRLEN, unix.NLMSG_NOOP|unix.NLM_F_ACK<<16, 0, 0))
			_, _, _, _, _ = recvmsg(fd, make([]byte, before), nil, 0)
			_ = askKernel(fd, request)
			got, _ := peekAtQueue(fd, after)
			if _ = unix.Close(fd); got.alike(want) {
				return true, nil
			}
		}
	}
	return false, nil
}

// dumpHeaders is the size of what begins each kind of message.
var dumpHeaders = map[uint16]int{
	unix.RTM_NEWLINK: unix.SizeofIfInfomsg, unix.RTM_NEWADDR: unix.SizeofIfAddrmsg,
	unix.RTM_NEWROUTE: unix.SizeofRtMsg, unix.RTM_NEWRULE: unix.SizeofRtMsg, unix.RTM_NEWNEIGH: unix.SizeofNdMsg,
}

// guessRequests asks for no acknowledgement, since behind a reply that would look like any other small message.
func guessRequests(m syscall.NetlinkMessage) (guesses [][]byte) {
	request := func(kind uint16, flags int, body ...[]byte) []byte {
		rest := slices.Concat(body...)
		return append(ints(unix.NLMSG_HDRLEN+len(rest), int(kind)|(flags|unix.NLM_F_REQUEST)<<16, int(m.Header.Seq), 0), rest...)
	}
	size, get := dumpHeaders[m.Header.Type], m.Header.Type+unix.RTM_GETLINK-unix.RTM_NEWLINK
	switch {
	case m.Header.Type == unix.NLMSG_ERROR && len(m.Data) >= 4+unix.NLMSG_HDRLEN: // it quotes the request
		return [][]byte{m.Data[4:min(4+int(le.Uint32(m.Data[4:])), len(m.Data))]}
	case m.Header.Type == unix.NLMSG_DONE: // all that is left of a dump is that of the links under no master that exists
		return [][]byte{request(unix.RTM_GETLINK, unix.NLM_F_DUMP, make([]byte, unix.SizeofIfInfomsg), ints(8|unix.IFLA_MASTER<<16, 1<<30))}
	case size == 0 || len(m.Data) < size:
		return nil
	case get == unix.RTM_GETLINK: // ip asks for more details, and for no counters
		flags, index := 0, m.Data[4:8]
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
				return [][]byte{request(get, 0, m.Data[:2], make([]byte, size-2), ints(4+len(a.Value)|unix.RTA_DST<<16), a.Value)}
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

func askKernel(fd int, request []byte) error {
	return unix.Sendto(fd, request, unix.MSG_DONTWAIT, &unix.SockaddrNetlink{Family: unix.AF_NETLINK})
}
