package egress

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// Every jail has the same eth0, with the addresses that Docker gives its first container. The device
// drops whatever is sent to it. It exists because programs behave differently without one: they cannot
// find their own address, and a connect fails at once where their tests expect it to time out.
const (
	DeviceName  = "eth0"
	deviceIndex = 2
	subnetBits  = 16
)

var (
	// Address is the jail's own, on every host.
	Address = netip.MustParseAddr("172.17.0.2")
	// HardwareAddress is that of the device.
	HardwareAddress = hardwareAddressOf(Address)
)

// deviceKinds are the drivers that drop every packet and need no peer, the more common first.
var deviceKinds = []string{"dummy", "ifb"}

// DeviceRequests returns the netlink messages that make eth0 with its address and default route,
// when they are written to a routing socket in a new network namespace.
var DeviceRequests = sync.OnceValues(func() ([]byte, error) {
	kind, err := findDeviceKind()
	if err != nil {
		return nil, err
	}

	device := nl.NewIfInfomsg(unix.AF_UNSPEC)
	device.Index = deviceIndex
	device.Flags = unix.IFF_UP
	device.Change = unix.IFF_UP
	info := nl.NewRtAttr(unix.IFLA_LINKINFO, nil)
	info.AddRtAttr(nl.IFLA_INFO_KIND, nl.NonZeroTerminated(kind))
	link := nl.NewNetlinkRequest(unix.RTM_NEWLINK, create)
	link.AddData(device)
	link.AddData(nl.NewRtAttr(unix.IFLA_IFNAME, nl.ZeroTerminated(DeviceName)))
	link.AddData(nl.NewRtAttr(unix.IFLA_ADDRESS, HardwareAddress))
	// Without a queue length the kernel attaches no queueing discipline, which saves time and memory.
	link.AddData(nl.NewRtAttr(unix.IFLA_TXQLEN, nl.Uint32Attr(0)))
	link.AddData(info)

	return slices.Concat(link.Serialize(), addressRequests(Address)), nil
})

const create = unix.NLM_F_CREATE | unix.NLM_F_EXCL

// subnetOf takes a jail's or a container's address.
func subnetOf(own netip.Addr) netip.Prefix {
	if own == Address {
		return netip.PrefixFrom(own, subnetBits).Masked()
	}
	return netip.PrefixFrom(own, containerSubnetBits).Masked()
}

// gatewayOf returns where its default route points. Nothing answers there.
func gatewayOf(own netip.Addr) netip.Addr { return subnetOf(own).Addr().Next() }

// BroadcastOf returns the last address of the subnet of a jail or a container.
func BroadcastOf(own netip.Addr) netip.Addr {
	last := be.Uint32(own.AsSlice()) | math.MaxUint32>>subnetOf(own).Bits()
	return netip.AddrFrom4([4]byte(be.AppendUint32(nil, last)))
}

// hardwareAddressOf is as Docker's.
func hardwareAddressOf(own netip.Addr) net.HardwareAddr {
	return append([]byte{0x02, 0x42}, own.AsSlice()...)
}

// addressRequests give eth0 its address and the default route.
func addressRequests(own netip.Addr) []byte {
	subnet := nl.NewIfAddrmsg(unix.AF_INET)
	subnet.Index = deviceIndex
	subnet.Prefixlen = uint8(subnetOf(own).Bits())
	address := nl.NewNetlinkRequest(unix.RTM_NEWADDR, create)
	address.AddData(subnet)
	address.AddData(nl.NewRtAttr(unix.IFA_LOCAL, own.AsSlice()))
	address.AddData(nl.NewRtAttr(unix.IFA_BROADCAST, BroadcastOf(own).AsSlice()))

	route := nl.NewNetlinkRequest(unix.RTM_NEWROUTE, create)
	route.AddData(nl.NewRtMsg())
	route.Data[0].(*nl.RtMsg).Family = unix.AF_INET
	route.AddData(nl.NewRtAttr(unix.RTA_GATEWAY, gatewayOf(own).AsSlice()))

	return slices.Concat(address.Serialize(), route.Serialize())
}

// findDeviceKind tries each driver in a namespace of its own.
func findDeviceKind() (kind string, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		// The thread stays locked, so it ends with this goroutine and takes the namespace with it.
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() {
			// The first thread cannot end. While this goroutine holds it, the next one gets another.
			defer runtime.UnlockOSThread()
			kind, err = findDeviceKind()
			return
		}
		if err = unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return
		}
		for _, kind = range deviceKinds {
			link := &netlink.GenericLink{LinkAttrs: netlink.NewLinkAttrs(), LinkType: kind}
			link.Name = DeviceName
			if err = netlink.LinkAdd(link); !errors.Is(err, unix.EOPNOTSUPP) {
				return
			}
		}
	}()
	<-done
	if err != nil {
		return "", fmt.Errorf("make a network device (the kernel needs CONFIG_DUMMY or CONFIG_IFB): %w", err)
	}
	return kind, nil
}
