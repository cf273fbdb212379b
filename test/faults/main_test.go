//go:build ceph

// Package faults holds a cluster on real etcd and Ceph to its promises while it
// is being broken. See docs/promises.md.
package faults

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/image"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/test/faults/check"
	"github.com/forkyard/forkyard/test/faults/load"
	"github.com/forkyard/forkyard/test/faults/record"
	"github.com/forkyard/forkyard/test/faults/rig"
)

var (
	seed   = flag.Uint64("seed", rand.Uint64N(1e6), "decides the faults and the workload")
	rounds = flag.Int("rounds", 1, "how many times the schedule deals every kind of fault")
	groups = flag.Int("groups", 4, "groups of rollouts at a time")
	lease  = flag.Duration("lease", ledger.ShortTerm, "the hosts' lease; a failover may take as much longer as that is")
	out    = flag.String("out", "../../.cache/faults", "where records and logs are left")
)

var repo, _ = filepath.Abs("../..")

func TestMain(m *testing.M) {
	// The rig has no network, so whatever may download comes first.
	if os.Getppid() != 1 {
		const script = `[ "$FORKYARD_BINARY" ] || make -s build; deploy/etcd.sh build; deploy/ceph.sh fetch >/dev/null`
		prepare := exec.Command("sh", "-ec", script)
		prepare.Dir, prepare.Stdout, prepare.Stderr = repo, os.Stdout, os.Stderr
		err := prepare.Run()
		if err == nil {
			_, _, err = image.Base(context.Background())
		}
		if err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
	}
	os.Exit(rig.Isolate(m.Run))
}

// shared is the one cluster of all tests. Each leaves it as it found it.
var shared = sync.OnceValue(func() *rig.Rig {
	logs, _ := filepath.Abs(filepath.Join(*out, time.Now().Format("20060102-150405")))
	fmt.Printf("seed %d; records and logs are in %s\n", *seed, logs)
	r := rig.Start(repo, cmp.Or(os.Getenv("FORKYARD_BINARY"), filepath.Join(repo, "bin/forkyard")), logs)
	r.SetLease(*lease)
	r.Found()
	return r
})

// trial is one recorded run.
type trial struct {
	tb *testing.T
	*load.Driver
	rig *rig.Rig
}

// try records what happens in body, and returns the checker's verdict.
func try(t *testing.T, body func(*trial)) *check.Report {
	r := shared()
	path := filepath.Join(r.Logs, filepath.Base(t.Name())+".jsonl")
	log, err := record.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	yard := r.Client()
	defer yard.Close()
	d := load.NewDriver(yard, log)
	conn, err := d.Witness.Listen(rig.ClientAddress)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = conn.Close() }()
	go rig.Watch(t.Context(), d.Witness.Hear)

	stored := d.Begin()
	body(&trial{t, d, r})
	d.Finish(stored)
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
	ops, err := record.Read(path)
	if err != nil {
		t.Fatal(err)
	}
	report := check.WithLease(ops, *lease)
	t.Log(report)
	return report
}

// hold fails the test if body breaks a promise, or leaves anything in the bucket beside the image.
func hold(t *testing.T, body func(*trial)) *check.Report {
	before := bucketBytes(t)
	report := try(t, body)
	if len(report.Violations) > 0 {
		t.Errorf("%d violations with -seed %d", len(report.Violations), *seed)
	}
	if report.Limit > rig.SandboxMiB<<20 {
		t.Errorf("a host gave its limit as %d MiB, and may use %d", report.Limit>>20, rig.SandboxMiB)
	}
	if after := bucketBytes(t); after > before {
		t.Errorf("with all deleted the bucket has %d bytes; with the image alone it had %d", after, before)
	}
	return report
}

// bucketBytes asks the store itself.
func bucketBytes(t *testing.T) (total int64) {
	store, err := blob.Open(t.Context(), shared().StoreURL)
	if err == nil {
		err = store.List(t.Context(), "", func(object blob.Info) error {
			total += object.Size
			return nil
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	return total
}

// underLoad runs the job for as long as faults does.
func (t *trial) underLoad(faults func()) {
	ctx, cancel := context.WithCancel(t.tb.Context())
	go func() {
		defer cancel()
		time.Sleep(5 * time.Second)
		faults()
	}()
	t.Run(ctx, load.Job{Seed: *seed, Groups: *groups, Width: 3, BurstMiB: rig.HostMiB})()
}

func (t *trial) inject(f rig.Fault, n *rig.Node, during func()) { t.rig.Inject(t.Log, f, n, during) }

// prepare returns a sandbox on the given host, with a snapshot of it.
func (t *trial) prepare(host *rig.Node, witnessed bool) (*load.Box, string) {
	for deadline := time.Now().Add(t.Patience); time.Now().Before(deadline); time.Sleep(time.Second) {
		if b := t.Prepare(witnessed, client.Options{Host: host.Name, Queue: 5 * time.Second}); b != nil {
			if op := b.Snapshot(0); op.Error == "" {
				return b, op.Snapshot
			}
			b.Destroy()
		}
	}
	panic("no sandbox could be prepared on " + host.Name)
}

// prove forks a snapshot, and has the child report its state.
func (t *trial) prove(snapshot string) {
	children, op := t.Fork(snapshot, 1, client.Options{Queue: time.Minute})
	switch op.Error {
	case "", record.NotFound, record.Corrupt, record.Unavailable: // the checker never excuses these of a snapshot that is kept
	default:
		t.tb.Errorf("forking a snapshot: %v", op)
	}
	for _, b := range children {
		b.Prove()
	}
}

// failover breaks a host under a sandbox with unsaved changes, and times its return elsewhere.
func (t *trial) failover(f rig.Fault, host *rig.Node) {
	b, _ := t.prepare(host, true)
	t.failoverOf(b, f, host)
}

func (t *trial) failoverOf(b *load.Box, f rig.Fault, host *rig.Node) {
	b.Step()
	start := record.Now()
	t.inject(f, host, func() {
		// A host that can still be reached answers until its term is over.
		for b.Look().Error == "" && time.Since(start) < t.Patience {
			time.Sleep(200 * time.Millisecond)
		}
		b.Recover()
		t.Log.Add(record.Op{Kind: record.Failover, Start: start, Sandbox: b.ID, Token: f.Name})
		time.Sleep(3 * time.Second) // for a stale copy to be seen beside the new one
	})
	b.Prove()
}
