package ledger

import (
	"slices"
	"testing"

	"github.com/forkyard/forkyard/internal/version"
)

func TestAGatewayThatGivesItsAddressesNeedsNoNameThatResolves(t *testing.T) {
	l := setUp(t)
	wantErr(t, "announce", l.AnnounceGateway(t.Context(), "advertised", nil), nil)
	wantErr(t, "announce", l.AnnounceGateway(t.Context(), "pod", []string{"10.0.0.1", "127.0.0.1"}), nil)
	addresses, aliases, err := l.Gateways(t.Context())
	wantErr(t, "list", err, nil)
	if !slices.Equal(addresses, []string{"advertised", "10.0.0.1", "127.0.0.1"}) || !slices.Equal(aliases, []string{"pod"}) {
		t.Errorf("hosts must resolve %q, and may resolve %q", addresses, aliases)
	}
	if got := must(l.GatewayVersions(t.Context()))["pod"]; got != version.String() {
		t.Errorf("its version is %q", got)
	}
}
