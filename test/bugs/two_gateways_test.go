//go:build known

package bugs

import (
	"testing"

	"github.com/forkyard/forkyard/internal/knownbug"
)

// OP-4. raise-level goes by the same list as the status.
func TestTwoGatewaysOnOneMachineAreBothKnown(t *testing.T) {
	if knownbug.Shows(t, "OP-4", `of two gateways`) {
		return
	}
	s := newSite(t)
	s.startGateway("second")
	if listed := s.status().GatewayVersions; len(listed) != 2 {
		t.Errorf("of two gateways, the cluster knows %v", listed)
	}
}
