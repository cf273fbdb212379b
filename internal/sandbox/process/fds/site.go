package fds

import (
	"net/netip"
	"slices"

	"github.com/forkyard/forkyard/internal/sandbox/egress"
)

// A Site is where a container is on its sandbox's network. Containers with equal Sites share a network namespace.
type Site struct {
	// Network tells the namespaces of one sandbox apart.
	Network int
	// Address is not valid for one that has only loopback. All that have one can reach each other.
	Address netip.Addr
}

// Alone is the Site of a sandbox that has no containers.
var Alone = Site{Address: egress.Address}

// isOwn reports whether an address belongs to the namespace itself.
func (s Site) isOwn(addr netip.Addr) bool {
	return addr.IsLoopback() || addr.IsValid() && addr == s.Address
}

func (s Site) isBroadcast(addr netip.Addr) bool {
	return s.Address.IsValid() && addr == egress.BroadcastOf(s.Address) ||
		addr == netip.AddrFrom4([4]byte{127, 255, 255, 255}) || addr == netip.AddrFrom4([4]byte{255, 255, 255, 255})
}

type sited interface{ site() Site }

// hostOf returns a container in whose namespace an address is, as from sees it. It returns nil for one outside the sandbox.
func hostOf[T sited](all []T, from T, addr netip.Addr) (host T) {
	if from.site().isOwn(addr) {
		return from
	}
	if i := slices.IndexFunc(all, func(c T) bool { return c.site().Address == addr }); i >= 0 && addr.IsValid() && from.site().Address.IsValid() {
		return all[i]
	}
	return host
}

func (c *Capture) site() Site  { return c.sandbox.Site }
func (r *Restorer) site() Site { return r.Site }

func (c *Capture) hostOf(addr netip.Addr) *Capture   { return hostOf(c.containers, c, addr) }
func (r *Restorer) hostOf(addr netip.Addr) *Restorer { return hostOf(r.containers, r, addr) }

// An end names a TCP socket in the whole sandbox, by its route and the namespace that it is in.
type end struct {
	network int
	route
}

// endOf returns the end with a route, as from sees its addresses. One that is outside counts as from's own, as the relay's is.
func endOf[T interface {
	comparable
	sited
}](all []T, from T, way route) end {
	var outside T
	if host := hostOf(all, from, way.local.Addr()); host != outside {
		from = host
	}
	return end{from.site().Network, way}
}

func (c *Capture) endOf(way route) end  { return endOf(c.containers, c, way) }
func (r *Restorer) endOf(way route) end { return endOf(r.containers, r, way) }

// referenceTo is for a field that names the container of a description, if that is another.
func (c *Capture) referenceTo(other *Capture) *uint32 {
	if other == c {
		return nil
	}
	return new(uint32(slices.Index(c.containers, other)))
}

// referredTo takes such a field.
func (r *Restorer) referredTo(container *uint32) *Restorer {
	if container == nil {
		return r
	}
	return r.containers[*container]
}
