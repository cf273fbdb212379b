package host

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"
)

// A service whose host is misread is left open to sandboxes. test/attack has the rest of the shield.
func TestHostOf(t *testing.T) {
	for address, want := range map[string]string{
		"10.0.0.1": "10.0.0.1", "10.0.0.1:2379": "10.0.0.1", "https://etcd.internal:2379": "etcd.internal",
		"etcd.internal:2379": "etcd.internal", "[fd00::1]:7781": "fd00::1", "http://user:secret@10.0.0.2/bucket": "10.0.0.2",
	} {
		if got := hostOf(address); got != want {
			t.Errorf("%s has host %q, want %q", address, got, want)
		}
	}
}

func TestUnresolvedClusterAddressIsAnError(t *testing.T) {
	etcd := []netip.Prefix{netip.MustParsePrefix("192.0.2.1/32")}
	lookupErr := errors.New("no answer")
	book := addressBook{
		resolve: func(context.Context, string) ([]netip.Prefix, error) { return etcd, lookupErr },
		names:   map[string]resolved{},
	}
	addresses := []string{"https://etcd.internal:2379"}
	if _, err := book.prefixes(t.Context(), addresses); err == nil {
		t.Error("a name that has never resolved is passed over")
	}
	book.names["etcd.internal"] = resolved{etcd, time.Now().Add(-2 * nameLife)}
	if got, err := book.prefixes(t.Context(), addresses); err != nil || !slices.Equal(got, etcd) {
		t.Errorf("the old answer does not stand: %v, %v", got, err)
	}
}
