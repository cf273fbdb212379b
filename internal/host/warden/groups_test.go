package warden

import "testing"

// At the host's own limit the daemon stalls too, so the sandboxes must meet theirs first.
func TestAStretchedCeilingLeavesRoom(t *testing.T) {
	for memory := uint64(1 << 30); memory <= 4<<40; memory += memory / 8 {
		if stretched := ceilingFor(memory) * 17 / 16; stretched+min(memory/16, 2<<30) > memory {
			t.Errorf("sandboxes may take %d MiB of %d", stretched>>20, memory>>20)
		}
	}
}
