package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/wire"
	"github.com/forkyard/forkyard/test/clustertest"
)

// barred is in the error with which the release meets a cluster whose level has been raised.
var barred = ledger.ErrTooOld.Error()

// tryFor is how long an old role is given for something that must fail.
const tryFor = 2 * time.Second

func packsOf(t testing.TB, c *clustertest.Cluster) (names []string) {
	check(t, filepath.WalkDir(filepath.Join(c.Dir, "store"), func(path string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) { // it has just been collected
			return nil
		}
		if err == nil && !entry.IsDir() && strings.Contains(path, "/"+pack.Prefix) && !strings.HasPrefix(entry.Name(), ".") {
			names = append(names, path)
		}
		return err
	}))
	return names
}

// makeGarbage returns a pack that no root reaches.
func makeGarbage(t testing.TB, c *clustertest.Cluster) string {
	before := packsOf(t, c)
	box, err := c.Create(t.Context(), "base", client.Options{Host: "host0", Queue: patience})
	check(t, err)
	sh(t, box, "head -c 1M /dev/urandom >/garbage")
	check(t, box.Pause(t.Context()))
	added := slices.DeleteFunc(packsOf(t, c), func(name string) bool { return slices.Contains(before, name) })
	check(t, box.Destroy(t.Context()))
	return added[0]
}

// freeze stops a process until thaw is called, or the test ends.
func freeze(t testing.TB, pid int) (thaw func()) {
	check(t, syscall.Kill(pid, syscall.SIGSTOP))
	frozen := true
	thaw = func() {
		if frozen {
			frozen = false
			check(t, syscall.Kill(pid, syscall.SIGCONT))
		}
	}
	t.Cleanup(thaw)
	return thaw
}

// keepBusy has counters on host0 be asked, paused and forked without a break. Once finish is called, each goes round twice more.
func keepBusy(t *testing.T, yard *client.Client) (finish func()) {
	var finishing atomic.Bool
	var all sync.WaitGroup
	for range 3 {
		box := startCounter(t, yard, "host0")
		all.Go(func() {
			for n, left := 1, 2; left > 0; n++ {
				if finishing.Load() {
					left--
				}
				var err error
				if box, err = countAndMove(t.Context(), box, n); err != nil {
					t.Errorf("round %d: %v", n, err)
					return
				}
			}
		})
	}
	finish = func() {
		finishing.Store(true)
		all.Wait()
	}
	t.Cleanup(finish)
	return finish
}

func countAndMove(ctx context.Context, box *client.Sandbox, want int) (*client.Sandbox, error) {
	if res, err := box.Run(ctx, askCounter); err != nil || string(res.Stdout) != fmt.Sprintln(want) {
		return nil, errors.Join(fmt.Errorf("the counter gave %+v", res), err)
	}
	here := client.Options{Host: "host0", Queue: patience}
	if err := errors.Join(box.Pause(ctx), box.Resume(ctx, here)); err != nil {
		return nil, err
	}
	snapshot, err := box.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	children, err := snapshot.Fork(ctx, 1, here)
	if err != nil {
		return nil, err
	}
	return children[0], box.Destroy(ctx)
}

func TestRaisingTheLevelShutsOutTheRelease(t *testing.T) { testRaise(t, release) }

func TestRaisingTheLevelShutsOutLevelThree(t *testing.T) { testRaise(t, levelThreeBuild) }

func testRaise(t *testing.T, commit string) {
	m := startMixed(t, commit)
	sleeper := joinAs(t, m.Cluster, commit, "janitor", "dormant")
	records, dialer := ledgerOf(t, m.Cluster), wire.NewDialer(keysOf(t, m.Cluster))
	await(t, "the third janitor's start", func() bool {
		status, err := m.Status(t.Context(), true)
		return err == nil && status.Janitors == 3
	})
	if out, _ := cli(t, m.Cluster, "status"); !strings.Contains(out, fmt.Sprint("level: ", levelAfter(commit))) || !strings.Contains(out, "raise-level") {
		t.Errorf("status does not say that the level can be raised:\n%s", out)
	}
	out, err := cli(t, m.Cluster, "raise-level")
	for _, name := range []string{"host host1", "janitor elder", "janitor dormant", "gateway " + m.gateway.address} {
		if err == nil || !strings.Contains(out, name) {
			t.Fatalf("raise-level does not refuse for %s: %v\n%s", name, err, out)
		}
	}
	expectLevel(t, m.Cluster, levelAfter(commit))

	// Until then every old role can act. Each is left with a lane open.
	for _, janitor := range []*oldRole{m.janitor, sleeper} {
		garbage := makeGarbage(t, m.Cluster)
		_, err := dialer.Janitor(janitor.address).Collect(t.Context(), new(api.CollectRequest))
		check(t, err)
		if slices.Contains(packsOf(t, m.Cluster), garbage) {
			t.Fatalf("an old janitor has not collected %s", garbage)
		}
	}
	stays, doomed := startCounter(t, m.Client, "host0"), startCounter(t, m.old, "host1")
	snapshot, err := doomed.Snapshot(t.Context())
	check(t, err)
	expectCount(t, doomed, 1)
	before, err := records.GetSandbox(t.Context(), doomed.ID)
	check(t, err)

	thawSleeper := freeze(t, sleeper.cmd.Process.Pid)
	thawJanitor := freeze(t, m.PID("janitor")) // so that whatever is fenced or collected from here on is an old one's doing
	finishLoad := keepBusy(t, m.Client)
	raise(t, m.Cluster, "--force")
	finishLoad()

	// The gateway and the host that were running commit nothing.
	for what, call := range map[string]func(context.Context) error{
		"a deletion": m.old.Snapshot(snapshot.ID).Delete,
		"a pause":    doomed.Pause,
		"a new sandbox": func(ctx context.Context) error {
			_, err := m.old.Create(ctx, "base", client.Options{Host: "host0"})
			return err
		},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), tryFor)
		if err := call(ctx); err == nil {
			t.Errorf("%s through the old gateway has succeeded", what)
		}
		cancel()
	}
	m.janitor.awaitEnd()
	// Those that start now say why they cannot.
	for _, r := range []*oldRole{joinAs(t, m.Cluster, commit, "gateway", ""), joinAs(t, m.Cluster, commit, "host", "host2"), m.host} {
		r.awaitWords(barred)
	}

	// Janitors that wake or start find garbage, and a host that is silent for longer than it takes to be fenced.
	garbage := makeGarbage(t, m.Cluster)
	silent, err := records.Register(t.Context(), ledger.Member{Name: "silent", Role: ledger.Host, Address: roleAddress(t)})
	check(t, err)
	late := joinAs(t, m.Cluster, commit, "janitor", "belated")
	late.awaitWords(barred)
	fenceable := time.After(3 * ledger.ShortTerm)
	thawSleeper()
	for _, janitor := range []*oldRole{sleeper, late} {
		ctx, cancel := context.WithTimeout(t.Context(), tryFor)
		if _, err := dialer.Janitor(janitor.address).Collect(ctx, new(api.CollectRequest)); err == nil {
			t.Error("an old janitor has finished a collection")
		}
		cancel()
	}
	sleeper.awaitEnd()
	<-fenceable
	for id, want := range map[ledger.IncarnationID]ledger.State{silent.ID: ledger.Live, before.Incarnation: ledger.Dead} {
		if host, err := records.GetMember(t.Context(), id); err != nil || host.State != want {
			t.Fatalf("the host %q is %v, not %v: %v", host.Name, host.State, want, err)
		}
	}
	if !slices.Contains(packsOf(t, m.Cluster), garbage) {
		t.Errorf("%s has been collected", garbage)
	}
	if now, err := records.GetSandbox(t.Context(), doomed.ID); err != nil || now.Rev != before.Rev {
		t.Errorf("the record on the old host was %+v, and is %+v: %v", before, now, err)
	}
	check(t, records.Retire(t.Context(), silent.ID))
	thawJanitor()

	// The new roles carry on, and the new janitor does not leave its tasks to the old one whose name comes first.
	expectCount(t, stays, 1)
	box := m.SandboxAt(doomed.ID, doomed.Generation())
	if _, err := box.Run(t.Context(), "true"); api.KindOf(err) != api.SandboxLost {
		t.Fatalf("a call to a sandbox of the old host gave %v", err)
	}
	check(t, box.Resume(t.Context(), client.Options{Queue: patience}))
	expectCount(t, box, 1)
	expectCount(t, forkOne(t, m.Snapshot(snapshot.ID), client.Options{}), 1)
	brief, err := m.Create(t.Context(), "base", client.Options{TTL: time.Second, Queue: patience})
	check(t, err)
	await(t, "an expiry", func() bool {
		_, err := brief.Get(t.Context())
		return api.KindOf(err) == api.NotFound
	})
	expectWhole(t, m.Client)
}

func TestTheReleaseCannotRunANewCluster(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "2GiB")
	expectLevel(t, c, level.Top)
	raise(t, c) // which has nothing to do
	for _, role := range []string{"gateway", "host", "janitor"} {
		joinAs(t, c, release, role, "old").awaitWords(barred)
		joinAs(t, c, levelThreeBuild, role, "older").awaitWords(barred)
	}
	expectCount(t, startCounter(t, c.Client, ""), 1)
}
