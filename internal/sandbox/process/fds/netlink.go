package fds

import "golang.org/x/sys/unix"

func (c *Capture) captureNetlink(d *description, fd int, k socketKind) (err error) {
	events := ready(fd)
	if events&unix.POLLERR != 0 {
		return notNow("a netlink socket that has overflowed")
	}
	name := sockname(unix.SYS_GETSOCKNAME, fd)
	s := &NetlinkSocket{Type: int32(k.kind), Protocol: int32(k.protocol), Port: le.Uint32(name[4:]), Groups: le.Uint32(name[8:])}
	d.file.Kind = &File_Netlink{s}
	if s.Options, err = captureOptions(fd, k); err != nil {
		return err
	}
	// An address has room for the first 32 groups only.
	groups := make([]byte, 32)
	if _, err := getsockopt(fd, unix.SOL_NETLINK, unix.NETLINK_LIST_MEMBERSHIPS, groups); err != nil {
		return err
	}
	for bit := 32; bit < 8*len(groups); bit++ {
		if groups[bit/8]>>(bit%8)&1 != 0 {
			s.Options = append(s.Options, &Option{Level: unix.SOL_NETLINK, Name: unix.NETLINK_ADD_MEMBERSHIP, Value: ints(bit + 1)})
		}
	}
	if events&unix.POLLIN == 0 {
		return nil
	}
	return c.captureReply(s, fd)
}

func (r *Restorer) openNetlink() {
	for slot, file := range r.files {
		s := file.GetNetlink()
		if s == nil {
			continue
		}
		r.keep(r.socket(unix.AF_NETLINK, s.Type, s.Protocol), slot)
		r.own(slot)
		if s.Port != 0 {
			r.call(unix.SYS_BIND, slot, ints(unix.AF_NETLINK, s.Port, s.Groups), unix.SizeofSockaddrNetlink)
		}
		r.setOptions(slot, s.Options)
		for _, reply := range s.Unread {
			r.borrow(slot, func(fd int) error {
				if err := askKernel(fd, reply.Request); err != nil {
					return err
				}
				_, err := peekAtQueue(fd, 0)
				return err
			})
		}
	}
}
