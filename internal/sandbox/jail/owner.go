package jail

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// ErrCannotMap says that the kernel cannot idmap a jail's disk. Linux 6.18
// cannot idmap an overlay, only its layers, which takes an Owner.
var ErrCannotMap = errors.New("this kernel cannot idmap the disk")

// An Owner keeps one range of ids for a succession of jails, since a disk whose
// layers are idmapped is bound to that range for as long as it is mounted.
type Owner struct {
	firstID int
	ids     *idAllocator
	// spare is the pooled jail that the range came from, until the first Start.
	spare atomic.Pointer[Jail]
}

// NewOwner returns an Owner, and a user namespace to idmap its disk's layers
// with, for the caller to close. That also maps id AllIDs to the host's root, who
// could otherwise create nothing in them. Nothing ever runs in it.
func (f *Factory) NewOwner(ctx context.Context) (*Owner, *os.File, error) {
	j, err := f.take(ctx, false)
	if err != nil {
		return nil, nil, err
	}
	users, err := f.mapping(ctx, j)
	if err != nil {
		go j.Close()
		return nil, nil, fmt.Errorf("make an id mapping: %w", err)
	}
	o := &Owner{firstID: j.firstID, ids: f.ids}
	o.ids.share(o.firstID)
	o.spare.Store(j)
	return o, users, nil
}

func (f *Factory) mapping(ctx context.Context, like *Jail) (*os.File, error) {
	// Only a process can make a user namespace, so an init is forked and dismissed.
	maker := &Jail{firstID: like.firstID, group: like.group}
	defer func() {
		if maker.control != nil {
			maker.control.close()
		}
		if maker.pidfd != nil {
			_ = maker.pidfd.Close() // never written
		}
	}()
	if err := f.forkInit(ctx, maker); err != nil {
		return nil, err
	}
	ids := idMapText(like.firstID) + fmt.Sprintf("%d 0 1\n", AllIDs)
	if err := errors.Join(writeFile(maker.proc("uid_map"), ids), writeFile(maker.proc("gid_map"), ids)); err != nil {
		return nil, err
	}
	return os.Open(maker.proc("ns/user"))
}

// IDs returns the map of the owner's jails.
func (o *Owner) IDs() tracee.IDMap { return tracee.ParseIDMap(idMapText(o.firstID)) }

// Close gives the range up, once the owner's jails are closed too.
func (o *Owner) Close() {
	if j := o.spare.Swap(nil); j != nil {
		j.Close()
	}
	o.ids.release(o.firstID)
}

// takeFor returns an empty jail with o's ids, or with any if o is nil.
func (f *Factory) takeFor(ctx context.Context, o *Owner, returning bool) (*Jail, error) {
	if o == nil {
		return f.take(ctx, returning)
	}
	if j := o.spare.Swap(nil); j != nil {
		return j, nil
	}
	return f.build(ctx, o)
}

// MapMount gives the detached mount root the jail's ids, unless its layers have them.
func (j *Jail) MapMount(root int, mapped bool) error {
	attr := unix.MountAttr{Attr_set: unix.MOUNT_ATTR_NODEV, Propagation: unix.MS_PRIVATE}
	if !mapped {
		users, err := unix.Open(j.proc("ns/user"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return fmt.Errorf("open user namespace: %w", err)
		}
		defer closeAll(users)
		attr.Attr_set, attr.Userns_fd = attr.Attr_set|unix.MOUNT_ATTR_IDMAP, uint64(users)
	}
	err := unix.MountSetattr(root, "", unix.AT_EMPTY_PATH|unix.AT_RECURSIVE, &attr)
	if !mapped && errors.Is(err, unix.EINVAL) {
		return ErrCannotMap
	}
	return os.NewSyscallError("mount_setattr", err)
}
