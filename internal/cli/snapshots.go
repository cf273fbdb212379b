package cli

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

func snapshotCommand() *cobra.Command {
	var o client.Options
	cmd := &cobra.Command{
		Use: "snapshot ID", Short: "Save a sandbox's memory, processes and files, and print the snapshot's id",
		Args: cobra.ExactArgs(1), ValidArgsFunction: complete(sandboxIDs),
	}
	labelFlag(cmd, &o.Labels, "a label, beside those of the sandbox")
	cmd.Flags().DurationVar(&o.TTL, "ttl", 0, "delete it after this long")
	return define(cmd, func(ctx context.Context, s *session, args []string) error {
		bar := s.progress("Saving", nil)
		snap, err := s.Sandbox(args[0]).Snapshot(ctx, o)
		if bar.stop(); err != nil {
			return err
		}
		if why := snap.Info.Untried; why != "" {
			s.remark("It was not restored on trial, as %s.", why)
		}
		return s.print(object(snap.Info), row(snap.ID))
	})
}

func forkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "fork ID", Short: "Start copies of a snapshot, or of a sandbox as it is now, and print their ids",
		Example: "  forkyard fork $(forkyard snapshot $box) -n 16 --network closed",
		Args:    cobra.ExactArgs(1), ValidArgsFunction: complete(snapshotIDs, sandboxIDs),
	}
	n := cmd.Flags().IntP("count", "n", 1, "how many: all of them start, or none")
	options := startFlags(cmd)
	return define(cmd, func(ctx context.Context, s *session, args []string) error {
		if err := s.expandGrafts(ctx, options().Grafts); err != nil {
			return err
		}
		bar := s.progress("Forking", nil)
		children, err := s.fork(ctx, args[0], *n, options())
		if bar.stop(); err != nil {
			return err
		}
		var values []any
		var rows [][]string
		for _, child := range children {
			values, rows = append(values, started(child)), append(rows, row(child.ID))
		}
		return s.print(values, rows...)
	})
}

func (s *session) fork(ctx context.Context, id string, n int, o client.Options) ([]*client.Sandbox, error) {
	snap, release, err := s.asSnapshot(ctx, id)
	if err != nil {
		return nil, err
	}
	defer release()
	return snap.Fork(ctx, n, o)
}

func rollbackCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "rollback ID SNAPSHOT", Short: "Replace a sandbox's state with a snapshot's",
		Args: cobra.ExactArgs(2),
		ValidArgsFunction: func(cmd *cobra.Command, args []string, prefix string) ([]string, cobra.ShellCompDirective) {
			if len(args) == 0 {
				return complete(sandboxIDs)(cmd, args, prefix)
			}
			return complete(snapshotIDs)(cmd, args, prefix)
		},
	}
	// Off by default: RollbackRequest.force in api/yard.proto says why.
	force := cmd.Flags().Bool("force", false, "give up its state even if the snapshot does not restore, so as to resume with that snapshot's files only")
	return define(cmd, func(ctx context.Context, s *session, args []string) error {
		box := s.Sandbox(args[0])
		rollback := box.Rollback
		if *force {
			rollback = box.ForceRollback
		}
		if err := rollback(ctx, s.Snapshot(args[1])); err != nil {
			return err
		}
		return s.print(started(box))
	})
}

var changeMarks = map[api.Change_Kind]string{api.Change_ADDED: "A", api.Change_REMOVED: "D", api.Change_MODIFIED: "M"}

// checkNotReplaced fails if an image is newer than what was made from it. Nothing keeps the one that had its name.
func (s *session) checkNotReplaced(ctx context.Context, name string, box *api.Sandbox, snap *api.Snapshot) error {
	if snap != nil {
		box, _ = s.Sandbox(snap.Sandbox).Get(ctx) // it may be gone
	}
	made, digest := cmp.Or(box.GetCreated(), snap.GetCreated()), box.GetSaved().GetDigest()
	now, err := client.Call(ctx, s.Client, s.Yard.GetImage, &api.GetRequest{Id: name})
	if err == nil && now.Digest != digest && now.Created.AsTime().After(made.AsTime()) {
		return api.Errorf(api.NotFound, "the image that it came from is gone, as %s has been made again since; name both sides", name)
	}
	return nil
}

// labelOrigin marks a snapshot that has what a sandbox started from. Its value is that sandbox's id.
const labelOrigin = "forkyard.origin-of"

// originOf returns the snapshot or the image that a subject came from. If that is gone, a sandbox has it until its first save.
// Comparing the sandbox saves it, so it is then kept as a snapshot for an hour.
func (s *session) originOf(ctx context.Context, of subject) (_ string, err error) {
	box, snap := of.sandbox, of.snapshot
	origin := cmp.Or(box.GetParent(), snap.GetParent(), box.GetSpec().GetImage(), snap.GetSpec().GetImage())
	gone := s.checkNotReplaced(ctx, origin, box, snap)
	if gone == nil && box != nil && !s.isImage(ctx, origin) {
		_, gone = s.Snapshot(origin).Get(ctx)
	}
	if box == nil || api.KindOf(gone) != api.NotFound && api.KindOf(gone) != api.Invalid {
		return origin, gone
	}
	defer func() {
		if err == nil {
			s.remark("What the sandbox came from, %s, is gone, so these are the changes since it started. They leave out what --files and --mount gave it.", origin)
		}
	}()
	labels := map[string]string{labelOrigin: box.Id}
	kept, err := s.ListSnapshots(ctx, labels)
	if err != nil {
		return "", err
	}
	if i := slices.IndexFunc(kept, func(k *api.Snapshot) bool { return k.Sandbox == box.Id }); i >= 0 {
		return kept[i].Id, nil
	}
	gone = api.Errorf(api.NotFound, "%s came from %s, which has been deleted or made again since; name both sides", box.Id, origin)
	if box.Saved.GetSnapshot() != origin {
		return "", gone
	}
	taken, err := client.Call(ctx, s.Client, s.Yard.TakeSnapshot, &api.TakeSnapshotRequest{
		Target: s.Sandbox(box.Id).Target(), Labels: labels, Ttl: durationpb.New(time.Hour), LastSaved: true,
	})
	if err == nil && taken.Digest != box.Saved.Digest { // it has just been saved
		return "", cmp.Or(s.Snapshot(taken.Id).Delete(ctx), gone)
	}
	return taken.GetId(), err
}

func diffCommand() *cobra.Command {
	return define(&cobra.Command{
		Use: "diff [A] B", Short: "List the files that differ between two snapshots or sandboxes",
		Long: "List the files that were added (A), modified (M) or deleted (D) between two snapshots, sandboxes or images.\n" +
			"Given one, compare it with the snapshot or the image that it came from.",
		Args: cobra.RangeArgs(1, 2), ValidArgsFunction: complete(snapshotIDs, sandboxIDs),
	}, func(ctx context.Context, s *session, ids []string) error {
		if len(ids) == 1 {
			found, err := s.lookUp(ctx, ids[0])
			if err != nil {
				return err
			}
			origin, err := s.originOf(ctx, found)
			if err != nil {
				return err
			}
			ids = []string{origin, ids[0]}
		}
		for i, id := range ids {
			if s.isImage(ctx, id) {
				continue
			}
			snap, release, err := s.asSnapshot(ctx, id)
			if err != nil {
				return err
			}
			defer release()
			ids[i] = snap.ID
		}
		changes, err := s.Snapshot(ids[0]).Diff(ctx, s.Snapshot(ids[1]))
		if err != nil {
			return err
		}
		var rows [][]string
		for _, change := range changes {
			rows = append(rows, row(changeMarks[change.Kind], size(change.Size), change.Path))
		}
		return s.print(objects(changes), rows...)
	})
}
