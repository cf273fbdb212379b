package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Show the hosts, their headroom, and what is stored", Args: cobra.NoArgs}
	// Both are off by default: StatusRequest in api/yard.proto says why.
	quick := cmd.Flags().Bool("quick", false, "use what hosts last reported, and do not measure the store")
	measure := cmd.Flags().Bool("measure", false, "list the store, however large; otherwise one of over 4 GiB is as last seen")
	cmd.MarkFlagsMutuallyExclusive("quick", "measure")
	return define(cmd, func(ctx context.Context, s *session, _ []string) error {
		status, err := client.Call(ctx, s.Client, s.Yard.Status, &api.StatusRequest{Quick: *quick, Measure: *measure, Partial: true})
		if err != nil {
			return err
		}
		summary := fmt.Sprintf("Cluster %s: %s, %s", status.Cluster,
			plural(int(status.Sandboxes), "sandbox", "sandboxes"), plural(int(status.Snapshots), "snapshot", "snapshots"))
		if !*quick {
			summary += ", " + size(status.StoredBytes) + " stored"
			if status.ReservedBytes > 0 {
				summary += ", " + size(status.ReservedBytes) + " reserved"
			}
		}
		if !status.Replicated && !*quick && status.Store == "ok" { // only a janitor can say
			summary += " (the store is a directory: one copy)"
		}
		if status.Etcd != "ok" {
			summary = "Cluster " + status.Cluster
		}
		rows := [][]string{row(summary), row("etcd: " + status.Etcd + "; store: " + status.Store + describeLevel(status)), nil}
		rows = append(rows, row("HOST", "STATE", "CORES", "RESIDENT", "PARKED", "MEMORY", "DISK FREE", "CPU", "QUEUE", "VERSION"))
		for _, host := range status.Hosts {
			load := host.Load
			memory := size(load.GetMemoryUsed()) + " of " + size(load.GetMemoryLimit())
			cpu := fmt.Sprintf("%.0f%%", 100*load.GetCoresUsed()/max(float64(host.Cores), 1))
			rows = append(rows, row(host.Name, host.State, host.Cores, load.GetResident(), load.GetParked(), memory, size(load.GetDiskFree()),
				cpu, load.GetQueued(), host.Version))
		}
		rows = append(rows, versionRows("GATEWAY", status.GatewayVersions)...)
		rows = append(rows, versionRows("JANITOR", status.JanitorVersions)...)
		if len(status.Problems) > 0 {
			rows = append(rows, nil)
		}
		for _, problem := range status.Problems {
			rows = append(rows, row("Problem: "+problem))
		}
		return s.print(object(status), rows...)
	})
}

// versionRows is a table of the roles of one kind, if there are any.
func versionRows(heading string, versions map[string]string) (rows [][]string) {
	if len(versions) > 0 {
		rows = append(rows, nil, row(heading, "VERSION"))
	}
	for _, name := range slices.Sorted(maps.Keys(versions)) {
		rows = append(rows, row(name, versions[name]))
	}
	return rows
}

func forgetCommand() *cobra.Command {
	return define(&cobra.Command{
		Use: "forget HOST", Short: "Take a dead host that will not come back out of the status and the metrics",
		Args: cobra.ExactArgs(1), ValidArgsFunction: complete(hostNames),
	}, func(ctx context.Context, s *session, args []string) error {
		res, err := client.Call(ctx, s.Client, s.Yard.ForgetHost, &api.GetRequest{Id: args[0]})
		if err != nil {
			return err
		}
		return s.print(object(res))
	})
}

func gcCommand() *cobra.Command {
	req := &api.CollectRequest{}
	cmd := &cobra.Command{Use: "gc", Short: "Expire, compact and collect garbage now", Args: cobra.NoArgs}
	cmd.Flags().BoolVar(&req.Hold, "hold", false, "instead, lock garbage collection and compaction, so that the store can be copied")
	cmd.Flags().BoolVar(&req.Release, "release", false, "instead, release the lock that --hold took")
	cmd.MarkFlagsMutuallyExclusive("hold", "release")
	return define(cmd, func(ctx context.Context, s *session, _ []string) error {
		if req.Hold || req.Release {
			res, err := client.Call(ctx, s.Client, s.Yard.Collect, req)
			if err != nil {
				return err
			} else if res.Held != req.Hold {
				return errors.New("the gateway is too old to hold collection")
			}
			return s.print(object(res))
		}
		bar := s.progress("Collecting", nil)
		res, err := s.Collect(ctx)
		if bar.stop(); err != nil {
			return err
		}
		text := "Deleted %s (%s) and rewrote %s; %s is stored"
		if res.Unfinished {
			text += ". The store then went away or was full, so compaction is unfinished"
		}
		return s.print(object(res), row(fmt.Sprintf(text,
			plural(int(res.DeletedPacks), "pack", "packs"), size(res.DeletedBytes), size(res.RewrittenBytes), size(res.StoredBytes))))
	})
}

func fsckCommand() *cobra.Command {
	req := &api.FsckRequest{}
	cmd := &cobra.Command{Use: "fsck", Short: "Check that everything acknowledged is in storage, and intact", Args: cobra.NoArgs}
	// Off by default: FsckRequest.quick in api/yard.proto says why.
	cmd.Flags().BoolVar(&req.Quick, "quick", false, "check trees and that packs exist, without reading data")
	cmd.Flags().BoolVar(&req.TakeOver, "take-over", false, "after a restore or a stop of all hosts and janitors, take the store over; give this only if no original of this cluster still needs that store")
	restored := cmd.Flags().Bool("restored", false, "first declare that etcd and the store were both restored from a backup; every sandbox is then lost until it is resumed")
	// Off by default: DeclareRestoreRequest.force in api/yard.proto says why.
	force := cmd.Flags().Bool("force", false, "with --restored: declare it although hosts are running sandboxes, which lose what they have not saved")
	return define(cmd, func(ctx context.Context, s *session, _ []string) error {
		if *force && !*restored {
			return errors.New("--force goes with --restored")
		}
		if *restored {
			if _, err := client.Call(ctx, s.Client, s.Yard.DeclareRestore, &api.DeclareRestoreRequest{Force: *force}); err != nil {
				return err
			}
		}
		bar := s.progress("Checking", nil)
		res, err := client.Call(ctx, s.Client, s.Yard.Fsck, req)
		if bar.stop(); err != nil {
			return err
		}
		var rows [][]string
		for _, what := range res.Missing {
			rows = append(rows, row("missing", what))
		}
		for _, what := range res.Damaged {
			rows = append(rows, row("damaged", what))
		}
		for _, what := range res.Affected {
			rows = append(rows, row("affected", what))
		}
		if res.WrongStore {
			err = errors.New("the janitor's store is not the one that the cluster last used: check every janitor's --store before you delete anything")
		} else if len(rows) > 0 {
			err = errors.New("acknowledged data is missing or damaged: restore these objects from the store's replicas or backups")
		}
		rows = append(rows, row(fmt.Sprintf("Checked %s: %s live of %s stored; %d missing, %d damaged, %d awaiting collection",
			plural(int(res.Roots), "root", "roots"), size(res.LiveBytes), size(res.StoredBytes), len(res.Missing), len(res.Damaged), len(res.Leaked))))
		if res.AwaitsTakeOver {
			rows = append(rows, row("etcd was restored, so nothing runs until `forkyard fsck --take-over`. Never run that in a restore test that uses the production store."))
		}
		return errors.Join(err, s.print(object(res), rows...))
	})
}

func drainCommand() *cobra.Command {
	return define(&cobra.Command{
		Use: "drain HOST", Short: "Pause a host's sandboxes, and place no more there",
		Long: "Pause a host's sandboxes, and place no more there until it restarts. Each resumes elsewhere at its next call.",
		Args: cobra.ExactArgs(1), ValidArgsFunction: complete(hostNames),
	}, func(ctx context.Context, s *session, args []string) error {
		return s.batch(ctx, (*client.Client).Drain, "Draining", "Paused", nil, &client.Options{Host: args[0]})
	})
}

func evictCommand() *cobra.Command {
	req := &api.EvictRequest{}
	cmd := &cobra.Command{
		Use: "evict [ID]", Short: "Empty the hosts' caches, or drop one sandbox's saved state from them",
		Args: cobra.MaximumNArgs(1), ValidArgsFunction: complete(sandboxIDs),
	}
	cmd.Flags().StringVar(&req.Host, "host", "", "only this host")
	return define(cmd, func(ctx context.Context, s *session, args []string) error {
		req.Sandbox = append(args, "")[0]
		res, err := client.Call(ctx, s.Client, s.Yard.Evict, req)
		if err != nil {
			return err
		}
		return s.print(object(res))
	})
}
