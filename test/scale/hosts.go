package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/forkyard/forkyard/internal/host"
	"github.com/forkyard/forkyard/internal/host/warden"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/sandbox/health"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/wire"
)

// paperCores is what each host takes itself to have, whatever this machine has.
const paperCores = 4

// serveHosts runs paper hosts until one fails. It reports at -listen, and they take the ports from -ports on, or any.
func serveHosts(ctx context.Context, keys *wire.Keys) error {
	machine, _, err := net.SplitHostPort(*listen)
	if err != nil {
		return err
	}
	failed := make(chan error, *hosts+1)
	slog.SetLogLoggerLevel(slog.LevelWarn)
	seen := new(renewals)
	promauto.NewGaugeFunc(prometheus.GaugeOpts{Name: slowestRenewal}, seen.takeSlowest)
	promauto.NewCounterFunc(prometheus.CounterOpts{Name: lateRenewals}, func() float64 { return float64(seen.late.Load()) })
	monitor, err := net.Listen("tcp", *listen)
	if err != nil {
		return err
	}
	go func() { failed <- http.Serve(monitor, wire.Monitor(func() error { return nil })) }()
	for i := range *hosts {
		port := 0
		if *ports > 0 {
			port = *ports + i
		}
		config := host.Config{Name: fmt.Sprint(*name, i), Address: net.JoinHostPort(machine, strconv.Itoa(port)), Keys: keys}
		go func() { failed <- runHost(ctx, config, &paperFence{renewals: seen}) }()
		time.Sleep(ledger.RenewInterval / time.Duration(*hosts)) // real ones do not renew in step
	}
	return <-failed
}

func runHost(ctx context.Context, config host.Config, fence host.Fence) error {
	records, err := ledger.Open(ctx, ledger.Config{Endpoints: strings.Split(*etcd, ","), TLS: config.Keys.ToEtcd()})
	if err != nil {
		return err
	}
	whole, err := blob.Open(ctx, *store)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", config.Address)
	if err != nil {
		return err
	}
	config.Address, config.Dir = listener.Addr().String(), filepath.Join(*memory, config.Name)
	config.Ledger, config.Store = records, blob.Prefixed(whole, records.ClusterID())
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

// renewals is what all hosts' fences have seen.
type renewals struct {
	// late counts those that came after the term's end, when a real host would have frozen its sandboxes.
	late atomic.Int64

	mu      sync.Mutex
	slowest time.Duration
}

// takeSlowest returns the seconds of the slowest since it was last called.
func (r *renewals) takeSlowest() float64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	slowest := r.slowest
	r.slowest = 0
	return slowest.Seconds()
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
		r.late.Add(1)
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
