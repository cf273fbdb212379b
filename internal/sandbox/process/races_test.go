package process

import "testing"

func TestFreeingMemoryHarmsNoOtherThread(t *testing.T) {
	t.Parallel()
	eachCase(t, "races.c", followSteps)
}
