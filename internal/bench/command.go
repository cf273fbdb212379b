package bench

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/bench/report"
)

// Command returns `forkyard bench`.
func Command() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Run the main job against a cluster, and check every answer",
		Long: "Run the main job against the cluster that FORKYARD_URL names, and check every answer.\n" +
			"It empties the hosts' caches, so use a cluster that has no other work.",
	}
	cmd.AddCommand(
		profileCommand("smoke", "A training run in miniature", 10),
		// A third of the samples, since the gates pool three seeds.
		profileCommand("weight", "752 heavy rollouts on one host, preempted to a second", report.P99Samples/3+4),
		profileCommand("breadth", "750 light sandboxes on every host, a fork storm and a preemption", report.P99Samples),
		profileCommand("chain", "Resumes at depth 200 and 1,000, and a small write to a large file", 30),
		realCommand(), floorCommand(), diskCommand(), mergeCommand(),
	)
	return cmd
}

// common holds the flags that every run has.
type common struct {
	seed    uint64
	tasks   uint
	json    bool
	verbose bool
	disk    string
}

func (c *common) registerProfile(cmd *cobra.Command) {
	c.register(cmd)
	cmd.Flags().UintVar(&c.tasks, "tasks", 0, "run fewer tasks than the profile has")
}

func (c *common) register(cmd *cobra.Command) {
	cmd.Flags().Uint64Var(&c.seed, "seed", 0, "decides all data and calls (default a fresh one)")
	cmd.Flags().StringVar(&c.disk, "disk", "", "a `file` from 'bench disk --json' for the hosts' disk, whose speed the report then states")
	// Both are off, as people read the report by default, and a log of every call would bury it. Turn on the first for scripts, and the
	// second to follow a rollout that fails. Neither's cost was measured, and neither has a journal entry.
	cmd.Flags().BoolVar(&c.json, "json", false, "print one JSON object")
	cmd.Flags().BoolVar(&c.verbose, "verbose", false, "log every rollout's calls")
	cmd.Args, cmd.SilenceUsage = cobra.NoArgs, true
	cmd.PreRun = func(cmd *cobra.Command, _ []string) {
		if c.verbose {
			slog.SetLogLoggerLevel(slog.LevelDebug)
		}
		if !cmd.Flags().Changed("seed") {
			c.seed = uint64(rand.Uint32())
		}
	}
}

func profileCommand(name, short string, samples uint) *cobra.Command {
	var flags common
	var shard, recordDir string
	var withFloor bool
	config, runs := Config{Profile: name}, uint(1)
	cmd := &cobra.Command{Use: name, Short: short}
	flags.registerProfile(cmd)
	cmd.Flags().UintVar(&samples, "samples", samples, "samples to take with each kind of probe")
	cmd.Flags().DurationVar(&config.Patience, "patience", 0, "how long a call may take, with queueing and retries (default 5m)")
	// Off, as a trainer must throw an interrupted rollout away. Turn it on where faults are injected, or other work loads the machine.
	// It gains no speed. See journal/benchmark.md.
	cmd.Flags().BoolVar(&config.AllowInterrupted, "allow-interrupted", false, "pass although commands were interrupted, if their answers were right")
	switch name {
	case "smoke", "weight":
		cmd.Flags().UintVar(&runs, "runs", 1, "pool this many runs, on consecutive seeds")
		// Off, as it runs the whole workload once more, with no sandboxes. It gives the least that this machine could take, and no speed.
		// Turn it on to hold a run against its bars. See journal/benchmark.md.
		cmd.Flags().BoolVar(&withFloor, "floor", false, "measure the floor first, on this machine, unless it is saved")
		// Off, as it is slower by design: group wait was 34.1 s at p50 against 2.3 s, and a core-hour gave 273 rollouts against 1,359. Turn
		// it on to see what forking gains. See journal/runs/performance-before-the-pager.md.
		cmd.Flags().BoolVar(&config.FromScratch, "from-scratch", false, "prepare every rollout anew in place of forking, for comparison")
		config.Pace.register(cmd)
	case "breadth":
		config.Slice.register(cmd)
		cmd.Flags().StringVar(&shard, "shard", "", "as `i/n`: be driver i of n, from 0; all need the same --seed")
		// Off, as a short run needs only its report. It gains no speed. deploy/fleet.sh turns it on. See journal/runs/fleet-table.md.
		cmd.Flags().StringVar(&recordDir, "record", "", "a `directory` for the report after each phase, and a log of every failure and retry")
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config.Tasks, config.Samples = int(flags.tasks), int(samples)
		if shard != "" {
			_, err := fmt.Sscanf(shard, "%d/%d", &config.Shard, &config.Shards)
			if err != nil || config.Shard < 0 || config.Shard >= config.Shards || !cmd.Flags().Changed("seed") {
				return errors.New("--shard takes i/n with i from 0 to n-1, and needs --seed")
			}
		}
		if err := config.Slice.check(); err != nil {
			return err
		}
		if recordDir != "" {
			recorder, err := config.recordIn(recordDir)
			if err != nil {
				return err
			}
			defer recorder.file.Close()
		}
		var retries atomic.Int64
		yard, err := client.FromEnv(client.UncheckedKeys(), client.WithRetryHook(func(err error) {
			config.setback(err)
			if n := retries.Add(1); n&(n-1) == 0 {
				slog.Warn("retrying", "retries", n, "err", err)
			}
		}))
		if err != nil {
			return err
		}
		defer yard.Close()
		ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
		defer stop()

		var reports []*report.Report
		for run := range uint64(max(1, runs)) {
			config.Seed = flags.seed + run
			if _, err := os.Stat(floorPath(name, config.Seed, cmp.Or(config.Tasks, batchProfiles[name].Tasks))); withFloor && err != nil {
				if _, err := measureFloor(ctx, name, config.Seed, config.Tasks, flags.disk); err != nil {
					return err
				}
			}
			conditions, err := watchConditions(flags.disk)
			if err != nil {
				return err
			}
			one, err := Run(ctx, yard, config)
			if err != nil {
				return err
			}
			one.Conditions = conditions()
			one.Count(report.Retries, report.Number(retries.Swap(0)))
			if reports = append(reports, one); !one.OK {
				break
			}
		}
		return conclude(cmd, reports, nil, flags.json)
	}
	return cmd
}

// conclude merges reports and prints the result. It fails unless the run stands.
func conclude(cmd *cobra.Command, reports []*report.Report, cut *report.Cut, asJSON bool) error {
	all := reports[0]
	for _, other := range reports[1:] {
		if err := all.Merge(other); err != nil {
			return err
		}
	}
	attachFloors(all)
	all.Conclude(cut)
	if err := show(cmd, asJSON, all, all.String()); err != nil || all.OK {
		return err
	}
	return errors.New(all.Outcome())
}

func show(cmd *cobra.Command, asJSON bool, value any, text string) error {
	if asJSON {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(value)
	}
	_, err := fmt.Fprint(cmd.OutOrStdout(), text)
	return err
}

func floorCommand() *cobra.Command {
	var flags common
	var profile string
	cmd := &cobra.Command{Use: "floor", Short: "Time a seed's calls on this machine with no sandbox, and save the result"}
	flags.registerProfile(cmd)
	cmd.Flags().StringVar(&profile, "profile", "weight", "smoke or weight")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
		defer stop()
		f, err := measureFloor(ctx, profile, flags.seed, int(flags.tasks), flags.disk)
		if err != nil {
			return err
		}
		return show(cmd, flags.json, f, fmt.Sprintf("Floor of %s, %d tasks, seed %d, on %s: p99 %.2f s, p50 %.2f s, of %d groups.\n"+
			"It is saved for runs with the same --seed and --tasks.\n%s\n", f.Profile, f.Tasks, f.Seed, f.Machine, f.P99/1000, f.P50/1000, len(f.Groups), f.Conditions))
	}
	return cmd
}

func mergeCommand() *cobra.Command {
	var asJSON bool
	var calm string
	var hosts []string
	cmd := &cobra.Command{
		Use:   "merge REPORT.json...",
		Short: "Pool the reports of several drivers or seeds, and add saved floors",
		Args:  cobra.MinimumNArgs(1), SilenceUsage: true,
	}
	// Off by default, as a run's is.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object")
	cmd.Flags().StringSliceVar(&hosts, "cut", nil, "the `hosts` that were cut off in the hold")
	cmd.Flags().StringVar(&calm, "calm", "", "the merged `report` of the same run with nothing cut off")
	cmd.MarkFlagsRequiredTogether("cut", "calm")
	cmd.RunE = func(cmd *cobra.Command, paths []string) (err error) {
		var cut *report.Cut
		if calm != "" {
			cut = &report.Cut{Hosts: hosts}
			if cut.Calm, err = readReport(calm); err != nil {
				return err
			}
		}
		reports := make([]*report.Report, len(paths))
		for i, path := range paths {
			if reports[i], err = readReport(path); err != nil {
				return err
			}
		}
		return conclude(cmd, reports, cut, asJSON)
	}
	return cmd
}

func readReport(path string) (*report.Report, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := report.New("")
	if err := json.Unmarshal(data, r); err != nil || len(r.Parts) == 0 {
		return nil, errors.Join(fmt.Errorf("%s is not what `bench --json` prints", path), err)
	}
	return r, nil
}
