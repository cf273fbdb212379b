package e2b

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

// A watch compares listings. So it needs no program in the sandbox, and works
// in any image and across pauses; but it sees only the net effect of changes
// between two looks, and a rename as a removal and a creation.

const (
	// watchersDir holds, inside the sandbox, what each polled watcher saw last.
	watchersDir   = "/run/e2b-watchers"
	maxWatchState = 32 << 20
	watchEvery    = 200 * time.Millisecond
	maxWatchDepth = 64
)

type watchRequest struct {
	Path                    string
	Recursive, IncludeEntry bool
	WatcherID               string
}

type watch struct {
	watchRequest
	Seen map[string]sighting
}

type sighting struct{ Content, Attributes string }

func (g *guest) newWatch(ctx context.Context, req *watchRequest) (*watch, error) {
	who, err := g.actor(ctx)
	if err != nil {
		return nil, err
	}
	w := &watch{watchRequest: watchRequest{Recursive: req.Recursive}}
	if w.Path, err = g.directory(ctx, who.resolve(req.Path)); err != nil {
		return nil, err
	}
	_, err = g.look(ctx, w)
	w.IncludeEntry = req.IncludeEntry
	return w, err
}

// look returns the events since the last look.
func (g *guest) look(ctx context.Context, w *watch) ([]object, error) {
	depth := 1
	if w.Recursive {
		depth = maxWatchDepth
	}
	infos, err := g.walk(ctx, nil, w.Path, "", depth)
	if err != nil {
		return nil, err
	}
	changes, seen := []object{}, make(map[string]sighting, len(infos))
	// report does nothing once it has failed. info is nil for a file that is gone.
	report := func(happened bool, kind, name string, info *api.FileInfo) {
		if !happened || err != nil {
			return
		}
		change := object{"name": name, "type": "EVENT_TYPE_" + kind}
		changes = append(changes, change)
		if err = g.holdText(ctx, bytesPerEvent, name); err == nil && w.IncludeEntry && info != nil {
			change["entry"], err = g.entry(ctx, path.Join(w.Path, name), info)
		}
	}
	for _, info := range infos {
		if strings.HasPrefix(path.Join(w.Path, info.Name), watchersDir) {
			continue
		}
		now := sighting{Attributes: fmt.Sprint(info.Mode, info.Uid, info.Gid)}
		if !isDir(info) {
			now.Content = fmt.Sprint(info.Size, info.Modified.AsTime().UnixNano())
		}
		before, existed := w.Seen[info.Name]
		report(!existed, "CREATE", info.Name, info)
		report(existed && before.Attributes != now.Attributes, "CHMOD", info.Name, info)
		report(before.Content != now.Content && (existed || info.Size > 0), "WRITE", info.Name, info)
		seen[info.Name] = now
	}
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(w.Seen))) {
		_, still := seen[name]
		report(!still, "REMOVE", name, nil)
	}
	if err == nil {
		w.Seen = seen
	}
	return changes, err
}

func (g *guest) watchDir(ctx context.Context, req *watchRequest, e *events) error {
	w, err := g.newWatch(ctx, req)
	if err != nil {
		return err
	}
	// A watch must not undo a pause, not even one that is under way as it looks.
	g.box.BePassive()
	g.box.BeImpatient()
	for err = e.begin(object{"start": object{}}, object{"keepalive": object{}}); err == nil; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(watchEvery):
		}
		var box *api.Sandbox
		if box, err = g.find(ctx, g.box.ID); err != nil || box.State == api.Sandbox_PAUSED {
			continue
		}
		g.memory.Close() // this look takes the place of the last
		var changes []object
		if changes, err = g.look(ctx, w); api.KindOf(err) == api.Interrupted { // by a pause
			changes, err = nil, nil
		}
		for ; err == nil && len(changes) > 0; changes = changes[1:] {
			err = e.send(object{"filesystem": changes[0]})
		}
	}
	return err
}

func watcherFile(id string) string { return fmt.Sprintf("%s/%x", watchersDir, id[:min(len(id), 64)]) }

func (g *guest) saveWatch(ctx context.Context, id string, w *watch) error {
	if err := g.holdText(ctx, 0, slices.Collect(maps.Keys(w.Seen))...); err != nil {
		return err
	}
	data, err := json.Marshal(w)
	if err != nil {
		return err
	}
	return g.box.Write(ctx, watcherFile(id), data)
}

func (g *guest) createWatcher(ctx context.Context, req *watchRequest) (object, error) {
	w, err := g.newWatch(ctx, req)
	if err != nil {
		return nil, err
	}
	id := client.NewKey()
	return object{"watcherId": id}, g.saveWatch(ctx, id, w)
}

func (g *guest) watcherEvents(ctx context.Context, req *watchRequest) (object, error) {
	if _, err := g.actor(ctx); err != nil {
		return nil, err
	}
	data, err := g.readSmall(ctx, watcherFile(req.WatcherID), maxWatchState)
	if err != nil {
		return nil, err
	}
	if err := g.memory.Take(ctx, bytesPerSighting*int64(bytes.Count(data, []byte(":")))); err != nil {
		return nil, err
	}
	w := &watch{}
	if json.Unmarshal(data, w) != nil || len(w.Seen) > maxListed || len(w.Path) > maxPath {
		return nil, invalid("something in the sandbox has overwritten the watcher's file in %s", watchersDir)
	}
	changes, err := g.look(ctx, w)
	if err == nil && len(changes) > 0 {
		err = g.saveWatch(ctx, req.WatcherID, w)
	}
	return object{"events": changes}, err
}

func (g *guest) removeWatcher(ctx context.Context, req *watchRequest) (object, error) {
	if req.WatcherID == "" {
		return nil, invalid("the call names no watcher")
	}
	return nil, g.box.Remove(ctx, watcherFile(req.WatcherID))
}
