package cli

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"regexp"

	"github.com/spf13/cobra"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/builder"
	"github.com/forkyard/forkyard/internal/image"
)

func imageCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "image", Short: "Build, pull, import, list and remove images", Args: cobra.NoArgs}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() } // without it, a mistyped command would succeed
	importing := &cobra.Command{
		Use: "import SOURCE [NAME]", Short: "Import an image from a registry, a tar or a directory",
		Long: "Import an image, with its ENV, USER and WORKDIR, and print its name. The source is a registry's reference\n" +
			"(read with the credentials of `docker login`), an OCI or docker tar, a tar or directory of a root file system,\n" +
			"\"-\" for such a tar on stdin, or \"base\" to build the base image from Debian's packages.",
		Example: "  forkyard image import python:3.12\n  forkyard image import ./task.tar task",
		Args:    cobra.RangeArgs(1, 2),
	}
	var registries image.Registries
	addRegistryFlag(importing, &registries)
	cmd.AddCommand(buildCommand(), pullCommand(), define(importing, func(ctx context.Context, s *session, args []string) error {
		return importImage(ctx, s, registries, args)
	}), define(&cobra.Command{
		Use: "publish SNAPSHOT NAME", Short: "Make an image of a snapshot or a sandbox, processes and all",
		Args: cobra.ExactArgs(2), ValidArgsFunction: complete(snapshotIDs, sandboxIDs),
	}, func(ctx context.Context, s *session, args []string) error {
		snap, release, err := s.asSnapshot(ctx, args[0])
		if err != nil {
			return err
		}
		defer release()
		named, err := client.Call(ctx, s.Client, s.Yard.NameImage, &api.NameImageRequest{Snapshot: snap.ID, Name: args[1]})
		if err != nil {
			return err
		}
		return s.print(object(named), row(named.Name))
	}), define(&cobra.Command{
		Use: "ls", Aliases: []string{"list"}, Short: "List images", Args: cobra.NoArgs,
	}, func(ctx context.Context, s *session, _ []string) error {
		res, err := client.Call(ctx, s.Client, s.Yard.ListImages, &api.ListImagesRequest{})
		if err != nil {
			return err
		}
		rows := [][]string{row("NAME", "DIGEST", "SIZE", "CREATED")}
		for _, x := range res.Images {
			rows = append(rows, row(x.Name, x.Digest[:min(12, len(x.Digest))], size(x.LogicalBytes), ago(x.Created)))
		}
		return s.print(objects(res.Images), rows...)
	}), define(&cobra.Command{
		Use: "rm NAME...", Short: "Remove images; what came from them is unharmed",
		Args: cobra.MinimumNArgs(1), ValidArgsFunction: complete(imageNames),
	}, func(ctx context.Context, s *session, names []string) error {
		return each(ctx, names, func(ctx context.Context, name string) error {
			_, err := client.Call(ctx, s.Client, s.Yard.DeleteImage, &api.GetRequest{Id: name})
			return err
		})
	}))
	return cmd
}

func addRegistryFlag(cmd *cobra.Command, registries *image.Registries) {
	// Off, as anybody on the way could read the login. Turn it on for a registry without TLS. See journal/registries.md.
	cmd.Flags().StringSliceVar(&registries.Allowed, "allow-registry", nil, "http://HOST[:PORT] of a registry that may be sent its login without TLS")
}

var archiveSuffix = regexp.MustCompile(`(?i)(\.(oci|tar|tgz|gz|zst|tzst|xz|bz2))+$`)

func importImage(ctx context.Context, s *session, registries image.Registries, args []string) error {
	source, name := args[0], args[len(args)-1]
	if _, err := os.Stat(source); err == nil && len(args) == 1 {
		absolute, _ := filepath.Abs(source)
		name = archiveSuffix.ReplaceAllString(filepath.Base(absolute), "")
	}
	info, err := os.Stat(source)
	isStream := source == "-" || err == nil && !info.IsDir() && !info.Mode().IsRegular()
	bar, tries := s.progress("Importing", size), 0
	imported, err := s.ImportFrom(ctx, func() (*api.ImportImageRequest, io.ReadCloser, error) {
		if tries++; isStream && tries > 1 {
			return nil, nil, api.Errorf(api.Unavailable, "the import was cut short, and a pipe cannot be read twice; import it again")
		}
		tar, spec, err := openImage(ctx, s, registries, source)
		bar.set(0, 0)
		return &api.ImportImageRequest{Name: name, Spec: spec, Stacked: image.IsStacked(tar)}, struct {
			io.Reader
			io.Closer
		}{io.TeeReader(tar, bar), tar}, err
	})
	if bar.stop(); err != nil {
		return err
	}
	return s.print(object(imported), row(imported.Name))
}

func openImage(ctx context.Context, s *session, registries image.Registries, source string) (tar io.ReadCloser, spec *api.Spec, err error) {
	switch source {
	case "-":
		return image.OpenStream(s.in, builder.StoredChains(ctx, s.Client))
	case image.BaseName:
		if source, spec, err = image.Base(ctx); err == nil {
			tar, err = os.Open(source)
		}
		return tar, spec, err
	}
	return registries.Open(ctx, source, builder.StoredChains(ctx, s.Client))
}
