package janitor

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/test/clustertest"
)

// OP-11.
func TestNoVersionIsPurgedBetweenARestoreAndItsFsck(t *testing.T) {
	const version = "<Key>packs/a</Key><LastModified>2001-01-01T00:00:00Z</LastModified>"
	var purged atomic.Bool
	bucket := clustertest.NewBucket()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch query := r.URL.Query(); {
		case query.Has("versioning"):
			fmt.Fprint(w, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		case query.Has("lifecycle"):
			fmt.Fprint(w, "<LifecycleConfiguration/>")
		case query.Has("versions"):
			fmt.Fprint(w, "<ListVersionsResult><DeleteMarker>"+version+"<VersionId>2</VersionId><IsLatest>true</IsLatest></DeleteMarker>"+
				"<Version>"+version+"<VersionId>1</VersionId></Version></ListVersionsResult>")
		case query.Has("versionId"):
			purged.Store(true)
			w.WriteHeader(http.StatusNoContent)
		default:
			bucket.ServeHTTP(w, r)
		}
	}))
	defer server.Close()
	ctx := t.Context()
	j := newJanitor(t, kvtest.New(), must(blob.Open(ctx, "s3://key:secret@"+server.Listener.Addr().String()+"/bucket?tls=0")))
	check(t, j.ledger.NoticeRestore(ctx, []string{"mark/9"}))
	if err := j.purgeVersions(ctx); purged.Load() {
		t.Fatalf("it has purged a version, and gives %v", err)
	}
	must(j.Fsck(ctx, new(api.FsckRequest)))
	if check(t, j.purgeVersions(ctx)); !purged.Load() {
		t.Error("nothing is purged after fsck")
	}
}
