package egress

import (
	"context"
	"fmt"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// Each container of a sandbox has a network namespace whose eth0 is a macvlan. All are on the eth0 of one more jail, in which nothing runs.
// The kernel passes a frame straight from one to another, and that device drops the rest. See journal/several-containers.md.

const (
	containerSubnetBits = 24
	// FirstDeviceName is that of a container's device until it is set up. Before Linux 6.15, a new device's name and index
	// must be free in the namespace that asks for it, which has an eth0 of its own.
	FirstDeviceName = "container0"
)

// NewContainer returns the Network of a container, which has that address. Its connections count as n's do, and n.Doom is for it too.
func (n *Network) NewContainer(life context.Context, address netip.Addr, enter func(func() error) error) *Network {
	config := n.config
	config.Enter = enter
	return &Network{config: config, life: life, address: address, shared: n.shared}
}

// AddContainer gives the network namespace of a process a device, which is down, on the eth0 of n.
// It gets deviceIndex by being the first after loopback.
func (n *Network) AddContainer(pid int, address netip.Addr) error {
	device := nl.NewIfInfomsg(unix.AF_UNSPEC)
	// The machine has one table of learnt neighbours, with room for a thousand. Those that are given do not count.
	device.Flags, device.Change = unix.IFF_NOARP, unix.IFF_NOARP
	info := nl.NewRtAttr(unix.IFLA_LINKINFO, nil)
	info.AddRtAttr(nl.IFLA_INFO_KIND, nl.NonZeroTerminated("macvlan"))
	info.AddRtAttr(nl.IFLA_INFO_DATA, nil).AddRtAttr(nl.IFLA_MACVLAN_MODE, nl.Uint32Attr(nl.MACVLAN_MODE_BRIDGE))
	link := nl.NewNetlinkRequest(unix.RTM_NEWLINK, create|unix.NLM_F_ACK)
	link.AddData(device)
	link.AddData(nl.NewRtAttr(unix.IFLA_IFNAME, nl.ZeroTerminated(FirstDeviceName)))
	link.AddData(nl.NewRtAttr(unix.IFLA_ADDRESS, hardwareAddressOf(address)))
	link.AddData(nl.NewRtAttr(unix.IFLA_LINK, nl.Uint32Attr(deviceIndex)))
	link.AddData(nl.NewRtAttr(unix.IFLA_NET_NS_PID, nl.Uint32Attr(uint32(pid))))
	link.AddData(nl.NewRtAttr(unix.IFLA_TXQLEN, nl.Uint32Attr(0)))
	link.AddData(info)
	return n.config.Enter(func() error {
		if _, err := link.Execute(unix.NETLINK_ROUTE, 0); err != nil {
			return fmt.Errorf("make a container's network device (the kernel needs CONFIG_MACVLAN): %w", err)
		}
		return nil
	})
}

// ContainerRequests is DeviceRequests for a namespace that AddContainer has given its device. all are the addresses of its sandbox's containers.
func ContainerRequests(own netip.Addr, all []netip.Addr) []byte {
	device := nl.NewIfInfomsg(unix.AF_UNSPEC)
	device.Index, device.Flags, device.Change = deviceIndex, unix.IFF_UP, unix.IFF_UP
	up := nl.NewNetlinkRequest(unix.RTM_NEWLINK, 0)
	up.AddData(device)
	up.AddData(nl.NewRtAttr(unix.IFLA_IFNAME, nl.ZeroTerminated(DeviceName)))
	requests := up.Serialize()
	for _, other := range append(slices.Clone(all), gatewayOf(own)) {
		if other == own {
			continue
		}
		neighbour := nl.NewNetlinkRequest(unix.RTM_NEWNEIGH, create)
		neighbour.AddData(&netlink.Ndmsg{Family: unix.AF_INET, Index: deviceIndex, State: unix.NUD_PERMANENT})
		neighbour.AddData(nl.NewRtAttr(unix.NDA_DST, other.AsSlice()))
		neighbour.AddData(nl.NewRtAttr(unix.NDA_LLADDR, hardwareAddressOf(other)))
		requests = append(requests, neighbour.Serialize()...)
	}
	return append(requests, addressRequests(own)...)
}
