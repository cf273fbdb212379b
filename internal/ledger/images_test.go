package ledger

import (
	"testing"

	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

func TestOnlyImagesChangeTheirStamp(t *testing.T) {
	f := setUpOn(t, kvtest.New())
	imported := must(f.ImagesStamp(f.ctx))
	f.fork(2, Sandbox{})
	forked := must(f.ImagesStamp(f.ctx))
	wantErr(t, "delete", f.Commit(f.ctx, Commit{Delete: []Record{f.image}}), nil)
	if deleted := must(f.ImagesStamp(f.ctx)); imported == "" || forked != imported || deleted == imported {
		t.Errorf("it is %q, after a fork %q, and after a deletion %q", imported, forked, deleted)
	}
}
