package egress

import "testing"

func TestGreedyJailsLeaveConnectionsForOthers(t *testing.T) {
	config := Config{Host: &Host{}}
	for range 2 * maxHostConnections / maxJailConnections {
		greedy := NewNetwork(t.Context(), config)
		for range maxJailConnections {
			_, _ = greedy.countConnection() // most of the later ones are refused
		}
	}
	if _, err := NewNetwork(t.Context(), config).countConnection(); err != nil {
		t.Fatal(err)
	}
}
