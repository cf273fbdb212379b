package pager

import "testing"

func TestAHabitIsFollowedOnlyWhileItIsShown(t *testing.T) {
	// Each letter is a return from an offload: one that sweeps, a quiet one, and one that sweeps on a busy disk.
	const returns, want = "qssssssqqqqsbs", "--+++-+++----+"
	var h habit
	got := ""
	for _, kind := range returns {
		h.due = true
		got += map[bool]string{true: "+", false: "-"}[h.noteFault(0, func() bool { return kind == 'b' })]
		if kind != 'q' {
			h.noteSweep(Range{End: 100 * windowSize})
		}
	}
	if got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
