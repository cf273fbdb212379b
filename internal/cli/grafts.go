package cli

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/forkyard/forkyard/api"
)

func graftFlags(cmd *cobra.Command, grafts *[]*api.Graft) {
	add := func(name, usualPath, usage string) {
		cmd.Flags().Func(name, "`PATH=SNAPSHOT[:FROM]` "+usage+" (repeatable)", func(text string) error {
			at := strings.LastIndex(text, "=")
			if at < 0 {
				return errors.New("write it as PATH=SNAPSHOT or PATH=SNAPSHOT:FROM")
			}
			snapshot, from, _ := strings.Cut(text[at+1:], ":")
			*grafts = append(*grafts, &api.Graft{Path: text[:at], Source: &api.Graft_Snapshot{Snapshot: snapshot}, SourcePath: cmp.Or(from, usualPath)})
			return nil
		})
	}
	add("files", "", "takes what is at that path from another snapshot, with no copy")
	add("mount", "/", "puts another snapshot's whole tree at that path, with no copy")
}

// expandGrafts completes the ids in those flags.
func (s *session) expandGrafts(ctx context.Context, grafts []*api.Graft) error {
	for _, graft := range grafts {
		id, err := s.expandID(ctx, graft.GetSnapshot())
		if err != nil {
			return err
		}
		graft.Source = &api.Graft_Snapshot{Snapshot: id}
	}
	return nil
}
