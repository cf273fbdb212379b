package sandbox

import (
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/sandbox/lazyfs"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// serveCopyUps has a file that can be cloned filled by the host, as a sparse one is.
func serveCopyUps(files *lazyfs.Client, disks *disk.Pool) {
	files.OnCopyUp(func(up lazyfs.CopyUp, answer func(unix.Errno)) {
		var data snapshot.Blob
		filled := up.Sparse || up.Data != nil && data.Unmarshal(up.Data) == nil && disks.Clones() && disks.WillClone(data)
		process.ServeCopyUp(process.CopyUp{TID: up.TID, Ino: up.Ino, Size: up.Size, Sparse: filled, Early: up.Early}, answer)
	})
	if disks.Clones() {
		_ = files.OfferLargeFiles() // fails only if the server is gone
	}
}
