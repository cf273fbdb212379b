package jail

import "testing"

func TestGreedyJailsLeaveConnectionsForOthers(t *testing.T) {
	f := &Factory{}
	for range 2 * maxHostConnections / maxJailConnections {
		greedy := &Jail{factory: f}
		for range maxJailConnections {
			_, _ = greedy.countConnection() // most of the later ones are refused
		}
	}
	if _, err := (&Jail{factory: f}).countConnection(); err != nil {
		t.Fatal(err)
	}
}
