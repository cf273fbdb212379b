// Scale loads a real gateway, janitor and etcd with paper hosts: package host on machines that run nothing.
// It prints what each phase costs, and fails at a wrong answer. `make scale` runs it; docs/scale.md has the figures.
//
//	scale [FLAG...] [PHASE[+PHASE]...]
//
// It starts every role on this machine. On many, start etcd, the store, gateways and janitors as usual, and
// `scale -role hosts` on each machine for hosts. Then give the driver -watch, and a client's environment.
// `scale -role store ADDRESS...` is a store in memory that asks for no key, for a private network where no real one keeps up.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/embedded"
	"github.com/forkyard/forkyard/internal/wire"
	"github.com/forkyard/forkyard/test/clustertest"
)

var (
	hosts    = flag.Int("hosts", 400, "paper hosts")
	live     = flag.Int("live", 300_000, "sandboxes after the phase fill")
	tasks    = flag.Int("tasks", 2000, "snapshots, and forks of 16 in a storm")
	depth    = flag.Int("depth", 0, "earlier saves whose packs every snapshot still needs")
	ttl      = flag.Duration("ttl", 0, "the children's time to live")
	forkyard = flag.String("forkyard", "bin/forkyard", "the program that is gateway and janitor")
	memory   = flag.String("memory", "/dev/shm", "where the store and the hosts' disks go, as they are not what is measured; etcd goes in TMPDIR")
	profiles = flag.String("profiles", "", "a directory for each role's CPU profile of the first seconds of each phase")
	rate     = flag.Int("rate", 3000, "commands a second in the phase calls")
	rollouts = flag.Int("rollouts", 300, "sandboxes a second that the phase churn forks, calls and destroys")
	lasting  = flag.Duration("for", 10*time.Second, "how long the phases calls, churn and idle last")
	keyDir   = flag.String("keys", "", "a directory from `forkyard keygen`, for TLS between all roles")
	watch    = flag.String("watch", "", "start nothing, and measure a running cluster at these monitors: ROLE=URL,...")

	role   = flag.String("role", "", "be etcd, the store or the hosts, and drive nothing")
	listen = flag.String("listen", "", "with -role: the address of its monitor")
	ports  = flag.Int("ports", 0, "with -role hosts: the first of their ports (default: any)")
	name   = flag.String("name", "host", "with -role hosts: how their names start")
	etcd   = flag.String("etcd", "", "with -role hosts: etcd's URLs")
	store  = flag.String("store", "", "with -role hosts: the store's URL")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		fmt.Fprintf(os.Stderr, "scale: %.2000v\n", err)
		os.Exit(1)
	}
}

func run() (err error) {
	var keys *wire.Keys
	if *keyDir != "" {
		if keys, err = wire.Load(*keyDir); err != nil {
			return err
		}
	}
	switch *role {
	case "":
	case "etcd":
		return serveEtcd(flag.Arg(0), flag.Arg(1))
	case "store":
		return serveStore(flag.Args())
	case "hosts":
		return serveHosts(context.Background(), keys)
	default:
		return fmt.Errorf("there is no role %q", *role)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	phases := flag.Args()
	if len(phases) == 0 {
		phases = []string{"storm", "fill", "pause", "resume", "save-each", "destroy-each", "destroy"}
	}
	return withRig(ctx, keys, func(ctx context.Context, r *rig) error { return r.drive(ctx, append([]string{"prepare"}, phases...)) })
}

func serveEtcd(address, dir string) error {
	config := embedded.Config{Listen: address, Dir: dir}
	if *keyDir != "" {
		config.Cert, config.Key, config.CA = filepath.Join(*keyDir, wire.CertFile), filepath.Join(*keyDir, wire.KeyFile), filepath.Join(*keyDir, wire.CAFile)
	}
	if _, err := embedded.Start(context.Background(), config); err != nil {
		return err
	}
	return http.ListenAndServe(*listen, wire.Monitor(func() error { return nil }))
}

// serveStore takes several addresses, as hundreds of hosts on one machine would run out of ports to one.
func serveStore(addresses []string) error {
	if len(addresses) == 0 {
		return errors.New("name the store's addresses")
	}
	bucket, failed := clustertest.NewBucket(), make(chan error, len(addresses))
	for _, address := range addresses {
		go func() { failed <- http.ListenAndServe(address, bucket) }()
	}
	return <-failed
}
