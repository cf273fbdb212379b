package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/host"
	"github.com/forkyard/forkyard/internal/host/warden"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/sandbox/health"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// paperCores is what each host takes itself to have, whatever this machine has.
const paperCores = 4

// serveHosts runs paper hosts until one fails.
func serveHosts(ctx context.Context, etcd, report string) error {
	failed := make(chan error, *hosts+1)
	slog.SetLogLoggerLevel(slog.LevelWarn)
	seen := new(renewals)
	mux := http.NewServeMux()
	mux.Handle("/metrics", seen)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	go func() { failed <- http.ListenAndServe(report, mux) }()
	for i := range *hosts {
		go func() { failed <- runHost(ctx, fmt.Sprint("host", i), etcd, &paperFence{renewals: seen}) }()
		time.Sleep(ledger.RenewInterval / time.Duration(*hosts)) // real ones do not renew in step
	}
	return <-failed
}

func runHost(ctx context.Context, name, etcd string, fence host.Fence) error {
	records, err := ledger.Open(ctx, ledger.Config{Endpoints: []string{etcd}})
	if err != nil {
		return err
	}
	store, err := blob.Open(ctx, filepath.Join(*memory, "store"))
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	config := host.Config{
		Name: name, Address: listener.Addr().String(), Dir: filepath.Join(*memory, name), Ledger: records, Store: blob.Prefixed(store, records.ClusterID()),
	}
	scratch, err := pack.OpenScratch(filepath.Join(config.Dir, "scratch"))
	if err != nil {
		return err
	}
	chunks, err := cache.New(cache.Config{Store: config.Store, Scratch: scratch, MemoryBytes: 2 << 20})
	if err != nil {
		return err
	}
	return host.RunOn(ctx, config, host.Machine{
		Given:    host.Given{Cores: paperCores, Listener: listener, Fence: fence, Whole: paperCgroup{}, Ceiling: paperCgroup{}},
		Runtime:  &paperRuntime{chunks, scratch.NewWriter(), health.NewMonitor(health.Config{}), stall.NewTracker()},
		Governor: paperGovernor{}, Files: paperFiles{}, Chunks: chunks, Scratch: scratch,
	})
}

// renewals is what all hosts' fences have seen since it was last asked.
type renewals struct {
	mu      sync.Mutex
	slowest time.Duration
	// late counts those that came after the term's end, when a real host would have frozen its sandboxes.
	late int
}

func (r *renewals) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, _ = fmt.Fprintf(w, "slowest_renewal %f\nlate_renewals %d\n", r.slowest.Seconds(), r.late)
	r.slowest, r.late = 0, 0
}

type paperFence struct {
	renewals *renewals
	deadline atomic.Int64
}

func (f *paperFence) Extend(sent warden.Instant, term time.Duration) error {
	r := f.renewals
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.slowest = max(r.slowest, time.Duration(warden.Now()-sent)); f.deadline.Load() != 0 && !f.Open() {
		r.late++
	}
	f.deadline.Store(max(f.deadline.Load(), int64(sent)+int64(term)))
	return nil
}

func (f *paperFence) Open() bool { return int64(warden.Now()) < f.deadline.Load() }
func (*paperFence) Pulse()       {}

func (f *paperFence) Wait(ctx context.Context) error {
	for !f.Open() && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	return ctx.Err()
}
