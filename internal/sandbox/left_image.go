package sandbox

import (
	"context"
	"maps"
	"math"
	"path"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/files"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// An upload follows only the links that are older than the moment at which the sandbox or an ancestor left its image, and
// beneath a graft, at which its source did. See journal/copies.md. Such times are in Unix nanoseconds, and zero is none.

func earliest(a, b int64) int64 {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}

// leftImageOf returns that moment for a save. One of 4cffd5c6 does not say, but has the files that were furnished then.
func leftImageOf(ctx context.Context, r snapshot.Reader, manifest *snapshot.Manifest, state *State) (int64, error) {
	if state.LeftImageUnixNs != 0 || !hasRun(manifest, state) {
		return state.LeftImageUnixNs, nil
	}
	left := int64(math.MaxInt64)
	for _, file := range files.Furnished {
		entry, err := snapshot.Find(ctx, r, manifest.Files, file)
		if err != nil {
			return 0, err
		} else if entry != nil {
			left = min(left, entry.Ctime.UnixNano())
		}
	}
	if left == math.MaxInt64 || left <= 0 {
		return 1, nil // no link is trusted
	}
	return left, nil
}

func hasRun(manifest *snapshot.Manifest, state *State) bool {
	return len(manifest.State) > 0 && !state.Unfurnished && !state.hasOnlyMarks()
}

// noteGraftsLeftImage gives onto that moment of each source that is no image.
func noteGraftsLeftImage(ctx context.Context, r snapshot.Reader, onto *State, grafts []*api.Graft, sources []snapshot.Root) error {
	times := map[string]int64{}
	maps.Copy(times, onto.GraftsLeftImage)
	for i, source := range sources {
		if grafts[i].GetImage() != "" {
			continue
		}
		manifest, err := snapshot.Open(ctx, r, source)
		if err != nil {
			return err
		}
		state := &State{}
		_ = proto.Unmarshal(manifest.State, state) // its files are of use all the same
		left, err := leftImageOf(ctx, r, manifest, state)
		if err != nil {
			return err
		}
		for _, nested := range state.GraftsLeftImage {
			left = earliest(left, nested)
		}
		if left != 0 {
			times[path.Clean(grafts[i].Path)] = left
		}
	}
	onto.GraftsLeftImage = times
	return nil
}

// leaveImage comes before anything is made of state. Whoever may start an image need not be one who may know how it
// was made, so its log stays behind. It returns Sandbox.leftImage.
func leaveImage(state *State, fromImage bool) time.Time {
	left := state.LeftImageUnixNs
	if fromImage || left == 0 {
		left = time.Now().UnixNano()
	}
	if table := state.Commands; fromImage && table != nil {
		table.Log, table.LogDropped, table.Unreported = nil, 0, nil
		for _, c := range table.Commands {
			c.Entry = nil
		}
	}
	if fromImage && !state.Grafted {
		state.GraftsLeftImage = nil
	}
	return time.Unix(0, left)
}

// firstLeftImage is for a salvage, which keeps one moment for the whole disk.
func (s *Sandbox) firstLeftImage() int64 {
	first := s.leftImage.UnixNano()
	for _, left := range s.graftsLeftImage {
		first = earliest(first, left)
	}
	return first
}
