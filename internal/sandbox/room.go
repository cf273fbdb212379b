package sandbox

import (
	"context"
	"os"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/sandbox/process/fds"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A restore writes to the disk: it copies up the files that are open for writing, holes and all, and makes the unlinked
// ones again, even those that were inherited and so took no room. None of that may fail it, or cost the programs more
// than a small part of the room that they had. So a new disk is made larger for the first kind. The second gets a spare
// disk, since a sandbox that wakes keeps the disk that it has.

// smallPart of the free room is not worth a disk of an odd size.
const smallPart = 16

// withMetadata adds room for extents and directories.
func withMetadata(bytes int64) int64 { return bytes + bytes/64 + 256<<10 }

// diskFor returns the size of a new disk, and the most that is to be free on it after the restore.
func diskFor(limit int64, room fds.Room) (size, free int64) {
	need, had := withMetadata(room.Own), min(room.Free, limit)
	if room.Own == 0 || need+had-had/smallPart <= limit {
		return limit, limit
	}
	return min((need+had+limit-1)/limit*limit, disk.MaxSize), max(had, limit-need)
}

// refuseRoom bounds what a sandbox can gain in that way, however often it is restored.
func (ds *Disks) refuseRoom(room fds.Room) error {
	const small = 1 << 30 // on any host
	most := (mostGrowth+1)*ds.growth.Limit + small
	if room.Holes > max(most-ds.growth.Bytes, 0) {
		return api.Errorf(api.Uncapturable, "a restore would have to fill %d MiB of holes in the files that are open for writing", room.Holes>>20)
	}
	if room.Inherited > most+ds.growth.FirstBytes {
		return api.Errorf(api.Uncapturable, "a restore would have to write %d MiB of inherited files that are in use, and deleted or replaced", room.Inherited>>20)
	}
	return nil
}

// attachSpare gives a run its spare disk, if it needs one, and returns a mount of that for the restore.
func (ds *Disks) attachSpare(ctx context.Context, r *run, room fds.Room) (*os.File, error) {
	if room.Inherited == 0 || withMetadata(room.Inherited) <= room.Free/smallPart {
		return nil, nil
	}
	const unit = 64 << 20 // keeps the pool's sizes few
	d, err := ds.sandbox.rt.disks.AttachMapped(ctx, snapshot.Tree{}, (withMetadata(room.Inherited)/unit+1)*unit, ds.users)
	if err != nil {
		return nil, err
	}
	r.spare.Store(d)
	mount, err := d.Mount()
	if err != nil {
		return nil, err
	}
	if err := r.jail.MapMount(int(mount.Fd()), ds.owner != nil); err != nil {
		closeFile(mount)
		return nil, err
	}
	return mount, nil
}

// spare returns nil if the sandbox has none now.
func (ds *Disks) spare() *disk.Disk {
	if r := ds.sandbox.current(); r != nil {
		return r.spare.Load()
	}
	return nil
}
