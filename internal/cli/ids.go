package cli

import (
	"context"
	"strings"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

const (
	sandboxIDLength = 20
	// leastPrefix keeps a slip of the hand from naming whatever happens to exist.
	leastPrefix = 3
)

// idPlaceholders are the words of a command's usage that stand for a sandbox or a snapshot.
var idPlaceholders = map[string]bool{"ID": true, "SNAPSHOT": true, "A": true, "B": true}

// expandIDs replaces each argument that usage shows to be an id, and that is the beginning of one, by the whole id.
func (s *session) expandIDs(ctx context.Context, usage string, args []string) (err error) {
	words := strings.Fields(usage)[1:]
	for i := 0; i < len(args) && len(words) > 0 && err == nil; i++ {
		word, repeats := strings.CutSuffix(words[0], "...")
		if !repeats {
			words = words[1:]
		}
		if idPlaceholders[strings.Trim(word, "[]")] {
			args[i], err = s.expandID(ctx, args[i])
		}
	}
	return err
}

// expandID returns the only id that begins with prefix. If there is none, or prefix is an image's name, it returns prefix.
func (s *session) expandID(ctx context.Context, prefix string) (string, error) {
	if len(prefix) < leastPrefix || len(prefix) >= sandboxIDLength {
		return prefix, nil
	}
	req := &api.ListRequest{Prefix: prefix, Limit: 3}
	snapshots, err := client.Call(ctx, s.Client, s.Yard.ListSnapshots, req)
	if err != nil {
		return "", err
	}
	var ids []string
	for _, snap := range snapshots.Snapshots {
		if snap.Id == prefix {
			return prefix, nil
		}
		ids = append(ids, snap.Id)
	}
	sandboxes, err := client.Call(ctx, s.Client, s.Yard.ListSandboxes, req)
	if err != nil {
		return "", err
	}
	for _, box := range sandboxes.Sandboxes {
		ids = append(ids, box.Id)
	}
	switch {
	case len(ids) == 0 || s.isImage(ctx, prefix):
		return prefix, nil
	case len(ids) > 1:
		return "", api.Errorf(api.Invalid, "several ids begin with %q, such as %s and %s", prefix, ids[0], ids[1])
	}
	return ids[0], nil
}

func (s *session) isImage(ctx context.Context, name string) bool {
	_, err := client.Call(ctx, s.Client, s.Yard.GetImage, &api.GetRequest{Id: name})
	return err == nil
}
