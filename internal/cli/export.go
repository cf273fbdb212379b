package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/image"
)

// exportPath is where the sandbox that an export reads through has the files.
const exportPath = "/forkyard-export"

func exportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "export ID FILE", Short: "Write the files of a sandbox or a snapshot as an image",
		Long: "Write the files of a sandbox or a snapshot, with its ENV, USER and WORKDIR, as an image that `docker load` and\n" +
			"`forkyard image import` take. They are all of one instant, and a paused sandbox stays paused. FILE may be \"-\".",
		Args: cobra.ExactArgs(2), ValidArgsFunction: complete(sandboxIDs, snapshotIDs),
	}
	tag := cmd.Flags().StringP("tag", "t", "", "the name that `docker load` gives it (default forkyard-export:ID)")
	return define(cmd, func(ctx context.Context, s *session, args []string) error {
		export, err := image.NewExport(cmp.Or(*tag, "forkyard-export:"+args[0]))
		if err != nil {
			return err
		}
		defer export.Close()
		spec, err := s.readWhole(ctx, args[0], export.Fill)
		if err != nil {
			return err
		} else if args[1] == "-" {
			return export.Write(s.out, spec)
		}
		file, err := os.OpenFile(args[1], os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600) // its variables may be secrets
		if err != nil {
			return err
		}
		return errors.Join(export.Write(file, spec), file.Close())
	})
}

// readWhole passes a tar of a sandbox's or a snapshot's files to take. It reads them through a graft, as a fork would run its processes.
func (s *session) readWhole(ctx context.Context, id string, take func(io.Reader) error) (*api.Spec, error) {
	snap, release, err := s.asSnapshot(ctx, id)
	if err != nil {
		return nil, err
	}
	defer release()
	about, err := snap.Get(ctx)
	if err != nil {
		return nil, err
	} else if len(about.Spec.GetContainers()) > 0 {
		return nil, api.Errorf(api.Invalid, "%s has several containers, which no image can hold; use `forkyard cp`", id)
	}
	options := client.Options{
		TTL: time.Hour, Spec: &api.Spec{User: "0", Workdir: "/", Limits: &api.Limits{DiskMb: about.Spec.GetLimits().GetDiskMb()}},
		Grafts: []*api.Graft{{Path: exportPath, Source: &api.Graft_Snapshot{Snapshot: snap.ID}, SourcePath: "/"}},
	}
	reader, err := s.Create(ctx, image.BaseName, options)
	if api.KindOf(err) == api.NotFound && about.Spec.GetImage() != "" {
		reader, err = s.Create(ctx, about.Spec.Image, options)
	}
	if err != nil {
		return nil, err
	}
	defer func() { _ = reader.Destroy(context.WithoutCancel(ctx)) }() // or else it expires
	bar := s.progress("Exporting", size)
	defer bar.stop()
	r, w := io.Pipe()
	defer r.Close()
	go func() { w.CloseWithError(reader.ReadArchive(ctx, exportPath, io.MultiWriter(w, bar))) }()
	return about.Spec, take(r)
}
