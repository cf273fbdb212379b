package lazyfs

import (
	"maps"
	"runtime/debug"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// A file's node outlives the kernel's inode, which saves work and tells which files are usually read. But sandboxes choose how many
// files are shown. So with too many nodes the server keeps only those that the kernel has, which sandboxes pay for, and those that
// overlayfs may ask for.

// bytesPerNode is about what a file that has been shown takes.
const bytesPerNode = 300

// maxNodes take half of the server's heap.
var maxNodes = int(debug.SetMemoryLimit(-1) / 2 / bytesPerNode)

// crowdedLocked reports whether there are too many nodes. Listings then make no more.
func (fs *filesystem) crowdedLocked() bool { return len(fs.nodes) > maxNodes }

// noteChurnLocked counts a node that is made, forgotten or done without, and sweeps once enough may be unneeded.
func (fs *filesystem) noteChurnLocked() {
	if fs.churn++; fs.crowdedLocked() && fs.churn > len(fs.nodes)/4 && !fs.sweeping {
		fs.sweeping = true
		go fs.sweep()
	}
}

func (fs *filesystem) sweep() {
	fs.drop(func(*attachment) (goes, more bool) { return true, true })
	fs.mu.Lock()
	defer fs.mu.Unlock()
	touched := make(map[*listing]bool)
	for _, n := range fs.files {
		if n.lookups == 0 && !n.copied && !n.named {
			for _, src := range n.sources {
				touched[src.listing] = true
			}
			n.sources = nil
			fs.reapLocked(n)
		}
	}
	for l := range touched {
		// A map gives no memory back.
		kept := make(map[string]*node)
		maps.DeleteFunc(l.files, func(_ string, n *node) bool { return n.sources == nil })
		maps.Copy(kept, l.files)
		l.files = kept
	}
	fs.churn, fs.sweeping = 0, false
}

// noteCopy keeps a file's node id. Every copy-up lists the original's extended attributes, and then stores its id.
func (fs *filesystem) noteCopy(req *fuse.InHeader, c call) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	delete(fs.tries, try{req.Pid, req.NodeId})
	if n := fs.nodes[req.NodeId]; n != nil {
		n.copied, n.bare = true, n.bare || !slices.Contains(copyingCalls, c.nr)
	}
}
