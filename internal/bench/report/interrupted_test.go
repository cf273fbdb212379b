package report

import (
	"strings"
	"testing"
)

func TestAnInterruptedCommandFailsARunWithoutFaults(t *testing.T) {
	calm, all := seedReport(t, 1, 100), seedReport(t, 2, 100)
	one := seedReport(t, 3, 100)
	one.Count(Interrupted, 1)
	one.Interruption("the store was slow")
	if err := all.Merge(one); err != nil {
		t.Fatal(err)
	}
	if all.Conclude(nil); all.OK || !strings.HasPrefix(all.Outcome(), "FAILED") || !strings.Contains(all.String(), "the store was slow") {
		t.Errorf("on a healthy cluster:\n%v", all)
	}
	if all.Conclude(&Cut{Calm: calm}); !all.OK {
		t.Errorf("with a host cut off:\n%v", all)
	}
	all.InterruptedAllowed = true
	if all.Conclude(nil); !all.OK {
		t.Errorf("where it is allowed:\n%v", all)
	}
}
