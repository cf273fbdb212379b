package disk

import (
	"log/slog"
	"sync"

	"golang.org/x/sys/unix"
)

// numbering gives a file born in the upper layer its number in a tree. That is
// the number it has now, unless a file of the lower tree may have it too: the high
// bits tell the two apart here, but would not in a child.
type numbering struct {
	taken uint64 // the lower tree's highest
	shift uint64 // past both that and the upper layer's
}

func (n numbering) of(ino uint64) uint64 {
	if ino > n.taken {
		return ino
	}
	return ino + n.shift
}

var warnUnsteered sync.Once

// steer makes ext4 number new files from just above taken, for as long as it has such numbers.
func (u *upper) steer(taken uint64) numbering {
	if taken < u.inodes {
		if err := u.tune("inode_goal", taken+1); err != nil {
			warnUnsteered.Do(func() { slog.Warn("disk: new files' inode numbers will change across a fork", "err", err) })
		}
	}
	return numbering{taken: taken, shift: max(taken, u.inodes)}
}

// Reserve keeps new files, here and in every later capture, from getting numbers up to ino. It is for deleted files
// that processes hold: their end frees the numbers, but once restored they still know the files by them.
func (d *Disk) Reserve(ino uint64) {
	d.capturing.Lock()
	defer d.capturing.Unlock()
	taken := d.numbers.taken
	if d.upper == nil || ino <= max(taken, d.steered) {
		return
	}
	d.reserved, d.steered = max(d.reserved, ino), ino
	// Past its last number ext4 would go on with those of the lower tree, which is worse than using its own again.
	if ino > (taken+d.upper.inodes)/2 {
		d.steered = taken
	}
	d.upper.steer(d.steered)
}

// lendNumbers lets new files have the reserved numbers until steerBack, if hardly any others are free. A wake must make its deleted
// files again, and ext4 never looks just below its goal. It must not overlap Reserve.
func lendNumbers(d *Disk) (steerBack func() error) {
	const few = 1024
	var st unix.Statfs_t
	u, steered := d.current(), d.steered
	if u == nil || steered <= d.numbers.taken || unix.Fstatfs(u.mount, &st) != nil || st.Ffree > steered+few {
		return func() error { return nil }
	}
	u.steer(d.numbers.taken)
	return func() error {
		d.mu.RLock()
		defer d.mu.RUnlock()
		if d.upper == nil {
			return ErrClosed
		}
		u.steer(steered)
		return nil
	}
}
