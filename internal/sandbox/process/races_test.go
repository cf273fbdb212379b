package process

import "testing"

func TestFreeingMemoryHarmsNoOtherThread(t *testing.T) {
	t.Parallel()
	eachCase(t, "races.c", followSteps)
}

func TestDiscardsDoNotStarveAFault(t *testing.T) {
	runScripted(t, "gcc rare_memory.c", "starved")
}
