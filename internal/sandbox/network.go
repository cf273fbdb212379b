package sandbox

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/egress"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
)

// Dial connects to a TCP port on the loopback of the sandbox, or of the container that target names. The sandbox is not
// idle until the connection is closed. Parking or pausing it resets the connection.
func (s *Sandbox) Dial(ctx context.Context, port uint32, target ...*api.Target) (conn net.Conn, err error) {
	container, err := s.spec.ContainerIndex(cmp.Or(target...).GetContainer())
	if err != nil {
		return nil, err
	}
	if port == 0 || port > 65535 {
		return nil, api.Errorf(api.Invalid, "there is no port %d", port)
	}
	err = s.call(ctx, func(ctx context.Context) error {
		if err := s.commands.CatchUp(ctx); err != nil {
			return err
		}
		var j *jail.Jail
		if err := s.inside(ctx, func(r *run) error { j = r.jail.Containers()[container]; return nil }); err != nil {
			return err
		}
		// Not under the gate: a program that does not accept can make this wait.
		if conn, err = j.Network().Dial(ctx, uint16(port)); errors.Is(err, unix.ECONNREFUSED) {
			return api.Errorf(api.NotFound, "nothing listens on port %d of the sandbox", port)
		} else if errors.Is(err, egress.ErrTooManyConnections) {
			return api.Errorf(api.LimitExceeded, "%v", err)
		} else if errors.Is(err, egress.ErrHostIsShort) {
			return api.Errorf(api.Refused, "%v", err)
		}
		return err
	})
	return conn, err
}

// SetNetwork changes what the sandbox may reach, and cuts the connections that
// it may no longer have. It does not wake a parked sandbox.
func (s *Sandbox) SetNetwork(ctx context.Context, network *api.Network) error {
	if _, _, err := network.Parse(); err != nil {
		return err
	}
	return s.call(ctx, func(ctx context.Context) error {
		if err := s.acquire(ctx, wholeGate); err != nil {
			return err
		}
		defer s.gate.Release(wholeGate)
		if r := s.current(); r != nil {
			if err := s.setNetwork(r, network); err != nil {
				return err
			}
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.network = network
		return nil
	})
}

func (s *Sandbox) setNetwork(r *run, network *api.Network) error {
	ranges, names, err := network.Parse()
	if err != nil {
		return err
	}
	policy := egress.Policy{
		Allow: ranges, Names: names, Known: &s.knownNames,
		OnShortage: func() { s.commands.Harm("its host refused a connection, as its sandboxes together have too many") },
		Deny:       r.rt.denies, Withheld: s.withholdsEgress, Private: r.rt.cfg.AllowPrivate, Services: r.rt.cfg.AllowServices,
	}
	for i, j := range r.jail.Containers() {
		// A trial's spec may have no containers, and it connects to nothing.
		isShut := i < len(s.spec.Containers) && (s.spec.Containers[i].NoNetwork || s.spec.Containers[i].NoEgress)
		if j.OwnsNetwork() && !isShut {
			err = errors.Join(err, j.Network().SetPolicy(policy))
		}
	}
	return err
}

// SetDeny names what egress must not reach beside Config.Deny, such as the
// cluster's present members. It replaces the last call's, for new connections.
func (rt *Runtime) SetDeny(prefixes []netip.Prefix) {
	rt.mu.Lock()
	defer rt.mu.Unlock()
	rt.deny = slices.Clone(prefixes)
}

// CloseEgress is for a host that does not know what to deny. That is its own fault, so a sandbox that is refused for it is interrupted.
func (rt *Runtime) CloseEgress(closed bool) { rt.egressClosed.Store(closed) }

func (s *Sandbox) withholdsEgress() bool {
	closed := s.rt.egressClosed.Load()
	if closed {
		s.commands.Harm("its host refused a connection, as it cannot tell which addresses are the cluster's")
	}
	return closed
}

func (rt *Runtime) denies(addr netip.Addr) bool {
	contains := func(p netip.Prefix) bool { return p.Contains(addr) }
	rt.mu.Lock()
	defer rt.mu.Unlock()
	return slices.ContainsFunc(rt.cfg.Deny, contains) || slices.ContainsFunc(rt.deny, contains)
}

// ResetConnections resets all the sandboxes' connections with the outside, and discards what they have not sent.
func (rt *Runtime) ResetConnections() {
	rt.jails.ResetConnections()
	rt.services.Reset()
}
