package blob

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/store/pagecache"
)

const (
	// partialDir holds objects until they are whole and synced.
	partialDir = ".partial"
	// partialAge is when a partial object is taken for a crashed writer's. A wrong guess only fails that Put.
	partialAge = time.Hour
)

// dirStore keeps each object in a file. Several processes may share it.
type dirStore struct {
	root    string
	durable *sync.Map // directories whose own names are known to be on disk
}

func openDir(dir string) (Store, error) {
	if dir == "" {
		return nil, errors.New("no store was named")
	}
	root, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	d := dirStore{root, new(sync.Map)}
	partial := filepath.Join(root, partialDir)
	if err := d.makeDir(partial); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(partial)
	for _, e := range entries {
		if info, err := e.Info(); err == nil && time.Since(info.ModTime()) > partialAge {
			_ = os.Remove(filepath.Join(partial, e.Name())) // the next Open tries again
		}
	}
	return d, err
}

// makeDir syncs the path to dir even if it exists, since whoever made it may not have got that far.
func (d dirStore) makeDir(dir string) error {
	if _, ok := d.durable.Load(dir); ok {
		return nil
	}
	parent := filepath.Dir(dir)
	if _, err := os.Stat(parent); err != nil || (strings.HasPrefix(parent, d.root) && parent != dir) {
		if err := d.makeDir(parent); err != nil {
			return err
		}
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := syncDir(parent); err != nil {
		return err
	}
	d.durable.Store(dir, nil)
	return nil
}

func syncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

func (d dirStore) Put(ctx context.Context, name string, data []byte) error {
	if err := checkCall(ctx, name); err != nil {
		return err
	}
	target := filepath.Join(d.root, name)
	if err := d.makeDir(filepath.Dir(target)); err != nil {
		return err
	}
	f, err := os.CreateTemp(filepath.Join(d.root, partialDir), "")
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	// Like any other store, it takes none of its user's memory. This has a descriptor of its own, so Sync still hears
	// of a write that fails meanwhile.
	pagecache.WriteOut(f.Name())
	if err = errors.Join(err, f.Sync(), f.Close()); err == nil {
		err = os.Rename(f.Name(), target)
	}
	if err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	}
	return syncDir(filepath.Dir(target))
}

func (d dirStore) Get(ctx context.Context, name string, off, n int64) ([]byte, error) {
	if err := errors.Join(checkCall(ctx, name), checkRange(off, n)); err != nil {
		return nil, err
	}
	f, err := pagecache.Open(filepath.Join(d.root, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", name, ErrNotFound)
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	if rest := max(info.Size()-off, 0); n == ToEnd || n > rest {
		n = rest
	}
	data, err := pagecache.ReadOnce(f, make([]byte, pagecache.Room(n)), off, n)
	if err != nil {
		return nil, err
	}
	return data, nil
}

func (d dirStore) List(ctx context.Context, prefix string, fn func(Info) error) error {
	return fs.WalkDir(os.DirFS(d.root), path.Dir(prefix), func(name string, e fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil && strings.HasPrefix(name, prefix) {
			info, err = e.Info()
		}
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, fs.ErrNotExist): // deleted meanwhile, or nothing has this prefix
			return nil
		case err != nil:
			return err
		case name == partialDir:
			return fs.SkipDir
		case e.IsDir() || !strings.HasPrefix(name, prefix):
			return nil
		}
		return fn(Info{Name: name, Size: info.Size(), Modified: info.ModTime()})
	})
}

func (d dirStore) Delete(ctx context.Context, name string) error {
	if err := checkCall(ctx, name); err != nil {
		return err
	}
	if err := os.Remove(filepath.Join(d.root, name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
