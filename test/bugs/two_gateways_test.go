//go:build known

package bugs

import "testing"

// OP-4. raise-level goes by the same list as the status.
func TestTwoGatewaysOnOneMachineAreBothKnown(t *testing.T) {
	s := newSite(t)
	s.startGateway("second")
	if listed := s.status().GatewayVersions; len(listed) != 2 {
		t.Errorf("of two gateways, the cluster knows %v", listed)
	}
}
