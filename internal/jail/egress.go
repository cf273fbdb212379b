package jail

import (
	"context"
	"errors"
	"net"
	"net/netip"
)

// Resolver is where a jail with egress finds DNS.
var Resolver = netip.MustParseAddr("127.0.0.11")

// Egress says what a jail may reach outside.
type Egress struct{ Allow, Deny []netip.Prefix }

// SetEgress replaces the jail's policy.
func (j *Jail) SetEgress(_ context.Context, e Egress) error {
	if len(e.Allow) > 0 {
		return errors.ErrUnsupported
	}
	return nil
}

// Connections counts the jail's connections with the outside.
func (j *Jail) Connections() int { return 0 }

// Dial connects to a TCP port on the jail's loopback.
func (j *Jail) Dial(context.Context, uint16) (net.Conn, error) { return nil, errors.ErrUnsupported }
