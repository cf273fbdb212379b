package ledger

import (
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// CMP-9
func TestATemporaryImageIsRemovedAfterADay(t *testing.T) {
	f := setUp(t)
	for _, name := range []string{api.TemporaryImages + "main:key", "compose/main:key"} {
		image := &Image{Name: name, Root: f.image.Root, Created: time.Now()}
		wantErr(t, "commit", f.Commit(f.ctx, Commit{Holders: []Record{f.image}, Put: []Record{image}}), nil)
	}
	for _, step := range []struct {
		after time.Duration
		left  int
	}{{23 * time.Hour, 2}, {25 * time.Hour, 1}} {
		wantErr(t, "tidying", f.Tidy(f.ctx, kvtest.At(time.Now().Add(step.after))), nil)
		if left := must(f.ListImagesWithPrefix(f.ctx, "compose/")); len(left) != step.left || left[len(left)-1].Name != "compose/main:key" {
			t.Errorf("after %v there are %v", step.after, left)
		}
	}
}
