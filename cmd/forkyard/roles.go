package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/doctor"
	"github.com/forkyard/forkyard/internal/gateway"
	"github.com/forkyard/forkyard/internal/gateway/e2b"
	"github.com/forkyard/forkyard/internal/host"
	"github.com/forkyard/forkyard/internal/host/warden"
	"github.com/forkyard/forkyard/internal/janitor"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/local"
	"github.com/forkyard/forkyard/internal/sandbox"
	"github.com/forkyard/forkyard/internal/sandbox/lazyfs"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/wire"
)

func gatewayCommand() *cobra.Command {
	var f roleFlags
	var plain bool
	var forE2B e2b.Options
	var rules callerFlags
	cmd := f.command("gateway", "Run a gateway: the public API", func(ctx context.Context, keys *wire.Keys) (err error) {
		limitHeap()
		config := gateway.Config{Dialer: wire.NewDialer(keys), E2B: forE2B}
		if err := rules.apply(&config); err != nil {
			return err
		}
		listener, err := f.listener()
		if err != nil {
			return err
		}
		var public *tls.Config
		if keys != nil {
			if config.APIKeys = keys.APIKeys; len(keys.APIKeys) == 0 {
				return fmt.Errorf("%s holds no key", filepath.Join(f.keyDir, wire.APIKeyFile))
			}
			if !plain && !wire.IsLoopback(listener) {
				public = keys.Public()
			}
		}
		if config.Ledger, err = f.openLedger(ctx, keys); err != nil {
			return err
		}
		address, err := f.address(listener.Addr())
		if err != nil {
			return err
		}
		ips, err := f.ownIPs(listener.Addr())
		if err != nil {
			return err
		}
		if err := config.Ledger.AnnounceGateway(ctx, address, ips); err != nil {
			return err
		}
		life, end := context.WithCancel(context.WithoutCancel(ctx))
		defer end()
		started := context.AfterFunc(ctx, end)
		g, err := gateway.New(life, config)
		if started(); err != nil {
			return err
		}
		context.AfterFunc(ctx, func() {
			g.Stop()
			end()
		})
		if err := f.startMonitor(g.Healthy); err != nil {
			return err
		}
		slog.Info("gateway is ready", "address", listener.Addr(), "tls", public != nil)
		replaced := make(chan error, 1)
		go func() {
			err := config.Ledger.AwaitFounded(life)
			if replaced <- err; err != nil { // its service manager starts it on the restored cluster
				end()
			}
		}()
		err = wire.ServePublic(life, listener, public, g.Handler())
		end()
		return cmp.Or(<-replaced, err)
	})
	f.add(cmd.Flags(), local.DefaultListen)
	rules.add(cmd.Flags())
	// Off, as API keys and sandboxes' data would cross the network in the clear. It saves the gateway its TLS, which was not measured. Turn
	// it on behind a proxy that ends TLS. It has no journal entry.
	cmd.Flags().BoolVar(&plain, "plain-http", false, "serve clients without TLS beyond loopback too, as behind a proxy that has it")
	cmd.Flags().DurationVar(&forE2B.TokenLife, "e2b-token-life", e2b.DefaultTokenLife, "how long the tokens that E2B's clients get for a sandbox are valid")
	cmd.Flags().StringVar(&forE2B.Domain, "e2b-domain", "", "the domain, with a wildcard record for the gateways, of the addresses of sandboxes' ports (default: the name that the client called)")
	// Off by default: e2b.Options.PublicPorts says why.
	cmd.Flags().BoolVar(&forE2B.PublicPorts, "e2b-public-ports", false, "let anybody who knows a sandbox's id reach its ports, unless its creator says otherwise")
	return cmd
}

func janitorCommand() *cobra.Command {
	f := roleFlags{founds: true}
	var capacity size
	var ownsStore bool
	cmd := f.command("janitor", "Run a janitor: failover, expiry, compaction and collection", func(ctx context.Context, keys *wire.Keys) (err error) {
		listener, err := f.listener()
		if err != nil {
			return err
		}
		limitHeap()
		dialer := wire.NewDialer(keys)
		config := janitor.Config{
			Self: ledger.Member{Name: f.name, Role: ledger.Janitor}, Hosts: dialer.Host, Janitors: dialer.Janitor, Capacity: uint64(capacity),
			OwnsStore: ownsStore,
		}
		if config.Self.Address, err = f.address(listener.Addr()); err != nil {
			return err
		}
		if config.Ledger, config.Store, err = f.openBoth(ctx, keys); err != nil {
			return err
		}
		j, err := janitor.New(config)
		if err != nil {
			return err
		}
		if err := f.startMonitor(j.Healthy); err != nil {
			return err
		}
		mux := http.NewServeMux()
		mux.Handle(apiconnect.NewJanitorHandler(j, wire.HandlerOptions(ledger.FailureOf)))
		all, ctx := errgroup.WithContext(ctx)
		all.Go(func() error {
			return wire.Serve(ctx, listener, keys.Mutual(), keys.Admit(mux, wire.Gateway, wire.Janitor))
		})
		all.Go(func() error { return j.Run(ctx) })
		return all.Wait()
	})
	f.addMember(cmd.Flags(), "127.0.0.1:7782")
	// Off, as only the operator knows the store's size. With it, writers are held and new sandboxes refused before the store is full; the
	// gain was not measured. Set it for any store that can fill. See journal/host-disk.md.
	cmd.Flags().Var(&capacity, "capacity", capacityUsage)
	// Off, as an etcd that has lost its data would then pass for an empty cluster. Give it at the first start of a cluster that shares its
	// bucket. See journal/bugs/gateway-on-an-empty-etcd.md.
	cmd.Flags().BoolVar(&f.newCluster, "new-cluster", false, newClusterUsage)
	// Off, as a restore drill would take its cluster's store. `up` turns it on for the store in its own directory, which spares
	// `fsck --take-over`. See journal/bugs/drill-beside-the-cluster.md.
	cmd.Flags().BoolVar(&ownsStore, "owns-store", false, "")
	_ = cmd.Flags().MarkHidden("owns-store") // it was just added
	return cmd
}

const tryEveryUsage = "check every capture with a trial restore, even if one with the same structure has passed; that doubles the CPU time of a small sandbox's pause"

type hostFlags struct {
	roleFlags
	dir             string
	memory, cache   size
	processes       uint64
	egress          egressFlags
	wedgedAfter     time.Duration
	lease           leaseFlag
	tryEveryCapture bool
	// part says which of a host's four processes this is. The warden starts the
	// others with its own arguments.
	part string
}

const wedgedUsage = "how long a host's own processes or disk may hang before it starts afresh, which loses what its sandboxes have not saved; also how long a stopping host waits for a sandbox that cannot be captured"

func hostCommand() *cobra.Command {
	f := hostFlags{cache: 16 << 30}
	cmd := f.command("host", "Run a host: sandboxes", func(ctx context.Context, keys *wire.Keys) (err error) {
		if f.dir, err = filepath.Abs(f.dir); err != nil {
			return err
		}
		slog.SetDefault(slog.With("part", f.part))
		switch f.part {
		case "warden":
			return f.runWarden(ctx)
		case "backstop":
			return warden.RunBackstop()
		}
		return f.runChild(ctx, keys)
	})
	flags := cmd.Flags()
	f.addMember(flags, "127.0.0.1:7781")
	flags.StringVar(&f.join, "join", "", "a token from 'forkyard keygen token', in place of --keys, --etcd and --store; the host then listens on every address (default $FORKYARD_JOIN)")
	flags.StringVar(&f.dir, "dir", "/var/lib/forkyard", "its caches and parked sandboxes; nothing there needs to outlive it")
	flags.Var(&f.memory, "memory", "the most that it may use in all (default: 15/16 of the machine's, or of its cgroup's limit); below 1GiB, sandboxes get half and its own processes 512MiB")
	flags.Var(&f.cache, "cache", "the most that cached chunks may take of the disk")
	flags.Uint64Var(&f.processes, "processes", 0, "the most threads in all its sandboxes (default: 7/8 of the machine's limit)")
	f.egress.add(flags)
	flags.DurationVar(&f.wedgedAfter, "wedged-after", warden.DefaultWedgedAfter, wedgedUsage)
	f.lease.add(flags)
	flags.BoolVar(&f.tryEveryCapture, "try-every-capture", false, tryEveryUsage)
	flags.StringVar(&f.part, "part", "warden", "")
	_ = flags.MarkHidden("part") // it was just added
	return cmd
}

func (f *hostFlags) runWarden(ctx context.Context) error {
	if err := errors.Join(f.checkMember(), f.lease.load(), f.egress.apply(&sandbox.Config{}), doctor.Check()); err != nil {
		return err
	}
	listener, err := f.listener()
	if err != nil {
		return err
	}
	config := warden.Config{Dir: f.dir, Memory: uint64(f.memory), Processes: f.processes, WedgedAfter: f.wedgedAfter}
	if config.Listener, err = listener.File(); err != nil {
		return err
	}
	if available := uint64(availableMemory()); config.Memory == 0 || config.Memory > available {
		if config.Memory != 0 {
			slog.Warn("--memory is more than the machine or this cgroup allows, so the host takes less", "allowed_mib", available>>20)
		}
		config.Memory = available / 16 * 15
	}
	if config.Processes == 0 {
		config.Processes = machineThreads() / 8 * 7
	}
	config.Daemon = append(os.Args[1:len(os.Args):len(os.Args)], "--part", "daemon")
	config.Files = append(os.Args[1:len(os.Args):len(os.Args)], "--part", "lazyfs")
	config.Backstop = append(os.Args[1:len(os.Args):len(os.Args)], "--part", "backstop")
	quit, stop := signal.NotifyContext(context.Background(), syscall.SIGQUIT)
	defer stop()
	config.Quit = quit.Done()
	return warden.Run(ctx, config)
}

func (f *hostFlags) runChild(ctx context.Context, keys *wire.Keys) (err error) {
	config := host.Config{Name: f.name, Dir: f.dir, CacheBytes: int64(f.cache), Keys: keys, WedgedAfter: f.wedgedAfter}
	if f.part == "lazyfs" {
		// A signal to every process of the host must not stop it before the daemon has saved.
		ctx = context.WithoutCancel(ctx)
		control, devices := warden.InheritFiles(lazyfs.Devices)
		if config.Ledger, config.Store, err = f.openBoth(ctx, keys); err != nil {
			return err
		}
		// A fixed port is the daemon's.
		if strings.HasSuffix(f.monitor, ":0") {
			if err := f.startMonitor(func() error { return nil }); err != nil {
				return err
			}
		}
		return host.ServeFiles(ctx, config, control, devices)
	}
	given, err := warden.InheritDaemon()
	if err != nil {
		return err
	}
	if config.Address, err = f.address(given.Listener.Addr()); err != nil {
		return err
	}
	if config.Ledger, config.Store, err = f.openBoth(ctx, keys); err != nil {
		return err
	}
	config.Health = &host.Health{}
	if err := f.startMonitor(config.Health.Check); err != nil {
		return err
	}
	if err := f.lease.load(); err != nil {
		return err
	}
	config.Lease = f.lease.length
	config.Services = append(blob.Hosts(f.store), f.etcd...)
	config.Sandbox.TryEveryCapture = f.tryEveryCapture
	if err := f.egress.apply(&config.Sandbox); err != nil {
		return err
	}
	return host.Run(ctx, config, given)
}
