package backup

import (
	"context"
	"errors"
	"io"
	"net"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/embedded"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type cluster struct {
	*ledger.Ledger
	t     *testing.T
	etcd  ledger.Config
	store blob.Store
	host  *ledger.Incarnation
}

func newCluster(t *testing.T) *cluster {
	server := must(embedded.Start(t.Context(), embedded.Config{Dir: t.TempDir(), NoSync: true}))
	t.Cleanup(server.Close)
	c := &cluster{t: t, etcd: ledger.Config{Endpoints: server.Endpoints()}, store: must(blob.Open(t.Context(), t.TempDir()))}
	c.Ledger = must(ledger.Open(t.Context(), c.etcd))
	t.Cleanup(func() { c.Close() })
	c.host = must(c.Register(t.Context(), ledger.Member{Role: ledger.Host}))
	return c
}

func (c *cluster) save(id string) *ledger.Snapshot {
	ctx := c.t.Context()
	upload := must(c.Uploads.OpenUpload(ctx, c.host))
	packs := pack.NewUploader(blob.Prefixed(c.store, c.ClusterID()), upload, nil)
	s := &ledger.Snapshot{ID: id, Root: must(snapshot.Write(ctx, packs, &snapshot.Manifest{State: []byte(id)}))}
	must(0, errors.Join(packs.Flush(ctx), c.Commit(ctx, ledger.Commit{By: c.host, Upload: upload, CloseUpload: true, Put: []ledger.Record{s}})))
	return s
}

// A step is told of each line of a backup's progress.
type step func(line string)

func (s step) Write(line []byte) (int, error) {
	s(string(line))
	return len(line), nil
}

// OPS-5: it went on without its lock, and then blamed the store for what had been collected.
func TestABackupOutlastsTheLapseOfItsLock(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	c.save("kept")
	deleted := c.save("deleted")
	etcd := must(clientv3.New(clientv3.Config{Endpoints: c.etcd.Endpoints, Logger: zap.NewNop()}))
	defer etcd.Close()
	lapse := sync.OnceFunc(func() {
		for _, lease := range must(etcd.Leases(ctx)).Leases {
			must(etcd.Revoke(ctx, lease.ID))
		}
		must(0, c.Commit(ctx, ledger.Commit{Delete: []ledger.Record{deleted}}))
		must(0, blob.Prefixed(c.store, c.ClusterID()).Delete(ctx, deleted.Root.Packs[0].String()))
		for began := time.Now(); !must(c.BackupIsRunning(ctx)); time.Sleep(50 * time.Millisecond) {
			if time.Since(began) > 30*time.Second {
				t.Error("the lock is not taken again")
				return
			}
		}
	})
	report, err := Run(ctx, Config{Dir: filepath.Join(t.TempDir(), "backup"), Etcd: c.etcd, Store: c.store, Progress: step(func(line string) {
		if strings.HasPrefix(line, "Copying") {
			lapse()
		}
	})})
	if err != nil || report.Roots != 1 {
		t.Errorf("it has %d roots: %v", report.Roots, err)
	}
}

// balance leads each connection to the etcd that choose names, and returns its own URL.
func balance(t *testing.T, choose func() ledger.Config) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := new(net.Dialer).DialContext(context.Background(), "tcp", must(url.Parse(choose().Endpoints[0])).Host)
			if err != nil {
				return
			}
			go func() { io.Copy(far, near); far.Close() }()
			go func() { io.Copy(near, far); near.Close() }()
		}
	}()
	return "http://" + listener.Addr().String()
}

// GRD-5: through one address for all members, the snapshot came from one that was behind, and the backup succeeded.
func TestABackupTakesNoSnapshotFromAMemberThatIsBehind(t *testing.T) {
	c, behind := newCluster(t), newCluster(t)
	c.save("acknowledged")
	var sinceSaving atomic.Int64
	sinceSaving.Store(-1 << 20)
	address := balance(t, func() ledger.Config {
		if sinceSaving.Add(1) == 2 { // the first is for a linearizable read
			return behind.etcd
		}
		return c.etcd
	})
	report, err := Run(t.Context(), Config{Dir: filepath.Join(t.TempDir(), "backup"), Etcd: ledger.Config{Endpoints: []string{address}}, Store: c.store, Progress: step(func(line string) {
		if strings.HasPrefix(line, "Saving") {
			time.Sleep(time.Second) // for the connection that renews the lock
			sinceSaving.Store(0)
		}
	})})
	if err != nil || report.Roots != 1 || report.Cluster != c.ClusterID() {
		t.Errorf("it has %d roots: %v", report.Roots, err)
	}
}
