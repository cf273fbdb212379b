package sandbox

import (
	"net/netip"

	"github.com/forkyard/forkyard/internal/sandbox/egress"
)

func (s *Sandbox) saveKnownNames() (saved []*KnownName) {
	for _, known := range s.knownNames.All() {
		saved = append(saved, &KnownName{Name: known.Name, Address: known.Addr.AsSlice()})
	}
	return saved
}

func (s *Sandbox) loadKnownNames(saved []*KnownName) {
	var all []egress.KnownName
	for _, known := range saved {
		addr, _ := netip.AddrFromSlice(known.Address) // a bad one matches nothing
		all = append(all, egress.KnownName{Name: known.Name, Addr: addr})
	}
	s.knownNames.Add(all)
}
