// Package host is a host's daemon: it runs the sandboxes that the ledger says
// are its own, and saves them. Package governor decides what it has room for.
//
// Invariants:
//   - A sandbox starts only after a linearizable read, or this host's own
//     commit, has shown that its record names this incarnation; and it starts
//     from that record's saved state at most once. When a running sandbox ends,
//     its box stays locked until the record says so.
//   - Nothing is answered for a sandbox unless the fence is still open after the
//     answer was made.
//   - A save is acknowledged after its packs are in the store and its commit has
//     landed. Commits use the incarnation's context, never a caller's, so each
//     has a definite outcome; one that has none ends the incarnation.
//
// Lock order: boxes, in order of id; then Host.mu, or the governor's. A pause takes alone, inOrder, pausing, boxes, Runtime.Alone,
// its group's window, saving, AdmitPause and the sandbox's gate, in that order. A capture that waits for its programs leaves
// those from the window on but for the gate, and takes saving and AdmitPause again under it: nobody who has those needs that gate.
package host

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/host/governor"
	"github.com/forkyard/forkyard/internal/host/pastlogs"
	"github.com/forkyard/forkyard/internal/host/save"
	"github.com/forkyard/forkyard/internal/host/warden"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/sandbox"
	"github.com/forkyard/forkyard/internal/sandbox/health"
	"github.com/forkyard/forkyard/internal/sandbox/lazyfs"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
	"github.com/forkyard/forkyard/internal/wire"
)

// Config is what both of the warden's children need.
type Config struct {
	Name string
	// Address is where other roles reach this host.
	Address string
	Dir     string
	// Lease is how long sandboxes run on while the host reaches neither etcd nor the store. Below level 4, and if it is zero, it is ledger.ShortTerm.
	Lease time.Duration
	// WedgedAfter is how long the image server may hang, where zero is for ever, and how long a reprieve lasts.
	WedgedAfter time.Duration
	// CacheBytes bounds the chunk cache on disk.
	CacheBytes int64
	Keys       *wire.Keys
	Ledger     *ledger.Ledger
	// Store is the cluster's own part of the store.
	Store blob.Store
	// Services are the hosts of etcd and the store, with or without ports. Egress never reaches them.
	Services []string
	// Health, if set, reports on the host from when it is ready.
	Health *Health
	// Sandbox has the settings that the daemon does not fill in itself.
	Sandbox sandbox.Config
}

// Host implements the Host service for one incarnation.
type Host struct {
	config   Config
	given    Given
	ledger   *ledger.Ledger
	self     *ledger.Incarnation
	chunks   *cache.Cache
	scratch  *pack.Scratch
	files    Files
	runtime  Runtime
	governor Governor
	lenders  *snapshot.Lenders
	saves    *save.Pipeline
	pastLogs *pastlogs.Shelf

	// life ends with the incarnation.
	life context.Context
	die  context.CancelCauseFunc

	// These bound the sandboxes being started, those being captured in batches,
	// and the groups being paused, so that batches leave the processors some slack.
	working, saving, pausing chan struct{}
	// fetching bounds the sandboxes whose data is being read before they come.
	fetching chan struct{}
	// alone is held to pause a sandbox for which there was no room beside others.
	alone chan struct{}
	// inOrder is held by the group of a pause with a deadline that has a slow store to itself.
	inOrder chan struct{}
	// toPause counts the groups that wait for a turn at pausing.
	toPause atomic.Int32
	// unstored bounds the bytes of the groups that have given up their turn at pausing, and wait for the store.
	unstored *semaphore.Weighted
	stuck    stuckStarts
	intake   intake
	// loading bounds the batches whose packs are being fetched.
	loading chan struct{}
	// moving counts the sandboxes of the pauses and resumes that are under way.
	moving atomic.Int64
	// resuming bounds the sandboxes of batches that have been claimed and not yet started.
	resuming  *semaphore.Weighted
	batches   batches
	witnesses witnesses
	// salvaging is under way until the files of the last daemon are dealt with.
	salvaging sync.WaitGroup
	// succeeded is closed once their records say that they are being salvaged.
	succeeded chan struct{}
	term      term
	// written is how much this incarnation has put in the store.
	written atomic.Uint64
	// periodic counts the periodic saves under way.
	periodic atomic.Int32
	// renewals counts the tries at renewing, however they ended.
	renewals atomic.Uint64
	// storageShort says that the ledger has refused to reserve more of the store.
	storageShort atomic.Bool
	// reservedAsOf is a time at which all that was unsaved had its room in the store.
	reservedAsOf atomic.Pointer[time.Time]
	// egressProblem says why egress is closed for every sandbox. It is usually nil.
	egressProblem atomic.Pointer[string]
	// storeUnchecked says that checkStore has yet to succeed, and storeDiffered that it has found another store.
	storeUnchecked, storeDiffered atomic.Bool
	// storeUnmarked says that it waits for a janitor. One try has the turn proving.
	storeUnmarked atomic.Bool
	proving       turn
	// afterRestore says that etcd was restored, and fsck had not accepted that when last asked. stillStored then has the pack.IDs that were found.
	afterRestore atomic.Bool
	stillStored  sync.Map
	disk         *health.Disk
	store        health.Store
	// unrecorded has, by sandbox, each loss that etcd would not take.
	unrecorded sync.Map
	// load is the latest report; renewals must not wait to make one.
	load atomic.Pointer[api.Load]

	mu      sync.Mutex
	boxes   map[string]*box
	all     []*instance
	outages ledger.Waits

	savedCopies savedCopies
}

// Run is the daemon's life. When ctx ends it pauses every sandbox to storage.
// Any other return means that the sandboxes must be killed.
func Run(ctx context.Context, config Config, given *warden.Daemon) error {
	kept := Given{Cores: runtime.NumCPU(), Listener: given.Listener, Fence: given.Fence, Lineage: given.Lineage, Keeper: given.Keeper, Whole: given, Ceiling: given.Ceiling}
	return run(ctx, config, kept, func(h *Host) error { return h.open(given) })
}

func run(ctx context.Context, config Config, given Given, open func(*Host) error) error {
	h := &Host{
		config: config, given: given, ledger: config.Ledger, boxes: map[string]*box{}, lenders: snapshot.NewLenders(),
		working: make(chan struct{}, 8+2*given.Cores),
		saving:  make(chan struct{}, 2+given.Cores),
		pausing: make(chan struct{}, 3+given.Cores/8),
		inOrder: make(chan struct{}, 1),
		alone:   make(chan struct{}, 1), fetching: make(chan struct{}, fetchesAtOnce), succeeded: make(chan struct{}),
	}
	h.stuck, h.loading = make(stuckStarts, stuckShare*cap(h.working)), make(chan struct{}, loadingAtOnce)
	h.resuming, h.unstored = semaphore.NewWeighted(4*int64(cap(h.working))), semaphore.NewWeighted(mostUnstored)
	h.intake = newIntake(cap(h.working))
	h.pastLogs = pastlogs.New(filepath.Join(config.Dir, "logs"), h.ledger.ClusterID())
	h.life, h.die = context.WithCancelCause(context.WithoutCancel(ctx))
	defer h.die(nil)
	h.disk = health.NewDisk(config.Dir)
	h.disk.WedgedAfter = config.WedgedAfter
	if !h.awaitDisk(ctx) {
		return nil
	}
	if err := open(h); err != nil {
		return err
	}
	if given.Lineage.Holds(warden.Drained) {
		if err := h.governor.Drain(ctx); err != nil {
			return err
		}
	}
	h.saves = h.newPipeline()
	h.shieldCluster()
	if err := h.join(ctx); err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	bequests := h.takeBequests() // before any sandbox can start
	go func() { h.die(wire.Serve(h.life, given.Listener, config.Keys.Mutual(), h.handler())) }()
	h.given.Fence.Pulse()
	go h.renew()
	go h.keepEnrolled()
	go h.extendTerm()
	go h.outlastOtherEras()
	go h.pulse()
	go h.reportStalls()
	go h.probeStore()
	go h.keepProbingWrites()
	go h.watchDisk()
	go h.logProblems()
	go h.report()
	go h.saves.OpenSpares(ledger.Unhurried(h.life))
	go h.displace()
	go h.guardStorage()
	go h.noteOutages()
	go h.pastLogs.Run(h.life)
	go h.keepWitnesses()
	go h.witnessSaves()
	go h.sweepWitnesses()
	h.salvaging.Go(func() { h.inherit(bequests) }) // only now, so that whoever hears of a loss finds this host to resume on
	if blob.Replicated(config.Store) {             // a directory is as near as the cache
		go h.warmImages()
	}
	if config.Health != nil {
		config.Health.host.Store(h)
	}
	slog.Info("host is ready", "name", config.Name, "incarnation", h.self.ID, "address", config.Address)

	select {
	case <-ctx.Done():
		return h.leave()
	case <-h.life.Done():
		return context.Cause(h.life)
	}
}

// One part in captureShare of the daemon's heap is the pool for captures. What they really take is a few times what they count.
const captureShare = 8

// As much again, up to mostStreamMemory, is for commands' input and output.
const mostStreamMemory = 256 << 20

func (h *Host) open(given *warden.Daemon) (err error) {
	h.scratch, err = pack.OpenScratch(scratchDir(h.config))
	if err != nil {
		return err
	}
	h.scratch.SpillTo(spillStore{uploadLedger{h}})
	if h.chunks, err = openCache(h.life, h.config, h.scratch); err != nil {
		return err
	}
	files := lazyfs.Dial(given.Control, warden.MountDir(h.config.Dir))
	governing := governor.Config{
		Dir: h.config.Dir, Whole: given.Whole, Services: given.Services, Sandboxes: given.Ceiling,
		Files: files, Chunks: h.chunks, Scratch: h.scratch,
	}
	// Off, as it writes to the host's disk without end; that cost was not measured. It keeps the governor's samples, which show why a host
	// decided as it did. Turn it on for a benchmark of a full host. See journal/runs/first-full-size-run.md.
	if dir := os.Getenv("FORKYARD_RECORD_SAMPLES"); dir != "" {
		governing.Record = filepath.Join(dir, h.config.Name+".jsonl")
	}
	gov := governor.New(governing)
	config := h.config.Sandbox
	config.Dir, config.Ceiling = filepath.Join(h.config.Dir, "run"), given.Ceiling
	config.Files, config.Chunks, config.Scratch = files, h.chunks, h.scratch
	config.CaptureMemory = debug.SetMemoryLimit(-1) / captureShare
	config.StreamMemory = min(config.CaptureMemory, mostStreamMemory)
	config.AdmitWake, config.AdmitCapture, config.AdmitTrial = gov.AdmitWake, gov.AdmitCapture, gov.AdmitTrial
	config.WriteFits, config.PlaceImageServer, config.AvoidWriteBack = gov.WriteFits, given.PlaceImageServer, given.AvoidWriteBack
	config.Keeper, config.Disk, config.Store = given.Keeper, h.disk, &h.store
	config.Level = h.ledger.Level
	config.Fenced = func() bool { return !given.Fence.Open() }
	rt, err := sandbox.NewRuntime(h.life, config)
	if err != nil {
		return err
	}
	h.runtime, h.governor, h.files = realRuntime{rt}, gov, files
	given.Fence.OnFreeze(rt.TakeOverFreeze)
	h.chunks.SetOtherCopy(h.findSavedCopy)
	gov.Start(h.life, rt)
	return nil
}

const restoreCheckTimeout = 2 * time.Second

// join registers a new incarnation. Nothing on the local disk is trusted but
// cached chunks, which are checked when read, so an old or empty disk is fine.
func (h *Host) join(ctx context.Context) (err error) {
	member := ledger.Member{
		Name: h.config.Name, Role: ledger.Host, Address: h.config.Address, Cores: uint32(runtime.NumCPU()), Class: h.runtime.Class(),
	}
	h.term.predecessor = ledger.IncarnationID(warden.TakePredecessor(h.config.Dir, h.config.Address))
	checked, err := h.ledger.CheckName(ctx, member, h.term.predecessor)
	if err != nil {
		return err
	}
	// A host must be able to start while the store is away.
	looking, cancel := context.WithTimeout(ctx, restoreCheckTimeout)
	defer cancel()
	h.storeUnchecked.Store(true)
	if err := h.checkStore(ctx, looking); err != nil {
		slog.Warn("the store has not been checked; nothing is saved or resumed until it has", "error", err)
	}
	member.Term = h.config.lease()
	sent := warden.Now()
	if h.self, err = h.ledger.Register(ctx, member); err != nil {
		return err
	}
	if err := h.ledger.ConfirmName(ctx, h.self, checked); err != nil {
		return err
	}
	mark, err := h.ledger.Guard.GetStoreMark(ctx) // a later restore ends this incarnation
	if err != nil {
		return err
	}
	h.afterRestore.Store(mark.Restored)
	h.load.Store(h.governedLoad())
	return h.beginTerm(sent, mark.Era())
}

// renew keeps the fence open for as long as etcd lets it.
func (h *Host) renew() {
	h.term.enrolment.KeepRenewing(h.life, func() (*api.Load, func(time.Duration, error)) {
		sent := warden.Now()
		return h.reportedLoad(), func(term time.Duration, err error) {
			switch {
			case err == nil:
				if err := h.noteRenewal(sent, term); err != nil {
					h.die(fmt.Errorf("fence: %w", err))
				}
			case errors.Is(err, ledger.ErrDead):
				h.die(err)
			case h.life.Err() == nil:
				slog.Warn("cannot renew the host's lease", "error", err)
			}
			h.renewals.Add(1)
		}
	})
}

// reportedLoad is what a renewal says of the host. It never waits.
func (h *Host) reportedLoad() *api.Load {
	load := proto.CloneOf(h.load.Load())
	load.Problems, load.Stranded, load.DiskFails = h.problems(), h.stranded(), h.disk.Problem() != ""
	load.StoreUnchecked, load.Moving = h.storeUnchecked.Load(), uint32(h.moving.Load())
	if h.storageShort.Load() { // the host itself is healthy
		load.Problems = append(load.Problems, "the store's capacity is spoken for, so it refuses new sandboxes and snapshots")
	}
	if problem := h.runtime.ShapeProblem(); problem != "" { // it is only slower for that
		load.Problems = append(load.Problems, problem)
	}
	return load
}

// pulse hangs if the daemon's main locks, its renewals or lazyfs do, and stops while its disk fails or hangs. The warden then starts the host afresh.
// It waits for neither etcd nor the store, whose outages must lose nothing.
func (h *Host) pulse() {
	for last := uint64(0); sleep(h.life, warden.PulseInterval); {
		h.running("")
		h.governor.Load()
		hasDisk := !h.disk.Broken() && !h.runtime.Health().Status().DiskHangs
		if tries := h.renewals.Load(); tries != last && hasDisk && h.files.Ping(h.life) == nil {
			last = tries
			h.given.Fence.Pulse()
		}
	}
}

func (h *Host) handler() http.Handler {
	options := wire.HandlerOptions(failureOf)
	calls := http.NewServeMux()
	calls.Handle(apiconnect.NewHostHandler(h, options))
	calls.Handle(apiconnect.NewGuestHandler(guest{h}, options))
	// Another host may only read chunks.
	mux := http.NewServeMux()
	mux.Handle("/", h.config.Keys.Admit(calls, wire.Gateway, wire.Janitor))
	mux.Handle(cache.PeerPath, h.config.Keys.Admit(h.chunks.Handler(), wire.Host))
	return wire.ForGateways(h.config.Keys, mux)
}

func failureOf(err error) *api.Failure {
	switch {
	case errors.Is(err, sandbox.ErrClosed):
		return &api.Failure{Kind: api.Moved, Message: "the sandbox has left this host"}
	case errors.Is(err, chunk.ErrCorrupt), errors.Is(err, blob.ErrNotFound):
		return api.FailureOf(api.Errorf(api.Corrupt, "%v", err)) // which mends a name that is not UTF-8
	}
	return ledger.FailureOf(err)
}

// fenceWait is how long a call waits for the fence to open again.
const fenceWait = 2 * time.Second

// mayAnswer returns nil if this host may act for its sandboxes now (rule 5).
func (h *Host) mayAnswer(ctx context.Context) error {
	if !h.given.Fence.Open() {
		ctx, cancel := context.WithTimeout(ctx, fenceWait)
		defer cancel()
		if h.given.Fence.Wait(ctx) != nil {
			return api.Errorf(api.Unavailable, "host %s cannot reach etcd, so its sandboxes are frozen", h.config.Name)
		}
	}
	if h.life.Err() != nil {
		return api.Errorf(api.Unavailable, "host %s is stopping", h.config.Name)
	}
	return nil
}

func sleep(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// take waits for one of slots, which the caller gives back by receiving.
func take(ctx context.Context, slots chan struct{}) error {
	select {
	case slots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
