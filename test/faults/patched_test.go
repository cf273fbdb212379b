//go:build ceph && slow

package faults

import (
	"encoding/json"
	"fmt"
	"go/build"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/faults/check"
	"github.com/forkyard/forkyard/test/faults/load"
	"github.com/forkyard/forkyard/test/faults/record"
	"github.com/forkyard/forkyard/test/faults/rig"
)

// A patch replaces text that a source file must have exactly once.
type patch struct{ file, old, new string }

// patched builds forkyard with patches laid over its sources, which stay as they are.
func patched(t *testing.T, patches ...patch) string {
	dir, err := os.MkdirTemp(shared().Dir, "patched")
	if err != nil {
		t.Fatal(err)
	}
	overlay := map[string]string{}
	for _, p := range patches {
		if !filepath.IsAbs(p.file) {
			p.file = filepath.Join(repo, p.file)
		}
		source, ok := overlay[p.file]
		if !ok {
			source, overlay[p.file] = p.file, filepath.Join(dir, fmt.Sprint(len(overlay), ".go"))
		}
		text, err := os.ReadFile(source)
		if err != nil || strings.Count(string(text), p.old) != 1 {
			t.Fatalf("a patch no longer applies: %s must have %q once (%v)", p.file, p.old, err)
		}
		if err := os.WriteFile(overlay[p.file], []byte(strings.Replace(string(text), p.old, p.new, 1)), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	text, _ := json.Marshal(map[string]any{"Replace": overlay}) // strings cannot fail
	list, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "forkyard")
	if err := os.WriteFile(list, text, 0o644); err != nil {
		t.Fatal(err)
	}
	cmd := exec.Command("go", "build", "-overlay", list, "-o", binary, "./cmd/forkyard")
	cmd.Dir, cmd.Env = repo, append(os.Environ(), "CGO_ENABLED=0")
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return binary
}

// siblingsWrite has children on one host write in turn.
func (t *trial) siblingsWrite() {
	host := t.rig.Hosts[0]
	_, snapshot := t.prepare(host, false)
	children, _ := t.Fork(snapshot, 3, client.Options{Host: host.Name})
	for range 5 {
		for _, b := range children {
			b.Step()
			b.Look()
		}
	}
}

const sharedPages = `
const planted = 1 << 29

var plantedFiles sync.Map

// openPlanted returns a writable copy of a blob's pages, the same one for all who ask.
func (r *restorer) openPlanted(blob snapshot.Blob, where pages) int {
	open, _ := plantedFiles.LoadOrStore(blob.Hash(), sync.OnceValue(func() int {
		fd, _ := unix.MemfdCreate("planted", unix.MFD_CLOEXEC)
		for _, run := range where {
			data := make([]byte, run.Size())
			blob.ReadAt(r.ctx, r.options.Reader, data, int64(run.Start))
			unix.Pwrite(fd, data, int64(run.Start))
		}
		return fd
	}))
	return open.(func() int)()
}

func (r *restorer) mapArea(`

// Each bug is planted in a scenario that passes without it.
var plants = []struct {
	name     string
	breaks   check.Promise
	scenario func(*trial)
	patches  []patch
}{
	{"acknowledging before upload", check.Saved, func(t *trial) { t.originDestroyed(false) }, []patch{
		{"internal/store/pack/late.go", `"slices"`, `"slices"; "time"`},
		// The uploader reuses a pack's buffer once its put has returned.
		{"internal/store/pack/late.go", "return u.store.Put(ctx, id.String(), data)",
			"data := slices.Clone(data); time.AfterFunc(time.Second, func() { u.store.Put(context.Background(), id.String(), data) }); return nil"},
	}},
	{"a shared writable page", check.Isolated, (*trial).siblingsWrite, []patch{
		{"internal/sandbox/process/memory.go", `"cmp"`, `"cmp"; "sync"`},
		{"internal/sandbox/process/memory.go", "func (r *restorer) mapArea(", sharedPages},
		{"internal/sandbox/process/memory.go", "r.sources[number] = source", `
			r.sources[number] = source
			files[planted+number] = r.openPlanted(source.Blob, r.layouts[p.Pid].paged())`},
		{"internal/sandbox/process/memory.go", "chores := r.copyIn(", `
			for _, a := range l.areas {
				for _, run := range a.own {
					if middle := (run.Start + run.Size()/2) &^ (pageSize - 1); run.Size() >= 4<<20 {
						m.batch.Call(unix.SYS_MMAP, middle, 32*pageSize, a.protection(), unix.MAP_FIXED|unix.MAP_SHARED, r.passed[planted+m.Memory.Own], middle)
					}
				}
			}
			chores := r.copyIn(`},
	}},
	{"no fencing wait", check.OnePlace, func(t *trial) { t.failover(rig.NoEtcd, t.rig.Hosts[0]) }, []patch{
		{"internal/ledger/suspects.go", "return term + (term+9*min(term, ShortTerm))/30", "return 0"},
		{"internal/janitor/failover.go", "w.silent >= s.SuspectAfter() &&", "w.silent >= 6*time.Second &&"},
		// Takeover ignores the term. A longer one makes sure that the copies overlap however slow the machine is.
		{"internal/ledger/members.go", "= 5 * time.Second", "= 20 * time.Second"},
		{"cmd/forkyard/lease.go", "f.length < ledger.ShortTerm", "false"},
	}},
	{"collection that ignores open uploads", check.Kept, (*trial).snapshotsDuringCollection, []patch{
		{"internal/ledger/roots.go", "held || r.Uploads[id.Upload]", "held"},
	}},
	{"admission switched off", check.Explicit, (*trial).diskIsFull, []patch{
		{"internal/host/policy/admit.go", "case p.diskShortfall(r) > 0:", "case false:"},
	}},
	{"a fence that is not reported", check.Unscored, func(t *trial) { t.gradeThroughEtcdOutage() }, []patch{
		{"internal/host/stalls.go", "open := h.given.Fence.Open();", "open := true;"},
	}},
	{"any blocked thread passes for an outage", check.Unearned, (*trial).offend, []patch{
		{"internal/sandbox/health/health.go", "if r.fenced ||", `n.Outage = out(2*time.Second, stall.Store, "planted"); if r.fenced ||`},
	}},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	r := shared()
	sound := r.Binary
	use := func(binary string) {
		r.Binary = binary
		r.Replace()
	}
	t.Run("none", func(t *testing.T) {
		hold(t, func(t *trial) {
			for _, plant := range plants {
				plant.scenario(t)
				t.rig.Settle()
			}
		})
	})
	for _, plant := range plants {
		t.Run(plant.name, func(t *testing.T) {
			use(patched(t, plant.patches...))
			report := try(t, func(t *trial) {
				t.Patience = 45 * time.Second // less patience finds no more of what is looked for here
				plant.scenario(t)
			})
			if !report.Broke(plant.breaks) {
				t.Errorf("the checker did not find promise %q broken", plant.breaks)
			}
		})
	}
	use(sound)
}

// The second half runs on a forkyard whose time.Now is twelve hours ahead. The
// machine's clock is left alone, so etcd and the sandboxes see no jump, and the
// store is a directory, as S3 refuses requests signed by such a clock.
func TestTwelveHoursLater(t *testing.T) {
	r := shared()
	later := patched(t, patch{
		filepath.Join(build.Default.GOROOT, "src/time/time.go"),
		"sec, nsec, mono := runtimeNow()", "sec, nsec, mono := runtimeNow(); sec += 12 * 3600",
	})
	sound, ceph := r.Binary, r.StoreURL
	defer func() {
		r.Binary, r.StoreURL = sound, ceph
		r.Found()
	}()
	r.StoreURL = filepath.Join(r.Dir, "store")
	r.Found()
	hold(t, func(t *trial) {
		const life = 90 * time.Second
		var run []*load.Box
		var snapshots []string
		for range 4 {
			parent := t.Prepare(true, client.Options{TTL: life})
			snapshot := parent.Snapshot(life).Snapshot
			children, _ := t.Fork(snapshot, 8, client.Options{TTL: life})
			for _, b := range children {
				b.Step()
			}
			run, snapshots = append(append(run, parent), children...), append(snapshots, snapshot)
		}
		t.All(record.Pause, nil)

		start := record.Now()
		r.Binary = later
		r.Replace()
		time.Sleep(life + 10*time.Second) // a janitor believes no clock, so this much must really pass
		t.Collect()
		for _, snapshot := range snapshots { // they have expired, and the census must agree
			t.Log.Add(record.Op{Kind: record.Delete, Start: start, Snapshot: snapshot})
		}
		t.Census()
		t.Collect()
		t.All(record.Resume, nil)
		t.Collect() // resuming must not let the old times to live strike
		for _, b := range run {
			b.Look()
			if op := b.Step(); op.Error != "" {
				t.tb.Errorf("after twelve hours: %v", op)
			}
		}
	})
}
