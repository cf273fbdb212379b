package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/image"
)

// parallel bounds the calls that one command has in flight.
const parallel = 16

func createCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "create [IMAGE]", Short: "Start a sandbox from an image or a compose file, and print its id",
		Example: "  box=$(forkyard create --label run=r1 --network open)\n  task=$(forkyard create --compose docker-compose.yaml)",
		Args:    cobra.MaximumNArgs(1), ValidArgsFunction: complete(imageNames),
	}
	options := startFlags(cmd)
	// Off, as most images' CMD is a shell, or the task itself. Turn it on for an image whose services must run before the first command.
	// Nothing was measured. journal/image-builds.md has how a wrong guess here changes a reward.
	start := cmd.Flags().Bool("start", false, "run the image's ENTRYPOINT and CMD in the background, as docker run -d does")
	compose := cmd.Flags().StringArray("compose", nil, "run this `FILE`'s services as its containers, and wait for their health checks (repeatable)")
	cmd.MarkFlagsMutuallyExclusive("compose", "start")
	return define(cmd, func(ctx context.Context, s *session, args []string) error {
		if len(*compose) > 0 {
			if len(args) > 0 {
				return errors.New("give either an image or --compose")
			}
			box, err := s.CreateCompose(ctx, *compose, options())
			if err != nil {
				return err
			}
			return s.print(started(box), row(box.ID))
		}
		if err := s.expandGrafts(ctx, options().Grafts); err != nil {
			return err
		}
		box, err := s.Create(ctx, append(args, image.BaseName)[0], options())
		if api.KindOf(err) == api.NotFound {
			return fmt.Errorf("%w; `forkyard image import` adds images", err)
		} else if err != nil {
			return err
		}
		if *start {
			if err := runStartup(ctx, box); err != nil {
				return errors.Join(err, box.Destroy(ctx))
			}
		}
		return s.print(started(box), row(box.ID))
	})
}

func runStartup(ctx context.Context, box *client.Sandbox) error {
	info, err := box.Get(ctx)
	if err != nil {
		return err
	}
	argv := slices.Concat(info.Spec.GetStartup().GetEntrypoint(), info.Spec.GetStartup().GetCmd())
	if len(argv) == 0 {
		return errors.New("the image has no ENTRYPOINT or CMD to start")
	}
	// Docker has no limit on a container's log.
	_, err = box.Exec(ctx, &api.ExecRequest{Argv: argv, Background: true, MaxOutput: 1 << 62}, client.Output{})
	return err
}

func started(box *client.Sandbox) any {
	return object(&api.Outcome{Id: box.ID, Generation: box.Generation(), Host: box.Host()})
}

func lsCommand() *cobra.Command {
	var labels map[string]string
	cmd := &cobra.Command{Use: "ls", Aliases: []string{"list"}, Short: "List sandboxes, or snapshots", Args: cobra.NoArgs}
	labelFlag(cmd, &labels, "only those with this label")
	// Both are off, as people mostly want a table of sandboxes. Turn on the first to list snapshots, and the second to pipe ids to another
	// command. They only choose the output: nothing was measured, and they have no journal entry.
	snapshots := cmd.Flags().BoolP("snapshots", "s", false, "list snapshots")
	quiet := cmd.Flags().BoolP("quiet", "q", false, "print only ids")
	return define(cmd, func(ctx context.Context, s *session, _ []string) error {
		var rows [][]string
		var value any
		if *snapshots {
			all, err := s.ListSnapshots(ctx, labels)
			if err != nil {
				return err
			}
			value, rows = objects(all), append(rows, row("ID", "SANDBOX", "PARENT", "NEW", "LOGICAL", "CREATED", "LABELS"))
			for _, x := range all {
				rows = append(rows, row(x.Id, x.Sandbox, x.Parent, size(x.NewBytes), size(x.LogicalBytes), ago(x.Created), pairs(x.Labels)))
			}
		} else {
			all, err := s.ListSandboxes(ctx, labels)
			if err != nil {
				return err
			}
			value, rows = objects(all), append(rows, row("ID", "STATE", "HOST", "IMAGE", "PARENT", "CREATED", "LABELS"))
			for _, x := range all {
				rows = append(rows, row(x.Id, state(x), x.Host, x.Spec.GetImage(), x.Parent, ago(x.Created), pairs(x.Labels)))
			}
		}
		if *quiet {
			rows = rows[1:]
			for i := range rows {
				rows[i] = rows[i][:1]
			}
		}
		return s.print(value, rows...)
	})
}

func inspectCommand() *cobra.Command {
	return define(&cobra.Command{
		Use: "inspect ID", Short: "Print all about a sandbox or a snapshot, as JSON",
		Args: cobra.ExactArgs(1), ValidArgsFunction: complete(sandboxIDs, snapshotIDs),
	}, func(ctx context.Context, s *session, args []string) error {
		found, err := s.lookUp(ctx, args[0])
		if s.json = true; err != nil {
			return err
		}
		if found.snapshot != nil {
			return s.print(object(found.snapshot))
		}
		return s.print(object(found.sandbox))
	})
}

func updateCommand() *cobra.Command {
	req := &api.UpdateRequest{}
	cmd := &cobra.Command{
		Use: "update ID", Short: "Change a sandbox's time to live, its network or its labels",
		Args: cobra.ExactArgs(1), ValidArgsFunction: complete(sandboxIDs),
	}
	ttl := cmd.Flags().Duration("ttl", 0, "destroy it this long from now; 0 is never")
	cmd.Flags().Var(networkFlag{&req.Network}, "network", networkUsage)
	labelFlag(cmd, &req.Labels, "set a label")
	cmd.Flags().StringArrayVar(&req.RemoveLabels, "remove-label", nil, "remove the label with this `KEY` (repeatable)")
	cmd.MarkFlagsOneRequired("ttl", "network", "label", "remove-label")
	return define(cmd, func(ctx context.Context, s *session, args []string) error {
		if req.Target = s.Sandbox(args[0]).Target(); cmd.Flags().Changed("ttl") {
			req.Ttl = durationpb.New(*ttl)
		}
		box, err := client.Call(ctx, s.Client, s.Yard.Update, req)
		if err != nil {
			return err
		}
		return s.print(object(box))
	})
}

type batchCall func(*client.Client, context.Context, client.Batch) ([]*api.Outcome, error)

// batchCommand returns a command on sandboxes named by id or by label, and the labels that it was given.
func batchCommand(name, short string) (*cobra.Command, *client.Options) {
	o := &client.Options{}
	cmd := &cobra.Command{Use: name + " ID... | --label KEY=VALUE", Short: short, ValidArgsFunction: complete(sandboxIDs)}
	labelFlag(cmd, &o.Labels, "every sandbox with this label")
	cmd.Args = func(_ *cobra.Command, ids []string) error {
		if (len(ids) == 0) == (len(o.Labels) == 0) {
			return errors.New("name the sandboxes either by id or with --label")
		}
		return nil
	}
	return cmd, o
}

// batch makes the call, shows its progress, and prints what became of each sandbox.
func (s *session) batch(ctx context.Context, call batchCall, doing, did string, ids []string, o *client.Options) error {
	began, bar := time.Now(), s.progress(doing, count)
	b := client.Batch{Labels: o.Labels, Host: o.Host, Queue: o.Queue, Progress: func(_ *api.Outcome, done, total int) { bar.set(done, total) }}
	for _, id := range ids {
		b.Sandboxes = append(b.Sandboxes, s.Sandbox(id))
	}
	outcomes, err := call(s.Client, ctx, b)
	bar.stop()
	for _, outcome := range outcomes {
		for _, warning := range outcome.Warnings {
			s.warn(outcome.Id, warning)
		}
	}
	if err != nil && !s.json {
		return err
	}
	summary := fmt.Sprintf("%s %s in %s", did, plural(len(outcomes), "sandbox", "sandboxes"), time.Since(began).Round(time.Millisecond))
	return errors.Join(err, s.print(objects(outcomes), row(summary)))
}

func plural(n int, one, many string) string {
	if n == 1 {
		return "1 " + one
	}
	return count(uint64(n)) + " " + many
}

func pauseCommand() *cobra.Command {
	cmd, o := batchCommand("pause", "Save sandboxes to storage, and take them off their hosts")
	// Off by default: BatchRequest.hold in api/yard.proto says why.
	hold := cmd.Flags().Bool("hold", false, "let only resume end the pause; other calls wait for it")
	deadline := cmd.Flags().Duration("deadline", 0, "save as many as this time allows, and name the others")
	pause := func(c *client.Client, ctx context.Context, b client.Batch) ([]*api.Outcome, error) {
		b.Hold, b.Deadline = *hold, *deadline
		return c.Pause(ctx, b)
	}
	return define(cmd, func(ctx context.Context, s *session, ids []string) error {
		return s.batch(ctx, pause, "Pausing", "Paused", ids, o)
	})
}

func holdCommand() *cobra.Command {
	cmd, o := batchCommand("hold", "Have the hosts do `pause --hold`, and return before anything is saved")
	return define(cmd, func(ctx context.Context, s *session, ids []string) error {
		return s.batch(ctx, (*client.Client).Hold, "Holding", "Began to pause", ids, o)
	})
}

func resumeCommand() *cobra.Command {
	cmd, o := batchCommand("resume", "Start paused sandboxes, and take lost ones back to their last acknowledged state")
	placementFlags(cmd, o)
	// Off by default: BatchRequest.or_elsewhere in api/yard.proto says why.
	orElsewhere := cmd.Flags().Bool("or-elsewhere", false, "take another host if --host refuses or is gone")
	avoid := cmd.Flags().StringSlice("avoid", nil, "hosts that will not do")
	// Off by default: BatchRequest.or_files_only in api/yard.proto says why.
	orFilesOnly := cmd.Flags().Bool("or-files-only", false, "go on without the processes if they cannot be restored")
	// Off by default: BatchRequest.salvaged in api/yard.proto says why.
	salvaged := cmd.Flags().Bool("salvaged", false, "give lost ones their files as they were at their host's crash, and no processes")
	var services map[string]*api.Service
	serviceFlags(cmd, &services, "where a service of theirs now is")
	resume := func(c *client.Client, ctx context.Context, b client.Batch) ([]*api.Outcome, error) {
		b.Services = services
		b.OrElsewhere, b.Avoid, b.OrFilesOnly, b.Salvaged = *orElsewhere, *avoid, *orFilesOnly, *salvaged
		return c.Resume(ctx, b)
	}
	return define(cmd, func(ctx context.Context, s *session, ids []string) error {
		return s.batch(ctx, resume, "Resuming", "Resumed", ids, o)
	})
}

func parkCommand() *cobra.Command {
	cmd, o := batchCommand("park", "Move sandboxes' memory to their hosts' disks now; this is not a save")
	return define(cmd, func(ctx context.Context, s *session, ids []string) error {
		return s.batch(ctx, (*client.Client).Park, "Parking", "Parked", ids, o)
	})
}

func rmCommand() *cobra.Command {
	cmd, o := batchCommand("rm", "Destroy sandboxes or delete snapshots; descendants are never harmed")
	cmd.ValidArgsFunction = complete(sandboxIDs, snapshotIDs)
	// Both are off, as a deleted snapshot is gone for good, and a mistyped id should be an error. Turn them on to clear up after a whole
	// job in one call that can be repeated. Nothing was measured, and they have no journal entry.
	withSnapshots := cmd.Flags().BoolP("snapshots", "s", false, "with --label, delete the snapshots that have it too")
	force := cmd.Flags().BoolP("force", "f", false, "ignore ids that name nothing")
	return define(cmd, func(ctx context.Context, s *session, ids []string) error {
		var mu sync.Mutex
		var sandboxes, snapshots []string
		err := each(ctx, ids, func(ctx context.Context, id string) error {
			found, err := s.lookUp(ctx, id)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case found.snapshot != nil:
				snapshots = append(snapshots, id)
			case api.KindOf(err) != api.NotFound:
				// Even one that cannot be described can be destroyed.
				sandboxes = append(sandboxes, id)
				if api.KindOf(err) == api.SandboxLost {
					return nil
				}
			case *force:
				return nil
			}
			return err
		})
		if err != nil {
			return err
		}
		if *withSnapshots && len(o.Labels) > 0 {
			all, err := s.ListSnapshots(ctx, o.Labels)
			if err != nil {
				return err
			}
			for _, snap := range all {
				snapshots = append(snapshots, snap.Id)
			}
		}
		if len(snapshots) > 0 {
			if err := each(ctx, snapshots, func(ctx context.Context, id string) error { return s.Snapshot(id).Delete(ctx) }); err != nil {
				return err
			}
			s.remark("Deleted %s", plural(len(snapshots), "snapshot", "snapshots"))
			if len(sandboxes) == 0 && len(o.Labels) == 0 {
				return s.print([]any{})
			}
		}
		return s.batch(ctx, (*client.Client).Destroy, "Destroying", "Destroyed", sandboxes, o)
	})
}

// each calls do for every item, several at a time, until one fails.
func each[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallel)
	for _, item := range items {
		group.Go(func() error { return do(ctx, item) })
	}
	return group.Wait()
}
