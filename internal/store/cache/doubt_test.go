package cache

import (
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/store/pack"
)

func TestDamageToOnePackIsNotHeldAgainstAnother(t *testing.T) {
	var d doubt
	_, refs := fill(t, 1, pack.NewUploader)
	damaged, other, began := refs[0].Pack, pack.ID{}, time.Now()
	for _, step := range []struct {
		pack     pack.ID
		after    time.Duration
		believed bool
	}{
		{damaged, 0, false},
		{damaged, doubtFor, true},
		{other, doubtFor, false},
		{damaged, doubtFor + doubtPause, true},
		{other, 2 * doubtFor, true},
		{damaged, 2 * doubtLife, false},
	} {
		if got := d.believes(step.pack, began.Add(step.after)); got != step.believed {
			t.Errorf("pack %s after %v: believed is %t", step.pack, step.after, got)
		}
	}
	if len(d.packs) != 1 {
		t.Errorf("%d packs are remembered, and one is in doubt", len(d.packs))
	}
}
