package sandbox

import (
	"context"
	"errors"
	"os"

	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// mapLayersVariable makes a newer kernel behave as an older one, for tests.
// It is off, as a host finds out by itself what its kernel needs, and mapped layers cost a user namespace for each start; the two ways were
// not timed. Turn it on to test the older kernels' way on a new one. See journal/older-kernels.md.
const mapLayersVariable = "FORKYARD_MAP_LAYERS"

// mustMapLayers starts an empty jail, to see whether the kernel can idmap its disk.
func (rt *Runtime) mustMapLayers(ctx context.Context) (bool, error) {
	if os.Getenv(mapLayersVariable) != "" {
		return true, nil
	}
	d, err := rt.disks.Attach(ctx, snapshot.Tree{}, diskBytes(withDefaults(nil)))
	if err != nil {
		return false, err
	}
	defer func() { _ = d.Close() }() // nothing was written to it
	root, err := d.Mount()
	if err != nil {
		return false, err
	}
	defer closeFile(root)
	j, err := rt.jails.Start(ctx, jail.Options{Root: int(root.Fd())})
	if errors.Is(err, jail.ErrCannotMap) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	j.Close()
	return false, nil
}

// attach makes the sandbox's disk. The caller holds the whole gate.
func (ds *Disks) attach(ctx context.Context, tree snapshot.Tree, size int64) (_ *disk.Disk, err error) {
	s := ds.sandbox
	if s.rt.mapsLayers {
		if ds.owner, ds.users, err = s.rt.jails.NewOwner(ctx); err != nil {
			return nil, err
		}
	}
	if ds.topBitInodes {
		return s.rt.disks.AttachWithTopBit(ctx, tree, size, ds.users)
	}
	return s.rt.disks.AttachMapped(ctx, tree, size, ds.users)
}
