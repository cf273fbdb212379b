package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/forkyard/forkyard/api"
)

// node is an image, a snapshot or a sandbox, above what came from it.
type node struct {
	ID       string  `json:"id"`
	Kind     string  `json:"kind"`
	Children []*node `json:"children,omitempty"`

	about   string
	created time.Time
}

func treeCommand() *cobra.Command {
	var labels map[string]string
	cmd := &cobra.Command{
		Use: "tree [SNAPSHOT]", Short: "Show what was snapshotted and forked from what",
		Args: cobra.MaximumNArgs(1), ValidArgsFunction: complete(snapshotIDs),
	}
	labelFlag(cmd, &labels, "only those with this label")
	// Off, as a large group would fill the screen. Turn it on to find one sandbox in such a group. Nothing was measured. It has no journal
	// entry.
	all := cmd.Flags().BoolP("all", "a", false, "show every sandbox of a large group")
	return define(cmd, func(ctx context.Context, s *session, args []string) error {
		snapshots, err := s.ListSnapshots(ctx, labels)
		if err != nil {
			return err
		}
		sandboxes, err := s.ListSandboxes(ctx, labels)
		if err != nil {
			return err
		}
		roots, byID := buildTree(snapshots, sandboxes)
		if len(args) == 1 {
			if roots = []*node{byID[args[0]]}; roots[0] == nil {
				return api.Errorf(api.NotFound, "there is no snapshot %q", args[0])
			}
		}
		var rows [][]string
		for _, root := range roots {
			rows = root.draw(rows, "", "", *all)
		}
		return s.print(roots, rows...)
	})
}

func buildTree(snapshots []*api.Snapshot, sandboxes []*api.Sandbox) (roots []*node, byID map[string]*node) {
	roots, byID = []*node{}, map[string]*node{}
	images := map[string]*node{}
	// An absent parent lies under earlier, which is the last snapshot that was taken of the same sandbox, if there is one.
	var attach func(n *node, parent, earlier, image string)
	attach = func(n *node, parent, earlier, image string) {
		above := byID[parent]
		if parent == "" {
			if images[image] == nil {
				images[image] = &node{ID: image, Kind: "image", about: "image"}
				roots = append(roots, images[image])
			}
			above = images[image]
		} else if above == nil {
			above = &node{ID: parent, Kind: "absent", about: "a snapshot that was temporary, is deleted or lacks the label", created: n.created}
			byID[parent] = above
			attach(above, earlier, "", image)
		}
		above.Children = append(above.Children, n)
	}
	for _, x := range snapshots {
		about := fmt.Sprintf("snapshot of %s, +%s, %s  %s", x.Sandbox, size(x.NewBytes), ago(x.Created), pairs(x.Labels))
		byID[x.Id] = &node{ID: x.Id, Kind: "snapshot", about: about, created: x.Created.AsTime()}
	}
	latest := map[string]string{}
	slices.SortStableFunc(snapshots, func(a, b *api.Snapshot) int { return a.Created.AsTime().Compare(b.Created.AsTime()) })
	for _, x := range snapshots {
		attach(byID[x.Id], x.Parent, latest[x.Sandbox], x.Spec.GetImage())
		if x.Sandbox != "" {
			latest[x.Sandbox] = x.Id
		}
	}
	for _, x := range sandboxes {
		about := strings.TrimSuffix(state(x)+" on "+x.Host, " on ") + "  " + pairs(x.Labels)
		attach(&node{ID: x.Id, Kind: "sandbox", about: about, created: x.Created.AsTime()}, x.Parent, "", x.Spec.GetImage())
	}
	return roots, byID
}

// draw appends the rows of n, whose own line starts with first and whose descendants' lines start with rest.
func (n *node) draw(rows [][]string, first, rest string, all bool) [][]string {
	const shown = 16
	rows = append(rows, row(first+strings.TrimSpace(n.ID+"  "+n.about)))
	slices.SortStableFunc(n.Children, func(a, b *node) int { return a.created.Compare(b.created) })
	var children []*node
	sandboxes := 0
	for _, child := range n.Children {
		if child.Kind == "sandbox" {
			if sandboxes++; sandboxes > shown && !all {
				continue
			}
		}
		children = append(children, child)
	}
	if hidden := len(n.Children) - len(children); hidden > 0 {
		children = append(children, &node{ID: "…", about: plural(hidden, "more sandbox", "more sandboxes") + " (--all)"})
	}
	for i, child := range children {
		switch {
		case len(children) == 1 && n.Kind == "snapshot" && child.Kind == "snapshot":
			// A chain stays in one column, or a deep one would walk off the screen.
			rows = child.draw(rows, rest+"↳ ", rest, all)
		case i < len(children)-1:
			rows = child.draw(rows, rest+"├─ ", rest+"│  ", all)
		default:
			rows = child.draw(rows, rest+"└─ ", rest+"   ", all)
		}
	}
	return rows
}
