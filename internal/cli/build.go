package cli

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/builder"
	"github.com/forkyard/forkyard/internal/image"
)

func buildCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "build DIR -t NAME", Short: "Build an image from a Dockerfile",
		Long: "Build an image from a Dockerfile, and print its name. Each step runs in a sandbox, and is kept for a week as a\n" +
			"snapshot, so that a step whose inputs have not changed is not run again. FROM uses the cluster's image of that\n" +
			"name, and pulls it if there is none. docs/images.md lists what differs from Docker.",
		Example: "  forkyard image build . -t task\n  forkyard image build . -t task:test --target test --build-arg VERSION=2",
		Args:    cobra.ExactArgs(1),
	}
	var req builder.Request
	var registries image.Registries
	flags := cmd.Flags()
	addRegistryFlag(cmd, &registries)
	names := flags.StringArrayP("tag", "t", nil, "the image's name (repeatable)")
	file := flags.StringP("file", "f", "", "the Dockerfile (DIR/Dockerfile by default)")
	flags.Var((*pairsFlag)(&req.Args), "build-arg", "the value of an ARG (repeatable)")
	flags.StringVar(&req.Target, "target", "", "the stage to build (the last by default)")
	// Off by default: BuildImageRequest.no_cache in api/yard.proto says why.
	flags.BoolVar(&req.NoCache, "no-cache", false, "run every step again")
	flags.Var(networkFlag{&req.Network}, "network", `what RUN may reach ("open" by default): `+networkUsage)

	return define(cmd, func(ctx context.Context, s *session, args []string) error {
		if len(*names) == 0 {
			return errors.New("name the image with -t NAME")
		}
		dockerfile := cmp.Or(*file, filepath.Join(args[0], "Dockerfile"))
		text, err := os.ReadFile(dockerfile)
		if err != nil {
			return err
		}
		req.Dockerfile = string(text)
		req.Log = s.err
		if req.Context, err = builder.ContextFromDir(args[0], dockerfile); err != nil {
			return err
		}
		b := builder.New(s.Client)
		b.Registries = registries
		layer, err := b.Build(ctx, req)
		if err != nil {
			return err
		}
		var built *api.Image
		var rows [][]string
		for _, name := range *names {
			if built, err = b.Publish(ctx, layer, name); err != nil {
				return err
			}
			rows = append(rows, row(name))
		}
		return s.print(object(built), rows...)
	})
}
