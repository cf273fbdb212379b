package process

import "testing"

// PS-2.
func TestAWaitDoesNotEndWithTheDeadlineOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	runScripted(t, "gcc waits.c", "a_later_round")
}
