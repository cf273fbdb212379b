// Scale loads a real gateway, janitor and etcd with paper hosts: package host on machines that run nothing.
// It prints what each phase costs, and fails at a wrong answer. `make scale` runs it; docs/scale.md has the figures.
//
//	scale [FLAG...] [PHASE...]
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/forkyard/forkyard/internal/ledger/embedded"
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
	role     = flag.String("role", "", "for its own use: be etcd, or the hosts")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		fmt.Fprintf(os.Stderr, "scale: %.2000v\n", err)
		os.Exit(1)
	}
}

func run() error {
	switch *role {
	case "etcd":
		if _, err := embedded.Start(context.Background(), embedded.Config{Listen: flag.Arg(0), Dir: flag.Arg(1)}); err != nil {
			return err
		}
		select {}
	case "hosts":
		return serveHosts(context.Background(), flag.Arg(0), flag.Arg(1))
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	phases := flag.Args()
	if len(phases) == 0 {
		phases = []string{"storm", "fill", "pause", "resume", "save-each", "destroy-each", "destroy"}
	}
	return withRig(ctx, func(ctx context.Context, r *rig) error { return r.drive(ctx, append([]string{"prepare"}, phases...)) })
}
