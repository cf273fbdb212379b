package disk

import (
	"context"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/disk/images"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// An upper layer lives as long as a descriptor of it does, so another process can keep it through a crash of this one.
// Its overlay does not outlive lazyfs. The layer alone is enough, as overlayfs shows a copy only once that is whole.

// Remains is what it takes to capture an upper layer, beside its descriptor and its tree. It is good only within one boot.
type Remains struct {
	Device           string
	Inodes, Messages uint64
	EmptyFree        uint64
	RootTime         unix.Timespec
	// Identity tells this use of the layer from any later one.
	Identity []byte
	// Image is empty unless the layer's is served.
	Image images.Address
}

// Remains returns a descriptor that keeps the upper layer alive, which the caller closes.
func (d *Disk) Remains() (fd int, r Remains, err error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	u := d.upper
	if u == nil {
		return -1, r, ErrClosed
	}
	r = Remains{Device: u.device, Inodes: u.inodes, Messages: u.messages, EmptyFree: u.emptyFree, RootTime: d.rootTime}
	if u.served != nil {
		r.Image = u.served.Address()
	}
	if r.Identity, err = identityOf(u.mount); err != nil {
		return -1, r, err
	}
	fd, err = unix.Openat(u.mount, ".", unix.O_RDONLY|dirFlags, 0) // from here on it hears of failed writes
	return fd, r, err
}

func identityOf(layer int) ([]byte, error) {
	handle, _, err := unix.NameToHandleAt(layer, upperDir, 0)
	if err != nil {
		return nil, err
	}
	return handle.Bytes(), nil
}

// CaptureRemains is Capture for a disk that started as tree, and whose process has died. It also returns what Used would.
// admit is asked for that much room first.
func (p *Pool) CaptureRemains(
	ctx context.Context, fd int, r Remains, tree snapshot.Tree, sink pack.Sink, admit func(uint64) (done func(), err error),
) (_ snapshot.Tree, used int64, err error) {
	u := &upper{mount: fd, device: r.Device, messages: r.Messages, emptyFree: r.EmptyFree}
	d := &Disk{pool: p, tree: tree, upper: u, overlay: -1, last: new(layer), rootTime: r.RootTime}
	d.numbers = numbering{taken: tree.MaxIno(), shift: max(tree.MaxIno(), r.Inodes)}
	if identity, err := identityOf(fd); err != nil || string(identity) != string(r.Identity) {
		return tree, 0, ErrClosed
	}
	if r.Image != (images.Address{}) {
		u.dropLeftLimit() // for whatever uses the device next
		var client *images.Client
		if u.served, client, err = images.Dial(r.Image); err != nil {
			return tree, 0, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		defer client.Close()
		u.cloned.Store(true)
		u.giveUpClones() // their originals went with lazyfs
	}
	done, err := admit(uint64(u.used()))
	if err != nil {
		return tree, 0, err
	}
	defer done()
	if err := d.remainsErr(); err != nil { // which leaves no page dirty, so that only changed blocks are taken for that
		return tree, 0, err
	}
	tree, err = d.Capture(ctx, sink)
	return tree, u.used(), err
}

func (d *Disk) isRemains() bool { return d.overlay < 0 }

// remainsErr is the rest of Err.
func (d *Disk) remainsErr() error {
	if err := unix.Syncfs(d.upper.mount); err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if d.upper.broken() || d.upper.hasDroppedPages() {
		return ErrDamaged
	}
	return nil
}
