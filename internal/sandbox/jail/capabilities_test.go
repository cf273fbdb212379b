package jail

import (
	"testing"

	"github.com/forkyard/forkyard/api"
)

// Docker's layer works out from api.Capabilities which a container may ask for.
func TestTheAPIHasAJailsCapabilities(t *testing.T) {
	var set uint64
	for _, capability := range capabilities {
		set |= 1 << capability
	}
	if set != api.Capabilities {
		t.Errorf("a jail has %#x, and the API says %#x", set, api.Capabilities)
	}
}
