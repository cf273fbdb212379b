package cli

import (
	"cmp"
	"context"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

func pullCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "pull [REFERENCE...]", Short: "Have the cluster pull the images that it lacks",
		Long: "Have the cluster pull images from their registries, and print the names of those that it then has.\n" +
			"One failure stops no other. Run it again to carry on where it was.",
		Example: "  forkyard image pull python:3.12\n  forkyard image pull --file tasks.txt --username robot < token",
	}
	var file string
	var login client.Login
	cmd.Flags().StringVarP(&file, "file", "f", "", "a file of more references, one on each line; # begins a comment")
	cmd.Flags().StringVarP(&login.Username, "username", "u", "", "log in as this user, with the password on stdin (default: the cluster's login)")
	return define(cmd, func(ctx context.Context, s *session, references []string) error {
		if file != "" {
			text, err := os.ReadFile(file)
			if err == nil {
				text, _, err = transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), text)
			}
			if err != nil {
				return err
			}
			for line := range strings.Lines(string(text)) {
				line, _, _ = strings.Cut(line, "#")
				references = append(references, strings.Fields(line)...)
			}
		} else if len(references) == 0 {
			return api.Errorf(api.Invalid, "name the images to pull, or give --file")
		}
		if login.Username != "" {
			password, err := io.ReadAll(s.in)
			if err != nil {
				return err
			}
			login.Password = strings.TrimRight(string(password), "\r\n")
		}
		slices.Sort(references)
		return pullImages(ctx, s, slices.Compact(references), login)
	})
}

func pullImages(ctx context.Context, s *session, references []string, login client.Login) error {
	var images []*api.Image
	var rows [][]string
	var failures []error
	bar := s.progress("Pulling", count)
	bar.set(0, len(references))
	err := s.Prefetch(ctx, references, login, func(_ string, image *api.Image, err error) {
		if err != nil {
			failures = append(failures, err)
			return
		}
		images, rows = append(images, image), append(rows, row(image.Name))
		bar.set(len(images), len(references))
	})
	bar.stop()
	err = cmp.Or(err, s.print(objects(images), rows...))
	if len(failures) == 0 {
		return err
	}
	for _, failure := range failures {
		s.remark("%s", api.FailureOf(failure).Message)
	}
	return api.Errorf(api.KindOf(failures[0]), "%d of %d images were not pulled", len(references)-len(images), len(references))
}
