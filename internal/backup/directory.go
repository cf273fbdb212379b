package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/blob"
)

// The names in a backup's directory.
const (
	// markerFile is empty. It says that the directory is a backup's, from which packs may be deleted.
	markerFile   = "forkyard-backup"
	snapshotFile = "etcd.db"
	// draftFile is a snapshot whose packs have yet to be copied and checked.
	draftFile = "etcd.db.unchecked"
	storeDir  = "store"
)

// A directory is a backup's, and is locked against other runs while it is open.
type directory struct{ file *os.File }

func openDirectory(name string) (*directory, error) {
	if err := os.MkdirAll(name, 0o700); err != nil {
		return nil, err
	}
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	d := &directory{file}
	if err = d.claim(); err == nil {
		err = d.refuseLinks()
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return d, nil
}

func (d *directory) claim() error {
	err := unix.Flock(int(d.file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return fmt.Errorf("%s is in use by another backup, or by a running cluster", d.file.Name())
	} else if err != nil {
		return fmt.Errorf("locking %s: %w", d.file.Name(), err)
	}
	names, err := d.file.Readdirnames(0)
	if err != nil || slices.Contains(names, markerFile) {
		return err
	}
	if slices.ContainsFunc(names, func(name string) bool { return name != "lost+found" }) {
		return fmt.Errorf("%s is neither empty nor a backup: name a new directory", d.file.Name())
	}
	if err := os.WriteFile(d.path(markerFile), nil, 0o600); err != nil {
		return err
	}
	return d.file.Sync()
}

// refuseLinks keeps a backup from overwriting or deleting anything outside its directory.
func (d *directory) refuseLinks() error {
	return fs.WalkDir(os.DirFS(d.file.Name()), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.Type() == fs.ModeSymlink:
			return fmt.Errorf("%s is a symbolic link, which a backup does not follow: remove it, or name a new directory", d.path(name))
		case entry.IsDir() && name != "." && name != storeDir && !strings.HasPrefix(name, storeDir+"/"):
			return fs.SkipDir
		}
		return nil
	})
}

func (d *directory) path(name string) string { return filepath.Join(d.file.Name(), name) }

func (d *directory) hasBackup() bool {
	_, err := os.Stat(d.path(snapshotFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// openStore returns the cluster's part of the directory's store. It refuses one that is another cluster's, or is source itself.
func (d *directory) openStore(ctx context.Context, cluster string, source blob.Store) (blob.Store, error) {
	clusters, err := os.ReadDir(d.path(storeDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, other := range clusters {
		if name := other.Name(); name != cluster && name[0] != '.' {
			return nil, fmt.Errorf("%s is a backup of the cluster %s, and etcd holds %s: name another directory", d.file.Name(), name, cluster)
		}
	}
	whole, err := blob.Open(ctx, d.path(storeDir))
	if err != nil {
		return nil, err
	}
	// A cluster may have been restored onto the backup itself. Deleting what the snapshot does not need would then destroy its newest saves.
	store, probe := blob.Prefixed(whole, cluster), "probe-"+rand.Text()
	if err := store.Put(ctx, probe, nil); err != nil {
		return nil, err
	}
	_, err = source.Get(ctx, probe, 0, blob.ToEnd)
	switch {
	case err == nil:
		err = fmt.Errorf("the cluster runs on the store in %s: name another directory", d.file.Name())
	case errors.Is(err, blob.ErrNotFound):
		err = nil
	}
	return store, errors.Join(err, store.Delete(context.WithoutCancel(ctx), probe))
}

// checkRoom refuses a copy that would fill the disk, which a host or etcd may share.
func (d *directory) checkRoom(needed uint64) error {
	var disk unix.Statfs_t
	if err := unix.Fstatfs(int(d.file.Fd()), &disk); err != nil {
		return err
	}
	free := disk.Bavail * uint64(disk.Bsize)
	if disk.Blocks > 0 && needed > free { // a file system that has no size reports no blocks
		return fmt.Errorf("%s: the new packs need %s, and %s is free: %w", d.file.Name(), humanize.IBytes(needed), humanize.IBytes(free), unix.ENOSPC)
	}
	return nil
}

// commit makes the draft the backup.
func (d *directory) commit() error {
	if err := os.Rename(d.path(draftFile), d.path(snapshotFile)); err != nil {
		return err
	}
	return d.file.Sync()
}

func (d *directory) close() {
	_ = os.Remove(d.path(draftFile)) // if one is left, the next run replaces it
	_ = d.file.Close()
}
