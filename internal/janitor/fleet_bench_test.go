package janitor

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/embedded"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

var (
	benchEtcd    = flag.String("etcd", "", "endpoints of an empty etcd for the benchmark; by default an embedded one")
	benchHosts   = flag.Int("hosts", 1000, "simulated hosts")
	benchRecords = flag.Int("records", 1_000_000, "simulated sandboxes")
)

// A paperHost renews and commits as a host does, on its own connection, and runs nothing.
type paperHost struct {
	*ledger.Ledger
	inc  *ledger.Incarnation
	stop context.CancelFunc
}

type paperFleet struct {
	b        *testing.B
	ctx      context.Context
	gateways []*ledger.Ledger
	hosts    []*paperHost
	tasks    []*ledger.Snapshot

	mu       sync.Mutex
	renewals []time.Duration
	// late counts those that ended after their host's term had run out. Its sandboxes would have been frozen.
	late int
}

// BenchmarkSimulatedFleet has a real etcd, ledger and janitor serve SIMULATED
// hosts and sandboxes: there are records, but no processes and no packs.
//
//	go test ./internal/janitor -run '^$' -bench SimulatedFleet -benchtime 1x -timeout 40m -etcd URLS
func BenchmarkSimulatedFleet(b *testing.B) {
	f, j := newPaperFleet(b)
	gateway, all := f.gateways[0], *benchRecords
	preempted := all * 3 / 10 / 16 * 16
	f.phase("2,000 snapshots", f.takeSnapshots)
	f.phase("2,000 forks of 16", func() { f.fork("storm", 2000, 16, 0) })
	f.phase("one fork of 32,000", func() { f.fork("wide", 1, 32000, 0) })
	f.phase("filling up", func() {
		f.fork("preempted", preempted/16, 16, 0)
		f.fork("filler", max(all-preempted-96000, 0)/1000, 1000, 0)
	})
	f.phase("2,000 forks of 16 with a time to live, when full", func() { f.fork("late", 2000, 16, time.Hour) })
	counts := must(gateway.Count(f.ctx))
	recorded := counts.Sandboxes
	b.Logf("simulated: %+v", counts)

	f.phase("the first page of everything", func() { gateway.ListSandboxes(f.ctx, nil, "", 0) })
	f.phase("listing one task's children", func() { f.list(map[string]string{"run": "storm", "task": "7"}, 16) })
	f.phase("listing one host's sandboxes", func() { must(gateway.OwnedBy(f.ctx, f.hosts[1].inc.ID)) })
	f.phase(fmt.Sprint("pausing ", preempted, " by label"), func() { f.onHosts("preempted", preempted, (*paperHost).pause) })
	f.phase("resuming them", func() { f.onHosts("preempted", preempted, (*paperHost).resume) })
	f.phase("pausing everything", func() { f.onHosts("", recorded, (*paperHost).pause) })
	f.phase("resuming everything", func() { f.onHosts("", recorded, (*paperHost).resume) })
	f.phase("destroying 32,000 by label", func() { f.onHosts("storm", 32000, (*paperHost).destroy) })
	f.phase("reading every root", func() { must(j.collect(f.ctx, new(api.CollectResponse))) })
	f.phase("1,000 more forks of 16", func() { f.fork("more", 1000, 16, 0) })
	f.phase("reading the roots again", func() { must(j.collect(f.ctx, new(api.CollectResponse))) })
	f.phase("and again, with nothing changed", func() { must(j.collect(f.ctx, new(api.CollectResponse))) })
	f.phase("from a host's death to its fence", func() {
		for f.hosts[0].stop(); must(gateway.GetMember(f.ctx, f.hosts[0].inc.ID)).State != ledger.Fenced; {
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func newPaperFleet(b *testing.B) (*paperFleet, *Janitor) {
	endpoints := strings.Split(*benchEtcd, ",")
	if *benchEtcd == "" {
		server := must(embedded.Start(b.Context(), embedded.Config{Dir: b.TempDir()}))
		b.Cleanup(server.Close)
		endpoints = server.Endpoints()
	}
	f := &paperFleet{b: b, ctx: b.Context(), hosts: make([]*paperHost, *benchHosts), tasks: make([]*ledger.Snapshot, 2000)}
	open := func() *ledger.Ledger {
		l := must(ledger.Open(f.ctx, ledger.Config{Endpoints: endpoints}))
		b.Cleanup(func() { l.Close() })
		return l
	}
	for range 4 {
		f.gateways = append(f.gateways, open())
		must(f.gateways[len(f.gateways)-1].WatchMembers(f.ctx))
	}
	j := must(New(Config{Ledger: open(), Store: newBucket(), Hosts: func(string) apiconnect.HostClient { return mute{} }}))
	go j.Run(f.ctx)
	f.each(len(f.hosts), func(i int) (err error) {
		h := &paperHost{Ledger: open()}
		f.hosts[i] = h
		h.inc, err = h.Register(f.ctx, ledger.Member{Name: fmt.Sprint("host", i), Role: ledger.Host, Address: "10.0.0.1:7000"})
		ctx, stop := context.WithCancel(f.ctx)
		h.stop = stop
		go f.renew(ctx, h)
		return err
	})
	return f, j
}

func (f *paperFleet) renew(ctx context.Context, h *paperHost) {
	go func() {
		for peers := h.NewPeers(); peers.Refresh(ctx) == nil; {
			time.Sleep(8 * time.Second)
		}
	}()
	deadline := time.Now().Add(h.inc.Term)
	time.Sleep(rand.N(ledger.RenewInterval))
	h.KeepRenewing(ctx, h.inc, func() (*api.Load, func(error)) {
		sent := time.Now()
		return &api.Load{Resident: 750, MemoryUsed: rand.Uint64N(1 << 36)}, func(err error) {
			if ctx.Err() != nil {
				return
			}
			if errors.Is(err, ledger.ErrDead) {
				f.b.Error("a healthy host was marked dead")
				h.stop()
			}
			f.mu.Lock()
			defer f.mu.Unlock()
			f.renewals = append(f.renewals, time.Since(sent))
			if time.Now().After(deadline) {
				f.late++
			}
			if err == nil && sent.Add(h.inc.Term).After(deadline) {
				deadline = sent.Add(h.inc.Term)
			}
		}
	})
}

func (f *paperFleet) phase(name string, do func()) {
	began := time.Now()
	do()
	f.mu.Lock()
	defer f.mu.Unlock()
	took := slices.Sorted(slices.Values(append(f.renewals, 0)))
	fmt.Printf("simulated: %-52s %8.3f s; renewals: median %.3f s, p99 %.3f s, slowest %.3f s, %d late\n", name, time.Since(began).Seconds(),
		took[len(took)/2].Seconds(), took[len(took)*99/100].Seconds(), took[len(took)-1].Seconds(), f.late)
	f.renewals, f.late = nil, 0
}

func (f *paperFleet) each(n int, do func(int) error) {
	var group errgroup.Group
	group.SetLimit(2000)
	for i := range n {
		group.Go(func() error { return do(i) })
	}
	check(f.b, group.Wait())
}

// paperRoot reaches n packs of upload beside those of base.
func paperRoot(upload pack.UploadID, n uint32, base snapshot.Root) snapshot.Root {
	root := snapshot.Root{Packs: slices.Clone(base.Packs)}
	for seq := range n {
		root.Packs = append(root.Packs, pack.ID{Upload: upload, Seq: seq})
	}
	slices.SortFunc(root.Packs, pack.ID.Compare)
	root.Manifest = pack.Ref{Hash: chunk.Sum(upload[:]), Location: pack.Location{Pack: pack.ID{Upload: upload}, Offset: 1 << 20, Length: 500}}
	return root
}

func (f *paperFleet) takeSnapshots() {
	h := f.hosts[0]
	upload := must(h.Uploads.OpenUpload(f.ctx, h.inc))
	image := &ledger.Image{Name: "base", Root: paperRoot(upload, 50, snapshot.Root{})}
	check(f.b, h.Commit(f.ctx, ledger.Commit{By: h.inc, Upload: upload, CloseUpload: true, Put: []ledger.Record{image}}))
	spec := &api.Spec{
		Image: "base", Workdir: "/root", Limits: &api.Limits{MemoryMb: 2048, DiskMb: 10240, Processes: 1024},
		Env: map[string]string{"PATH": "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin", "HOME": "/root"},
	}
	f.each(len(f.tasks), func(i int) error {
		h := f.hosts[i%len(f.hosts)]
		upload, err := h.Uploads.OpenUpload(f.ctx, h.inc)
		f.tasks[i] = &ledger.Snapshot{ID: ledger.DeriveID(upload.String()), Spec: spec, Root: paperRoot(upload, 25, image.Root), Created: time.Now()}
		return errors.Join(err, h.Commit(f.ctx, ledger.Commit{
			By: h.inc, Upload: upload, CloseUpload: true, Holders: []ledger.Record{image}, Put: []ledger.Record{f.tasks[i]},
		}))
	})
}

// fork makes calls forks of n children each, 16 to a host.
func (f *paperFleet) fork(run string, calls, n int, ttl time.Duration) {
	f.each(calls, func(i int) error {
		gateway := f.gateways[i%len(f.gateways)]
		source, err := gateway.GetSnapshot(f.ctx, f.tasks[i%len(f.tasks)].ID)
		if err != nil {
			return err
		}
		labels, children := map[string]string{"run": run, "task": fmt.Sprint(i)}, make([]*ledger.Sandbox, n)
		for c := range children {
			children[c] = &ledger.Sandbox{Incarnation: f.hosts[(i*n+c)/16%len(f.hosts)].inc.ID, Spec: source.Spec, Labels: labels, TTL: ttl}
		}
		_, _, err = gateway.Fork(f.ctx, fmt.Sprint(run, i), source, children)
		return err
	})
}

// list returns each host's share of the sandboxes with those labels. Paused ones are dealt out.
func (f *paperFleet) list(labels map[string]string, want int) map[ledger.IncarnationID][]string {
	shares, listed := map[ledger.IncarnationID][]string{}, 0
	for page, more := "", true; more; more = page != "" {
		found, next, err := f.gateways[0].ListSandboxes(f.ctx, labels, page, ledger.MaxPage)
		check(f.b, err)
		for _, s := range found {
			if s.Paused() {
				s.Incarnation = f.hosts[listed/16%len(f.hosts)].inc.ID
			}
			shares[s.Incarnation] = append(shares[s.Incarnation], s.ID)
			listed++
		}
		page = next
	}
	if listed != want {
		f.b.Fatalf("%v: listed %d, want %d", labels, listed, want)
	}
	return shares
}

// atOnce is a little more than a host of 32 cores claims at a time, and over three times what it pauses.
const atOnce = 320

// onHosts lists a run, or everything, and has each host read its share and commit what act returns.
func (f *paperFleet) onHosts(run string, want int, act func(*paperHost, pack.UploadID, *ledger.Sandbox) ledger.Commit) {
	var labels map[string]string
	if run != "" {
		labels = map[string]string{"run": run}
	}
	shares := f.list(labels, want)
	f.each(len(f.hosts), func(i int) error {
		h := f.hosts[i]
		for ids := range slices.Chunk(shares[h.inc.ID], atOnce) {
			records, readErr := h.GetSandboxes(f.ctx, ids)
			upload, err := h.Uploads.OpenUpload(f.ctx, h.inc)
			var commits []ledger.Commit
			for _, s := range records {
				commits = append(commits, act(h, upload, s))
			}
			if err := errors.Join(readErr, err, errors.Join(h.CommitEach(f.ctx, commits)...), h.Uploads.CloseUpload(f.ctx, h.inc, upload)); err != nil {
				return err
			}
		}
		return nil
	})
}

func (h *paperHost) pause(upload pack.UploadID, s *ledger.Sandbox) ledger.Commit {
	s.Incarnation, s.Root = "", paperRoot(upload, 2, s.Root)
	return ledger.Commit{By: h.inc, Upload: upload, Put: []ledger.Record{s}}
}

func (h *paperHost) resume(_ pack.UploadID, s *ledger.Sandbox) ledger.Commit {
	s.Incarnation, s.Epoch = h.inc.ID, s.Epoch+1
	return ledger.Commit{By: h.inc, Put: []ledger.Record{s}}
}

func (h *paperHost) destroy(_ pack.UploadID, s *ledger.Sandbox) ledger.Commit {
	return ledger.Commit{By: h.inc, Delete: []ledger.Record{s}}
}
