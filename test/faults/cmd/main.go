// Command faults runs the fault check's workload against the cluster that
// FORKYARD_URL names, while faults come from elsewhere, and judges its record.
//
//	go build -o bin/faults ./test/faults/cmd
//	bin/faults record --duration 30m --groups 24 --witness 192.0.2.9 --out run.jsonl
//	bin/faults check run.jsonl
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/bench"
	"github.com/forkyard/forkyard/internal/bench/report"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/test/faults/check"
	"github.com/forkyard/forkyard/test/faults/load"
	"github.com/forkyard/forkyard/test/faults/record"
)

func main() {
	root := &cobra.Command{Use: "faults", SilenceUsage: true}
	checking := &cobra.Command{
		Use: "check FILE...", Short: "Hold a record, and any list of its faults, against the promises", Args: cobra.MinimumNArgs(1),
	}
	lease := checking.Flags().Duration("lease", ledger.DefaultLease, "the hosts' --host-lease, which sets the limit on a failover")
	checking.RunE = func(_ *cobra.Command, args []string) error { return judge(args, *lease) }
	root.AddCommand(recordCommand(), checking)
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func judge(paths []string, lease time.Duration) error {
	var ops []record.Op
	for _, path := range paths {
		more, err := record.Read(path)
		if err != nil {
			return err
		}
		ops = append(ops, more...)
	}
	report := check.WithLease(ops, lease)
	fmt.Println(report)
	if len(report.Violations) > 0 {
		return errors.New("promises were broken")
	}
	return nil
}

func recordCommand() *cobra.Command {
	job := load.Job{Overask: true, Sentinels: true}
	cmd := &cobra.Command{
		Use: "record", Short: "Run the workload on a cluster that has the image base and no other user", Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	duration := flags.Duration("duration", 5*time.Minute, "how long to work before verifying and deleting everything; SIGTERM cuts it short")
	patience := flags.Duration("patience", 3*time.Minute, "how long a call may stay undecided: more than the longest outage")
	out := flags.String("out", "faults.jsonl", "the record")
	witness := flags.String("witness", "", "an IPv4 address of this machine for heartbeats; it must run no role, etcd or store")
	profiles := flags.StringSlice("bench", nil, "profiles of the benchmark, each to be run again and again beside the workload")
	tasks := flags.Int("tasks", 3, "the tasks in each run of the benchmark")
	flags.Uint64Var(&job.Seed, "seed", rand.Uint64N(1e6), "decides the workload's choices")
	flags.IntVar(&job.Groups, "groups", 4, "groups of rollouts at a time")
	flags.IntVar(&job.Width, "width", 4, "siblings in a group")
	flags.IntVar(&job.BurstMiB, "burst-mib", 6144, "the most memory that a burst asks of one host")
	flags.IntVar(&job.BulkMiB, "bulk-mib", 128, "a further heap for half of the tasks, to fill hosts with")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		yard, err := client.FromEnv()
		if err != nil {
			return err
		}
		defer yard.Close()
		log, err := record.Create(*out)
		if err != nil {
			return err
		}
		driver := load.NewDriver(yard, log)
		driver.Patience, driver.TTL = *patience, *duration+30*time.Minute
		if *witness != "" {
			conn, err := driver.Witness.Listen(*witness)
			if err != nil {
				return err
			}
			defer func() { _ = conn.Close() }()
		}
		stored := driver.Begin()
		slog.Info("working", "seed", job.Seed, "duration", *duration)
		ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
		ctx, cancel := context.WithTimeout(ctx, *duration)
		defer cancel()
		context.AfterFunc(ctx, stop)
		var benches sync.WaitGroup
		for i, profile := range *profiles {
			config := bench.Config{Profile: profile, Seed: job.Seed + uint64(i)*1000, Tasks: *tasks, Samples: 10}
			benches.Go(func() { repeat(ctx, driver, config) })
		}
		verify := driver.Run(ctx, job)
		benches.Wait()
		slog.Info("verifying and deleting")
		verify()
		driver.Finish(stored)
		if *witness != "" && driver.Witness.Received.Load() == 0 {
			err = errors.New("no heartbeat arrived, so the record has no witness: can hosts reach " + *witness + "?")
		}
		return errors.Join(err, log.Close())
	}
	return cmd
}

// repeat runs the benchmark on consecutive seeds, and begins no run once ctx has ended.
func repeat(ctx context.Context, driver *load.Driver, config bench.Config) {
	dial := func(options ...client.Option) *client.Client {
		yard, _ := client.FromEnv(options...) // the driver's own was made from the same environment
		return yard
	}
	for ; ctx.Err() == nil; config.Seed++ {
		r, err := driver.Bench(context.WithoutCancel(ctx), dial, config)
		if err != nil {
			driver.Log.Add(record.Op{Kind: record.Verdict, Error: api.KindOf(err).String(), Message: err.Error()})
			time.Sleep(time.Second)
			continue
		}
		slog.Info("ran", "profile", config.Profile, "seed", config.Seed, "correct", r.Counted(report.Correct), "failed", r.Counted(report.Failed))
	}
}
