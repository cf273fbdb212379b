package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/logqueue"
	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/wire"
)

const (
	storeUsage      = "a directory, or s3://[KEY:SECRET@]HOST:PORT[,HOST:PORT]/BUCKET[?tls=0&region=NAME&credentials=role|/FILE]"
	newClusterUsage = "create a new cluster in an empty etcd, although the store holds another"
	capacityUsage   = "how much the cluster may store, before replication (default: no limit)"
)

// size is a flag such as 8GiB.
type size uint64

func (s *size) Type() string { return "size" }

func (s *size) String() string {
	if *s > 0 && *s%(1<<30) == 0 {
		return fmt.Sprintf("%dGiB", *s>>30)
	}
	return strconv.FormatUint(uint64(*s), 10)
}

func (s *size) Set(text string) error {
	bytes, err := humanize.ParseBytes(text)
	*s = size(bytes)
	return err
}

// availableMemory is the machine's, or the limit of this process's cgroup if that is lower.
func availableMemory() size {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // cannot fail
	memory := info.Totalram * uint64(info.Unit)
	if own, err := cgroup.Own(); err == nil { // doctor.Check reports an error
		memory = min(memory, own.MemoryLimit())
	}
	return size(memory)
}

func machineThreads() uint64 {
	most := uint64(1 << 22)
	for _, name := range []string{"pid_max", "threads-max"} {
		text, _ := os.ReadFile("/proc/sys/kernel/" + name) // what cannot be read sets no limit
		if n, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
			most = min(most, n)
		}
	}
	return most
}

// roleFlags are those that the roles share.
type roleFlags struct {
	listen, keyDir string
	etcd           []string
	etcdAccess     etcdFlags
	insecure       bool
	logLevel       string
	logJSON        bool
	monitor        string
	advertise      string
	// Gateways have none of these.
	name, store string
	// Only hosts have this.
	join string
	// Only janitors have these.
	founds, newCluster bool
}

func (f *roleFlags) add(flags *pflag.FlagSet, listen string) {
	flags.StringVar(&f.listen, "listen", listen, "the address to listen on")
	flags.StringVar(&f.advertise, "advertise", "", "the address at which others reach it (default: from --listen and the machine's name)")
	flags.StringSliceVar(&f.etcd, "etcd", []string{"127.0.0.1:2379"}, "etcd's URLs; with --keys they use TLS unless they start with http://")
	f.etcdAccess.add(flags)
	// Off, so that one machine needs no setup; a role then listens on loopback only. It gains mutual TLS and API keys, whose cost was not
	// measured. Set it for any cluster of several machines. See journal/keys.md.
	flags.StringVar(&f.keyDir, "keys", "", "this machine's directory from 'forkyard keygen issue'")
	// Off, as anybody who reaches the port could then do anything. It saves making keys, and the cost of TLS, which was not measured. Turn
	// it on only for a trial on a network that nobody else can reach. journal/keys.md has the keys that it does without.
	flags.BoolVar(&f.insecure, "insecure", false, "listen beyond loopback without --keys, letting anybody do anything")
	flags.StringVar(&f.logLevel, "log-level", "info", "debug, info, warn or error")
	// Off, as people read the log by default. Turn it on for a log collector, which then need not parse text. Nothing was measured. It has
	// no journal entry.
	flags.BoolVar(&f.logJSON, "log-json", false, "log one JSON object a line")
	// Off, as its port asks for no key. It gives metrics, health and profiles; their cost was not measured. Turn it on, at a private
	// address, wherever the cluster is watched. journal/bugs/gateway-strangers.md has what bounds that port.
	flags.StringVar(&f.monitor, "monitor", "", "an address for /metrics, /healthz and /debug/pprof, which ask for no key")
}

func (f *roleFlags) addMember(flags *pflag.FlagSet, listen string) {
	f.add(flags, listen)
	machine, _ := os.Hostname() // an empty name is refused later
	flags.StringVar(&f.name, "name", machine, "its name in the cluster")
	flags.StringVar(&f.store, "store", "", storeUsage+" (default $FORKYARD_STORE)")
}

// command returns a role's command. It gives run the keys, or nil if there are none.
func (f *roleFlags) command(role, short string, run func(context.Context, *wire.Keys) error) *cobra.Command {
	return &cobra.Command{
		Use: role, Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if err := f.startLogging(); err != nil {
				return err
			}
			defer roleLog.Flush(time.Second)
			if err := f.etcdAccess.load(); err != nil {
				return err
			}
			dumpGoroutinesOn(unix.SIGUSR1)
			keys, err := f.loadKeys(cmd.Flags(), wire.Role(role))
			if err != nil {
				return err
			}
			ctx, stop := outliveTerminal(cmd.Context())
			defer stop()
			flush, err := wire.StartTracing(ctx, "forkyard-"+role)
			if err != nil {
				return err
			}
			defer flush()
			if err = run(ctx, keys); ctx.Err() != nil && errors.Is(err, context.Canceled) {
				return nil // being told to stop is no failure
			}
			return err
		},
	}
}

// outliveTerminal keeps a closed terminal or log pipe from killing a process that
// has sandboxes to save. Ctrl-C ends `| tee` first. A hang-up ends the context.
func outliveTerminal(ctx context.Context) (context.Context, context.CancelFunc) {
	signal.Notify(make(chan os.Signal, 1), unix.SIGPIPE) // children would inherit Ignore
	if signal.Ignored(unix.SIGHUP) {                     // by nohup
		return context.WithCancel(ctx)
	}
	return signal.NotifyContext(ctx, unix.SIGHUP)
}

// roleLog holds up no fence or renewal, whatever the reader of standard error does.
var roleLog = logqueue.New(os.Stderr)

func (f *roleFlags) startLogging() error {
	var level slog.Level
	if err := level.UnmarshalText([]byte(f.logLevel)); err != nil {
		return err
	}
	options := &slog.HandlerOptions{Level: level}
	var handler slog.Handler = slog.NewTextHandler(roleLog, options)
	if f.logJSON {
		handler = slog.NewJSONHandler(roleLog, options)
	}
	slog.SetDefault(slog.New(handler))
	return nil
}

// startMonitor serves --monitor, if it is set, for as long as the process lives.
func (f *roleFlags) startMonitor(healthy func() error) error {
	if f.monitor == "" {
		return nil
	}
	listener, err := net.Listen("tcp", f.monitor)
	if err != nil {
		return err
	}
	slog.Info("monitoring", "address", listener.Addr())
	go func() {
		slog.Error("monitoring has stopped", "error", wire.ServePublic(context.Background(), listener, nil, wire.Monitor(healthy)))
	}()
	return nil
}

func (f *roleFlags) listener() (*net.TCPListener, error) {
	listener, err := net.Listen("tcp", f.listen)
	if err != nil {
		return nil, err
	}
	if f.keyDir == "" && f.join == "" && !f.insecure && !wire.IsLoopback(listener) {
		err := fmt.Errorf("%s can be reached from other machines: give --keys (see `forkyard keygen`), or --insecure", f.listen)
		return nil, errors.Join(err, listener.Close())
	}
	return listener.(*net.TCPListener), nil
}

// address is what a member tells the others, given where it listens.
func (f *roleFlags) address(listening net.Addr) (string, error) {
	addr := listening.(*net.TCPAddr)
	if f.advertise != "" {
		return f.advertise, nil
	}
	if !addr.IP.IsUnspecified() {
		return addr.String(), nil
	}
	machine, err := os.Hostname()
	return net.JoinHostPort(machine, strconv.Itoa(addr.Port)), err
}

// ownIPs returns the machine's IPv4 addresses if address gives its name, which others may be unable to look up.
func (f *roleFlags) ownIPs(listening net.Addr) (ips []string, err error) {
	if f.advertise != "" || !listening.(*net.TCPAddr).IP.IsUnspecified() {
		return nil, nil
	}
	all, err := net.InterfaceAddrs()
	for _, addr := range all {
		if own, ok := addr.(*net.IPNet); ok && own.IP.To4() != nil {
			ips = append(ips, own.IP.String())
		}
	}
	return ips, err
}

// sayIfSlow explains a role's silence: it waits for a service for as long as that takes.
func sayIfSlow(service string) (done func() bool) {
	return time.AfterFunc(5*time.Second, func() { slog.Warn("still waiting for " + service + "; check its address") }).Stop
}

func (f *roleFlags) checkMember() error {
	if f.store == "" {
		f.store = os.Getenv("FORKYARD_STORE")
	}
	if f.name == "" || f.store == "" {
		return errors.New("give --name and --store")
	}
	return nil
}

// openStore waits out an outage, as openLedger does. It fails at once if the store refuses.
func (f *roleFlags) openStore(ctx context.Context) (blob.Store, error) {
	defer sayIfSlow("the store")()
	for {
		store, err := blob.Open(ctx, f.store)
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return store, err
		}
		slog.Warn("the store does not answer", "error", err)
	}
}

// openBoth returns the ledger, and its cluster's part of the store.
func (f *roleFlags) openBoth(ctx context.Context, keys *wire.Keys) (*ledger.Ledger, blob.Store, error) {
	if err := f.checkMember(); err != nil {
		return nil, nil, err
	}
	store, err := f.openStore(ctx)
	if err != nil {
		return nil, nil, err
	}
	records, err := f.openLedger(ctx, keys)
	if err != nil {
		return nil, nil, err
	}
	if f.founds {
		if err := records.Found(ctx, store, f.newCluster); err != nil {
			return nil, nil, errors.Join(err, records.Close())
		}
	}
	store = records.Guard.PartOf(store)
	if err := blob.CheckLifecycle(ctx, store); errors.Is(err, blob.ErrLifecycle) {
		return nil, nil, errors.Join(err, records.Close())
	} else if err != nil {
		slog.Warn("make sure that no lifecycle rule deletes or archives the bucket's objects", "err", err)
	}
	return records, store, nil
}
