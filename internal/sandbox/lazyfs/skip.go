package lazyfs

import (
	"context"
	"maps"
	"path/filepath"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A thread that seeks holds up its siblings. So one that copies a sparse or large file is told at once that there is no data. It
// next lists the file's extended attributes, and the client fills its copy then. If that fails, so does the listing, and overlayfs
// drops the copy. A bare file has no listing, and would be left with zeros. So the client must first have seen that the thread
// is copying into a new file.

// OnTemporaryFill has fill give a thread's unfinished copy the data of original, which is a path. An errno other than zero fails the thread's call.
// It is called only after isNew has said that the copy is a new, unnamed file. isNew must wait for nothing.
func (c *Client) OnTemporaryFill(isNew func(tid int) bool, fill func(tid int, ino uint64, original string, data snapshot.Blob) unix.Errno) {
	c.isTemporary.Store(&isNew)
	c.onTemporaryFill.Store(&fill)
	_ = c.rpc.Call("Control.FillTemporaries", struct{}{}, &struct{}{}) // fails only if the server is gone
}

func (c *controller) FillTemporaries(struct{}, *struct{}) error {
	c.fillsTemporaries.Store(true)
	return nil
}

func (c *Client) judgeSkip(e Upcall) {
	if (*c.isTemporary.Load())(e.Skip) {
		c.judge(e, unix.ENXIO)
	} else {
		c.judge(e, 0)
	}
}

func (c *Client) fillTemporary(e Upcall) {
	var data snapshot.Blob
	errno := unix.EINTR
	if data.Unmarshal(e.Fill.Data) == nil {
		errno = (*c.onTemporaryFill.Load())(e.Fill.TID, e.Fill.Ino, filepath.Join(c.dir, e.Fill.Original), data)
	}
	c.judge(e, errno)
}

// maySkipData picks the copies that the client is asked about. Overlayfs would hold the size of the copy against a thread's limit.
func (fs *filesystem) maySkipData(req *fuse.InHeader, e *snapshot.Entry) bool {
	// A database's log has holes, and overlayfs would seek for each piece of it. A longer copy is quicker through the page cache.
	const mostData = 32 << 20
	seeksOften := e.Data.Size() > copyPiece && !isDense(e) && e.Data.DataBytes() <= mostData
	return fs.fillsTemporaries.Load() && (seeksOften || isWorthFilling(e)) && !fs.isClient(req.Pid) && !isOverLimit(req, e)
}

func (fs *filesystem) noteSkipped(req *fuse.InHeader) {
	fs.mu.Lock()
	fs.skipped[try{req.Pid, req.NodeId}] = true
	others := maps.Clone(fs.skipped)
	fs.mu.Unlock()
	// Only a thread that is killed fails to come for its data.
	for other := range others {
		if unix.Kill(int(other.thread), 0) == unix.ESRCH {
			fs.takeSkipped(other)
		}
	}
}

func (fs *filesystem) takeSkipped(t try) (skipped bool) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	skipped = fs.skipped[t]
	delete(fs.skipped, t)
	return skipped
}

// fillSkipped is called for each listing of a file's extended attributes.
func (fs *filesystem) fillSkipped(req *fuse.InHeader) fuse.Status {
	if !fs.takeSkipped(try{req.Pid, req.NodeId}) {
		return fuse.OK
	}
	var fill *Fill
	status := fs.serve(req, func(_ context.Context, n *node, e *snapshot.Entry) error {
		fill = &Fill{TID: int(req.Pid), Ino: e.Ino, Data: e.Data.Marshal()}
		fs.mu.Lock()
		defer fs.mu.Unlock()
		fill.Original = fs.nameLocked(n)
		return nil
	})
	if !status.Ok() {
		return status
	}
	return fuse.Status(fs.await(Upcall{Fill: fill}))
}
