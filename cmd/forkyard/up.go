package main

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/forkyard/forkyard/internal/doctor"
	"github.com/forkyard/forkyard/internal/gateway"
	"github.com/forkyard/forkyard/internal/host/warden"
	"github.com/forkyard/forkyard/internal/local"
	"github.com/forkyard/forkyard/internal/sandbox"
)

func upCommand() *cobra.Command {
	var config local.Config
	var memory, cache, capacity size
	var wedgedAfter time.Duration
	var lease leaseFlag
	var tryEveryCapture bool
	var egress egressFlags
	var rules callerFlags
	var etcd etcdFlags
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a whole cluster on this machine",
		Long: `Run a gateway, a janitor and hosts on this machine, in the foreground. Once all is ready,
DIR/env has the variables that clients need. SIGTERM or Ctrl-C pauses every sandbox to
storage; start again with the same DIR to have them back.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if config.Hosts < 1 || config.Hosts > 1000 {
				return errors.New("--hosts must be between 1 and 1000")
			}
			if len(config.Etcd) == 0 && len(etcd.args()) > 0 {
				return errors.New("the embedded etcd takes no --etcd-ca, --etcd-user or the like; name yours with --etcd")
			}
			if err := errors.Join(etcd.load(), lease.load(), egress.apply(&sandbox.Config{}), rules.apply(&gateway.Config{}), doctor.Check()); err != nil {
				return err
			}
			if memory == 0 {
				memory = min(8<<30, availableMemory()*7/8/size(config.Hosts))
			}
			threads := machineThreads() * 7 / 8 / uint64(min(config.Hosts, 2)) // hosts are seldom all full
			config.HostFlags = []string{"--memory", memory.String(), "--processes", strconv.FormatUint(threads, 10), "--wedged-after", wedgedAfter.String()}
			config.HostFlags = append(config.HostFlags, "--host-lease", lease.length.String())
			config.HostFlags = append(config.HostFlags, egress.args()...)
			if tryEveryCapture {
				config.HostFlags = append(config.HostFlags, "--try-every-capture")
			}
			if cache != 0 {
				config.HostFlags = append(config.HostFlags, "--cache", cache.String())
			}
			config.EtcdFlags = etcd.args()
			config.GatewayFlags = rules.args()
			config.JanitorFlags = []string{"--capacity", capacity.String()}
			ctx, stop := outliveTerminal(cmd.Context())
			defer stop()
			return local.Up(ctx, config, cmd.OutOrStdout())
		},
	}
	home, _ := os.UserHomeDir() // without one the default is relative
	flags := cmd.Flags()
	flags.IntVar(&config.Hosts, "hosts", 3, "how many hosts to run")
	flags.StringVar(&config.Dir, "dir", filepath.Join(home, ".local/state/forkyard"), "where everything is kept")
	flags.StringVar(&config.Listen, "listen", "", "the gateway's address (default "+local.DefaultListen+", or a free port)")
	// Off, as anybody on the way could read the API key. Turn it on where the network itself is encrypted, or in a container whose port
	// only its own machine reaches. See journal/no-keys-in-the-clear.md.
	flags.BoolVar(&config.PlainHTTP, "plain-http", false, "let --listen be beyond loopback, although the API key then crosses the network in the clear")
	flags.Var(&memory, "host-memory", "each host's memory (default 8GiB, or an equal share of the machine's)")
	flags.Var(&cache, "host-cache", "the most that each host's cached chunks may take of the disk (default 16GiB)")
	flags.BoolVar(&tryEveryCapture, "try-every-capture", false, tryEveryUsage)
	flags.DurationVar(&wedgedAfter, "wedged-after", warden.DefaultWedgedAfter, wedgedUsage)
	lease.add(flags)
	egress.add(flags)
	rules.add(flags)
	// Off by default: janitorCommand says why.
	flags.Var(&capacity, "capacity", capacityUsage)
	// Off by default: janitorCommand says why.
	flags.BoolVar(&config.NewCluster, "new-cluster", false, newClusterUsage+" (a new DIR implies it)")
	flags.StringVar(&config.Store, "store", "", storeUsage+" (default DIR/store)")
	flags.StringSliceVar(&config.Etcd, "etcd", nil, "etcd's URLs (default: an embedded one)")
	etcd.add(flags)
	// Off, as any user of the machine could read those ports. It gives each role's metrics and profiles; their cost was not measured. Turn
	// it on to find out why a cluster is slow. journal/bugs/gateway-strangers.md has what bounds those ports.
	flags.BoolVar(&config.Monitor, "monitor", false, "give each role a loopback port for /metrics and /debug/pprof, which its log names")
	return cmd
}
