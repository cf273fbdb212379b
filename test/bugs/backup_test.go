package bugs

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/etcdutl/v3/snapshot"
	"go.uber.org/zap"

	"github.com/forkyard/forkyard/client"
)

// backUpEtcd is `etcdctl snapshot save`, and returns the file.
func (s *site) backUpEtcd() string {
	must(snapshot.NewV3(zap.NewNop()).Save(s.t.Context(), clientv3.Config{Endpoints: s.etcd.Endpoints(), Logger: zap.NewNop()}, s.path("etcd.db")))(s.t)
	return s.path("etcd.db")
}

// restoreEtcd ends every role, does `etcdutl snapshot restore`, and starts etcd and a gateway.
func (s *site) restoreEtcd(file string) {
	s.shutDown()
	restoreEtcdInto(s.t, s.path("etcd"), file)
	s.boot()
}

func restoreEtcdInto(t *testing.T, dir, file string) {
	const peer = "http://localhost:2380" // nothing listens there
	check(t, os.RemoveAll(dir))
	check(t, snapshot.NewV3(zap.NewNop()).Restore(snapshot.RestoreConfig{
		SnapshotPath: file, OutputDataDir: dir, Name: "default", PeerURLs: []string{peer}, InitialCluster: "default=" + peer, InitialClusterToken: "etcd-cluster",
	}))
}

// OP-10. It follows docs/failures.md, for etcd alone and for etcd with the store.
func TestABackupBringsBackWhatWasCompactedSince(t *testing.T) {
	for _, fsck := range [][]string{{"fsck"}, {"fsck", "--restored"}} {
		t.Run(fmt.Sprint(len(fsck)), func(t *testing.T) {
			t.Parallel()
			s, ctx := newSite(t), t.Context()
			s.startJanitor("store")
			s.startHost("before", "store")
			check(t, s.importBare(ctx))
			box, waste := s.withState(rand.Text()), make([]byte, 600<<10)
			_, _ = rand.Read(waste)
			state := string(waste[:100<<10])
			check(t, box.Write(ctx, "/state", []byte(state)))
			check(t, box.Write(ctx, "/waste", waste[len(state):]))
			early := must(box.Snapshot(ctx))(t)
			check(t, box.Write(ctx, "/waste", nil))
			task := must(box.Snapshot(ctx))(t)
			check(t, box.Pause(ctx))
			check(t, early.Delete(ctx))
			backup := s.backUpEtcd()
			if must(s.Collect(ctx))(t).RewrittenBytes == 0 {
				t.Fatal("nothing was compacted")
			}

			s.restoreEtcd(backup)
			store := "store"
			if slices.Contains(fsck, "--restored") {
				store = "restored"
				s.copyDir("store", store)
			}
			s.startJanitor(store)
			must(s.run(append(fsck, "--take-over")...))(t)
			must(s.run("gc"))(t)
			s.startHost("after", store)
			box = s.Sandbox(box.ID)
			check(t, box.Resume(ctx))
			s.wantState(box, state)
			s.wantState(must(s.Snapshot(task.ID).Fork(ctx, 1))(t)[0], state)
		})
	}
}

// OP-3. The cluster's roles are too young to show that it was not restored.
func TestAHostFromARestoreDrillHarmsNoOther(t *testing.T) {
	t.Parallel()
	s, drill, ctx := newSite(t), newSite(t), t.Context()
	s.startJanitor("store")
	s.startHost("first", "store")
	check(t, s.importBare(ctx))
	running := s.withState("an hour's work")

	drill.restoreEtcd(s.backUpEtcd())
	check(t, os.CopyFS(drill.path("store/"+s.status().Cluster+"/packs"), os.DirFS(s.path("store/"+s.status().Cluster+"/packs"))))
	drill.startJanitor("store")
	must(drill.run("fsck", "--restored"))(t)
	drill.startHost("spare", "store")
	drill.withState("a trial")
	drill.end("spare", syscall.SIGTERM)
	drill.shutDown()

	witness, yesterday := drill.path("spare/witness"), time.Now().Add(-24*time.Hour)
	check(t, os.Chtimes(witness, yesterday, yesterday))
	s.startHost("spare", "store", "--dir", drill.path("spare"))
	defer s.end("spare", syscall.SIGQUIT)
	s.wantState(running, "an hour's work")
	s.awaitProblem("host spare: .*fsck --restored")
	check(t, os.Remove(witness))
	check(t, s.withState("", client.Options{Host: "spare"}).Pause(ctx))
}

// OT-1, OT-5 and OT-7.
func TestADrillOnTheRealStoreHarmsNothing(t *testing.T) {
	t.Parallel()
	s, drill, ctx := newSite(t), newSite(t), t.Context()
	s.startJanitor("store")
	s.startHost("first", "store")
	check(t, s.importBare(ctx))
	running, backup := s.withState("real"), s.backUpEtcd()
	later := s.withState("since the backup")
	check(t, later.Pause(ctx))
	briefly := func(call func(context.Context) error) {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		t.Log(call(ctx))
	}

	drill.restoreEtcd(backup)
	briefly(func(ctx context.Context) error {
		return drill.Sandbox(running.ID).Write(ctx, "/state", []byte("drill"))
	})
	s.wantState(running, "real")
	check(t, os.Symlink(s.path("store"), drill.path("store")))
	drill.startJanitor("store")
	drill.startHost("spare", "store")
	must(drill.run("fsck"))(t)
	briefly(drill.importBare)
	if _, err := drill.run("gc"); err == nil {
		t.Fatal("the drill may collect")
	}
	drill.awaitProblem("still using the store")
	if out, err := drill.run("fsck", "--take-over"); err == nil || !strings.Contains(out, "stop its janitors") {
		t.Fatal("the drill has taken the store over")
	}
	briefly(drill.importBare)
	if _, err := drill.run("gc"); err == nil {
		t.Fatal("the drill may collect after its refusal")
	}
	drill.shutDown()

	must(s.run("gc"))(t)
	s.wantState(running, "real")
	s.wantState(later, "since the backup")
}
