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

// versioned is a bucket with versions and those rules, in which one object was deleted long ago.
type versioned struct {
	blob.Store
	deleted atomic.Value
	purged  atomic.Bool
}

func newVersioned(t *testing.T, rules string) *versioned {
	v, bucket := new(versioned), clustertest.NewBucket()
	v.deleted.Store("packs/a")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		version := fmt.Sprintf("<Key>%s</Key><LastModified>2001-01-01T00:00:00Z</LastModified>", v.deleted.Load())
		switch query := r.URL.Query(); {
		case query.Has("versioning"):
			fmt.Fprint(w, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		case query.Has("lifecycle"):
			fmt.Fprint(w, "<LifecycleConfiguration>"+rules+"</LifecycleConfiguration>")
		case query.Has("versions"):
			fmt.Fprint(w, "<ListVersionsResult><DeleteMarker>"+version+"<VersionId>2</VersionId><IsLatest>true</IsLatest></DeleteMarker>"+
				"<Version>"+version+"<VersionId>1</VersionId></Version></ListVersionsResult>")
		case query.Has("versionId"):
			v.purged.Store(true)
			w.WriteHeader(http.StatusNoContent)
		default:
			bucket.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	v.Store = must(blob.Open(t.Context(), "s3://key:secret@"+server.Listener.Addr().String()+"/bucket?tls=0"))
	return v
}

// OP-11.
func TestNoVersionIsPurgedBetweenARestoreAndItsFsck(t *testing.T) {
	t.Parallel()
	ctx, store := t.Context(), newVersioned(t, "")
	j := newJanitor(t, kvtest.New(), store.Store)
	check(t, j.ledger.Guard.NoticeRestore(ctx, []string{"mark/9"}))
	if err := j.purgeVersions(ctx); store.purged.Load() {
		t.Fatalf("it has purged a version, and gives %v", err)
	}
	must(j.Fsck(ctx, &api.FsckRequest{TakeOver: true}))
	if check(t, j.purgeVersions(ctx)); !store.purged.Load() {
		t.Error("nothing is purged after fsck")
	}
}

// OT-11.
func TestTheLastVersionOfANeededPackIsKept(t *testing.T) {
	store := newVersioned(t, "")
	y := newYard(t, kvtest.New(), blob.Prefixed(store.Store, "cluster"))
	store.deleted.Store("cluster/" + y.image.Root.Manifest.Pack.String())
	if check(t, y.purgeVersions(y.ctx)); store.purged.Load() {
		t.Error("it was purged")
	}
}

// OT-4.
func TestOnlyARuleThatFreesEveryVersionIsLeftToIt(t *testing.T) {
	for _, test := range []struct {
		days         int
		more, filter string
		purges       bool
	}{
		{30, "", "", false},
		{30, "<NewerNoncurrentVersions>1</NewerNoncurrentVersions>", "", true},
		{30, "", "<Prefix>mark/</Prefix>", true},
		{30, "", "<ObjectSizeLessThan>9</ObjectSizeLessThan>", true},
		{30000, "", "<Prefix>packs/</Prefix>", false},
	} {
		store := newVersioned(t, fmt.Sprintf("<Rule><Status>Enabled</Status><Filter>%s</Filter><NoncurrentVersionExpiration>"+
			"<NoncurrentDays>%d</NoncurrentDays>%s</NoncurrentVersionExpiration></Rule>", test.filter, test.days, test.more))
		if check(t, newJanitor(t, kvtest.New(), store.Store).purgeVersions(t.Context())); store.purged.Load() != test.purges {
			t.Errorf("%+v is wrong", test)
		}
	}
}
