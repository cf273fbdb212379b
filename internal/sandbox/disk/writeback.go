package disk

import (
	"context"
	"os"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/pagecache"
)

const (
	// writeBackEntries bounds the search for files worth writing back, and minWrittenBack is the smallest such.
	writeBackEntries = 10000
	minWrittenBack   = 256 << 10
)

// WriteBack writes out what the sandbox has written, and drops its larger files from
// the page cache. The kernel would do so only when somebody is waiting for the
// memory, and on cgroup v1 it does not slow a writer whose host is full.
func (d *Disk) WriteBack(ctx context.Context) {
	d.eachLargeFile(ctx, func(file int, _ *unix.Stat_t) {
		if pagecache.FlushUntil(file, ctx.Done()); ctx.Err() == nil {
			_ = unix.Fadvise(file, 0, 0, unix.FADV_DONTNEED)
		}
	})
}

// eachLargeFile may miss some.
func (d *Disk) eachLargeFile(ctx context.Context, use func(file int, st *unix.Stat_t)) {
	d.mu.RLock()
	if d.upper == nil {
		d.mu.RUnlock()
		return
	}
	root, err := unix.Openat(d.upper.mount, upperDir, unix.O_RDONLY|dirFlags, 0)
	d.mu.RUnlock()
	if err == nil { // this is only advice
		largeFilesIn(ctx, root, 0, new(writeBackEntries), use)
	}
}

// largeFilesIn closes fd. The sandbox runs meanwhile, so any name may have become a link or a FIFO, and a directory may be huge.
func largeFilesIn(ctx context.Context, fd, depth int, left *int, use func(int, *unix.Stat_t)) {
	dir := os.NewFile(uintptr(fd), "upper")
	defer dir.Close()
	if *left <= 0 || depth == shallowDepth {
		return
	}
	names, _ := dir.Readdirnames(*left)
	*left -= len(names)
	for _, name := range names {
		if ctx.Err() != nil {
			return
		}
		var st unix.Stat_t
		if unix.Fstatat(fd, name, &st, unix.AT_SYMLINK_NOFOLLOW) != nil {
			continue
		}
		switch kind := st.Mode & unix.S_IFMT; {
		case kind == unix.S_IFDIR:
			if below, err := unix.Openat(fd, name, unix.O_RDONLY|dirFlags, 0); err == nil {
				largeFilesIn(ctx, below, depth+1, left, use)
			}
		case kind == unix.S_IFREG && st.Size >= minWrittenBack:
			if file, err := unix.Openat(fd, name, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err == nil {
				use(file, &st)
				closeFD(file)
			}
		}
	}
}

// DropNames frees the kernel's records of the files that the sandbox has looked at and is not using, about a
// kilobyte each. Reconfiguring a file system does that, even if nothing changes.
func (d *Disk) DropNames() {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.upper == nil {
		return
	}
	if fd, err := unix.Fspick(d.overlay, "", unix.FSPICK_EMPTY_PATH|unix.FSPICK_CLOEXEC); err == nil {
		_ = unix.FsconfigReconfigure(fd) // this is only advice
		closeFD(fd)
	}
}

// WriteBackNames writes the disk back if it has at least that many files. The kernel cannot drop its records of new ones before.
func (d *Disk) WriteBackNames(least uint64) {
	d.mu.RLock()
	var st unix.Statfs_t
	if d.upper == nil || unix.Fstatfs(d.upper.mount, &st) != nil || st.Files-st.Ffree < least {
		d.mu.RUnlock()
		return
	}
	root, err := unix.Openat(d.upper.mount, upperDir, unix.O_RDONLY|dirFlags, 0)
	d.mu.RUnlock()
	if err == nil {
		_ = unix.Syncfs(root) // Err reports a lost write
		closeFD(root)
	}
}
