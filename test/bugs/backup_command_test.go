package bugs

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/backup"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/test/clustertest"
)

// OU-4. It follows docs/backup.md. The word that each sandbox answers with is only in its server's memory.
func TestABackupUnderLoadResumesItsSandboxesWithTheirProcesses(t *testing.T) {
	t.Parallel()
	c, ctx, dir := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB").AcceptInterrupted(), t.Context(), t.TempDir()
	words := map[string]string{}
	var boxes []*client.Sandbox
	for range 3 {
		box, word := must(c.Create(ctx, "base"))(t), rand.Text()
		sh(t, box, "mkfifo /ask /answer; (word="+word+"; while read _ </ask; do echo $word >/answer; done) &>/dev/null </dev/null &")
		check(t, box.Pause(ctx))
		boxes, words[box.ID] = append(boxes, box), word
	}
	// Each round leaves packs that are mostly garbage, and has them compacted, unless a backup has locked collection.
	var rewritten uint64
	round := func(box *client.Sandbox) error {
		_, err := box.Run(ctx, "head -c 100K /dev/urandom >/kept; head -c 8M /dev/urandom >/waste")
		early, snapErr := box.Snapshot(ctx)
		if err := errors.Join(err, snapErr); err != nil {
			return err
		}
		if err := errors.Join(box.Write(ctx, "/waste", nil), box.Pause(ctx), early.Delete(ctx)); err != nil {
			return err
		}
		res, err := c.Collect(ctx)
		rewritten += res.GetRewrittenBytes()
		if err != nil && strings.Contains(err.Error(), "forkyard backup") {
			return nil
		}
		return err
	}
	check(t, round(boxes[1]))
	loading, stop := context.WithCancel(ctx)
	defer stop()
	var load errgroup.Group
	load.Go(func() (err error) {
		for i := 0; loading.Err() == nil && err == nil; i++ {
			err = round(boxes[1+i%2])
		}
		return err
	})
	var reports [2]backup.Report
	for i := range reports {
		cmd := c.Command(ctx, "backup", "--json", dir)
		cmd.Stderr = t.Output()
		check(t, json.Unmarshal(must(cmd.Output())(t), &reports[i]))
	}
	stop()
	check(t, load.Wait())
	if t.Logf("%+v", reports); rewritten == 0 || reports[0].CopiedBytes != reports[0].Bytes || reports[1].CopiedBytes > reports[1].Bytes/2 {
		t.Errorf("%d bytes were compacted, and the repeat must not copy the image again", rewritten)
	}

	c.Kill()
	for _, name := range []string{"store", "hosts"} {
		check(t, os.RemoveAll(filepath.Join(c.Dir, name)))
	}
	restoreEtcdInto(t, filepath.Join(c.Dir, "etcd"), filepath.Join(dir, "etcd.db"))
	check(t, exec.Command("cp", "-al", filepath.Join(dir, "store"), c.Dir).Run())
	c.Start()
	must(c.Command(ctx, "fsck", "--take-over").Output())(t)
	must(c.Collect(ctx))(t) // the lock that the snapshot has does not count
	for id, word := range words {
		if _, err := c.SandboxAt(id, 1).Stat(ctx, "/"); api.KindOf(err) != api.SandboxLost {
			t.Errorf("a handle from before the restore gets %v", err)
		}
		box := c.Sandbox(id)
		check(t, box.Resume(ctx, client.Options{Queue: time.Minute}))
		if got := sh(t, box, "echo >/ask; cat /answer"); got != word {
			t.Errorf("its server says %q, and not %q", got, word)
		}
	}
}

// atStep calls do whenever a backup says that it begins a step.
type atStep struct {
	step string
	do   func()
}

func (a atStep) Write(line []byte) (int, error) {
	if bytes.HasPrefix(line, []byte(a.step)) {
		a.do()
	}
	return len(line), nil
}

// backUp calls meanwhile between the snapshot of etcd and the first read of a pack.
func (s *site) backUp(ctx context.Context, dir string, meanwhile func()) (backup.Report, error) {
	return backup.Run(ctx, backup.Config{
		Dir: s.path(dir), Etcd: ledger.Config{Endpoints: s.etcd.Endpoints()},
		Store: must(blob.Open(ctx, s.path("store")))(s.t), Progress: atStep{"Copying", meanwhile},
	})
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("the error is %v, and not %q", err, text)
	}
}

// withWaste returns a paused sandbox that has that state, in a pack that the next compaction replaces.
func (s *site) withWaste(state string) *client.Sandbox {
	box, ctx := s.withState(state), s.t.Context()
	check(s.t, box.Write(ctx, "/waste", []byte(noise(500<<10))))
	early := must(box.Snapshot(ctx))(s.t)
	check(s.t, errors.Join(box.Write(ctx, "/waste", nil), box.Pause(ctx), early.Delete(ctx)))
	return box
}

func noise(size int) string {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return string(data)
}

// OU-4.
func TestABackupsLockIsItsOwn(t *testing.T) {
	t.Parallel()
	s, ctx := newSite(t), t.Context()
	s.startOn(s.path("store"), s.path("store"))
	gc := func() error { _, err := s.Collect(ctx); return err }
	s.withWaste(noise(100 << 10))

	must(s.backUp(ctx, "first", func() {
		wantError(t, gc(), "forkyard backup")
		must(s.run("gc", "--release"))(t)
		must(s.backUp(ctx, "second", func() {}))(t)
		wantError(t, gc(), "forkyard backup")
		_, err := s.backUp(ctx, "first", func() {})
		wantError(t, err, "in use by another backup")
		must(s.run("gc", "--hold"))(t)
	}))(t)
	wantError(t, gc(), "gc --release")
	must(s.run("gc", "--release"))(t)
	if must(s.Collect(ctx))(t).RewrittenBytes == 0 {
		t.Fatal("there was nothing to compact")
	}

	// This backup stands still at its first line of output, as the pipe is full.
	unread, full, err := os.Pipe()
	check(t, err)
	defer unread.Close()
	defer full.Close()
	must(full.Write(make([]byte, must(unix.FcntlInt(full.Fd(), unix.F_GETPIPE_SZ, 0))(t))))(t)
	killed := exec.CommandContext(ctx, must(clustertest.Binary())(t), "backup", "--etcd", s.etcd.Endpoints()[0], "--store", s.path("store"), s.path("first"))
	killed.Stderr = full
	check(t, killed.Start())
	eventually(t, "it has locked collection", func() bool { return gc() != nil })
	check(t, killed.Process.Kill())
	_ = killed.Wait()
	must(s.backUp(ctx, "first", func() {}))(t)
	eventually(t, "the killed one's lock has expired", func() bool { return gc() == nil })
}

// OU-4.
func TestABackupThatFailsLeavesTheEarlierOneWhole(t *testing.T) {
	t.Parallel()
	s, ctx, state := newSite(t), t.Context(), noise(100<<10)
	s.startOn(s.path("store"), s.path("store"))
	check(t, os.Mkdir(s.path("disk"), 0o700))
	check(t, unix.Mount("backup", s.path("disk"), "tmpfs", 0, "size=8m"))
	t.Cleanup(func() { check(t, unix.Unmount(s.path("disk"), unix.MNT_DETACH)) })
	fails := func(ctx context.Context, dir, why string, meanwhile func()) {
		t.Helper()
		_, err := s.backUp(ctx, dir, meanwhile)
		wantError(t, err, why)
		must(s.Collect(t.Context()))(t)
	}
	nothing := func() {}
	box := s.withWaste(state)
	must(s.backUp(ctx, "disk", nothing))(t)

	// A repeat replaces the packs that the backup's own disk has damaged.
	for _, name := range s.packs("disk/store") {
		data := must(os.ReadFile(name))(t)
		data[len(data)/2]++
		check(t, os.WriteFile(name, data, 0o600))
	}
	if report := must(s.backUp(ctx, "disk", nothing))(t); report.CopiedPacks != 0 {
		t.Errorf("a repeat has found %d new packs", report.CopiedPacks)
	}

	// From here on the store has none of the packs that the backup has of this sandbox.
	check(t, errors.Join(box.Write(ctx, "/state", []byte(noise(1<<20))), box.Pause(ctx)))
	must(s.Collect(ctx))(t)
	cut, interrupt := context.WithCancel(ctx)
	fails(cut, "disk", "canceled", interrupt)
	fails(ctx, "disk", "no space left", func() { _ = os.WriteFile(s.path("disk/filler"), make([]byte, 8<<20), 0o600) })
	fails(ctx, "disk", "no space left", nothing)
	check(t, os.Remove(s.path("disk/filler")))
	large := s.withState(noise(9 << 20))
	check(t, large.Pause(ctx))
	fails(ctx, "disk", "is free", nothing)
	check(t, large.Destroy(ctx))
	fails(ctx, "store", "neither empty nor a backup", nothing)
	_, err := s.backUp(ctx, "disk", func() { check(t, os.RemoveAll(s.path(fmt.Sprint("store/", s.status().Cluster, "/packs")))) })
	wantError(t, err, box.ID)

	other := newSite(t)
	other.startJanitor("store")
	must(other.run("gc"))(t)
	check(t, os.Symlink(s.path("disk"), other.path("disk")))
	_, err = other.backUp(ctx, "disk", nothing)
	wantError(t, err, "is a backup of the cluster")

	// This operator restores onto the backup itself, and does not say --restored.
	s.restoreEtcd(s.path("disk/etcd.db"))
	check(t, errors.Join(os.RemoveAll(s.path("store")), os.Symlink("disk/store", s.path("store"))))
	s.startJanitor("store")
	s.awaitProblem("etcd was restored")
	must(s.run("fsck", "--take-over"))(t)
	fails(ctx, "disk", "runs on the store in", nothing)
	s.startHost("after", "store")
	box = s.Sandbox(box.ID)
	check(t, box.Resume(ctx))
	s.wantState(box, state)
}

// An operator who repeats the command, as after a report of something missing, must not lose what has run since.
func TestASecondDeclarationOfARestoreLosesNoRunningSandbox(t *testing.T) {
	t.Parallel()
	s, ctx := newSite(t), t.Context()
	s.startJanitor("store")
	must(s.run("gc"))(t)
	s.restoreEtcd(s.backUpEtcd())
	s.startJanitor("store")
	must(s.run("fsck", "--restored"))(t)
	must(s.run("fsck", "--restored", "--take-over"))(t)
	s.startHost("host", "store")
	check(t, s.importBare(ctx))
	box := s.withState("unsaved")

	out, err := s.run("fsck", "--restored", "--take-over")
	if err == nil || !strings.Contains(out, "--force") {
		t.Error("it was not refused")
	}
	must(s.run("fsck"))(t)
	if got := must(box.Get(ctx))(t); got.Generation != 1 {
		t.Fatalf("the sandbox is now %v", got)
	}
	s.wantState(box, "unsaved")

	must(s.run("fsck", "--restored", "--force", "--take-over"))(t)
	if got := must(s.Sandbox(box.ID).Get(ctx))(t); got.Generation == 1 {
		t.Errorf("after --force it is still %v", got)
	}
}
