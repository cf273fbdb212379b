package disk

import (
	"context"

	"golang.org/x/sys/unix"
)

// CachedCopies returns the bytes of the inherited files that have been written since the last Capture, and are now in the page cache.
// It is advice, and leaves out small files.
func (d *Disk) CachedCopies(ctx context.Context) (bytes int64) {
	since := d.capturedAt.Load()
	d.eachLargeFile(ctx, func(file int, st *unix.Stat_t) {
		var pages unix.Cachestat_t
		if st.Ctim.Nano() < since || unix.Cachestat(uint(file), &unix.CachestatRange{}, &pages, 0) != nil {
			return
		}
		if _, m, err := readXattrs(file, ""); err == nil && m.copied {
			bytes += int64(pages.Cache) * blockSize
		}
	})
	return bytes
}
