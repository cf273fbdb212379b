package ledger

import (
	"testing"
	"testing/synctest"

	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/pack"
)

func TestUploadsOpenAndCloseInOtherTransactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := setUpOn(t, kvtest.New())
		all := f.fork(16, Sandbox{})
		alone := must(f.Uploads.OpenUpload(Unhurried(f.ctx), f.a))
		before, opened := must(f.Revision(f.ctx)), make(chan pack.UploadID)
		go func() { opened <- must(f.Uploads.OpenUpload(Unhurried(f.ctx), f.a)) }()
		synctest.Wait()
		wantErr(t, "claim", f.claim(f.a, all...), nil)
		f.a.CloseUploadLater(<-opened)
		wantErr(t, "renewal", f.Renew(f.ctx, f.a, nil), nil)
		if txns, open := must(f.Revision(f.ctx))-before, f.count(uploadPrefix); txns != 2 || open != 1 {
			t.Errorf("after %d transactions, %d uploads are open", txns, open)
		}
		f.a.CloseUploadLater(alone)
		if err := f.Uploads.CloseLeftUploads(f.ctx, f.a); err != nil || f.count(uploadPrefix) != 0 {
			t.Errorf("an upload is left: %v", err)
		}
	})
}
