package lazyfs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/rpc"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/lazyfs/procstat"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Client attaches snapshots to a server's mounts. It is safe for concurrent use.
type Client struct {
	rpc        *rpc.Client
	dir        string
	failures   chan Failure
	pinned     chan int // descriptors, oldest first
	onCopyUp   atomic.Pointer[func(CopyUp, func(unix.Errno))]
	onFill     atomic.Pointer[func(int, uint64, snapshot.Blob) bool]
	onUsage    atomic.Pointer[func(procstat.Usage) []byte]
	rehearsing errgroup.Group

	isTemporary     atomic.Pointer[func(int) bool]
	onTemporaryFill atomic.Pointer[func(int, uint64, string, snapshot.Blob) unix.Errno]
	holding         atomic.Int64 // see HoldsAFile
	watchingFor     sync.Map     // the device numbers of Upcall.Overlay

	detaching sync.RWMutex // read-locked by each Detach under way; after mu

	mu     sync.Mutex
	shares map[Target]*share
}

// A share is one count in the server, held for all equal Attachments.
type share struct {
	target  Target
	users   int // guarded by Client.mu
	ready   chan struct{}
	reply   Attached // reply and err are set before ready is closed
	err     error
	expects atomic.Bool // see Expect

	rehearsed atomic.Bool
}

// An Attachment keeps a tree readable. Its packs must be held until Close.
type Attachment struct {
	// Path is the directory or file. Only root can open it, but anybody can use it once open.
	Path string
	// Below are the other layers, after AttachLayers.
	Below []string
	// Empty is an empty directory of the same file system.
	Empty string
	// MayHaveLargeFiles is false if no file has snapshot.LeastCloned bytes, leaving out the system's own in /usr.
	MayHaveLargeFiles bool

	client *Client
	share  *share
	once   sync.Once
}

// A Failure says that a thread is waiting for a chunk that cannot be had. It
// waits until it is killed or all of Paths are closed, and is reported again
// every second until then. Reads by the client's own process get EIO instead.
type Failure struct {
	// PID is the thread. Kill its sandbox: others that share the file may never need that chunk.
	PID int
	// Paths are the open attachments that have the file.
	Paths []string
	// Err matches chunk.ErrCorrupt if the chunk is damaged or gone for good.
	Err error
}

// Dial returns a client of the server at the other end of control, whose mounts
// are beneath dir. It waits for the server to start.
func Dial(control io.ReadWriteCloser, dir string) *Client {
	c := &Client{
		rpc:      rpc.NewClient(control),
		dir:      dir,
		failures: make(chan Failure, 64),
		pinned:   make(chan int, 256),
		shares:   make(map[Target]*share),
	}
	c.rehearsing.SetLimit(rehearsals)
	for _, v := range volumes {
		if err := setReadahead(filepath.Join(dir, v.name), v.readahead); err != nil {
			slog.Warn("lazyfs: cannot set readahead", "err", err)
		}
	}
	go c.runUpcalls()
	return c
}

// Close hangs up, which ends the server.
func (c *Client) Close() error {
	for c.unpinOldest() {
	}
	if err := c.rpc.Close(); !errors.Is(err, rpc.ErrShutdown) {
		return err
	}
	return nil
}

// StatDir is where the file system of package procstat is mounted.
func (c *Client) StatDir() string { return filepath.Join(c.dir, statMount) }

// AttachTree shows tree as a directory. It reads no chunk.
func (c *Client) AttachTree(ctx context.Context, tree snapshot.Tree) (*Attachment, error) {
	return c.attach(ctx, Target{Volume: volumeFor(tree), Value: string(tree.Marshal())})
}

// AttachLayers shows a root file system as directories for overlayfs to merge:
// Path on top, then Below. The lower ones are shared with similar trees.
func (c *Client) AttachLayers(ctx context.Context, tree snapshot.Tree) (*Attachment, error) {
	return c.attach(ctx, Target{Volume: volumeFor(tree), Value: string(tree.Marshal()), Layered: true})
}

func volumeFor(tree snapshot.Tree) volume {
	if tree.HasXattrs() {
		return xattrVolume
	}
	return filesVolume
}

func (c *Client) attach(ctx context.Context, target Target) (*Attachment, error) {
	c.mu.Lock()
	s := c.shares[target]
	if s == nil {
		s = &share{target: target, ready: make(chan struct{})}
		c.shares[target] = s
		go func() {
			s.err = c.rpc.Call("Control.Attach", target, &s.reply)
			close(s.ready)
		}()
	}
	s.users++
	c.mu.Unlock()

	err := error(nil)
	select {
	case <-s.ready:
		err = s.err
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		c.release(s)
		return nil, fmt.Errorf("lazyfs: attach: %w", err)
	}
	paths := make([]string, len(s.reply.Names))
	for i, name := range s.reply.Names {
		paths[i] = filepath.Join(c.dir, volumes[target.Volume].name, name)
	}
	empty := filepath.Join(filepath.Dir(paths[0]), emptyName)
	return &Attachment{Path: paths[0], Below: paths[1:], Empty: empty, MayHaveLargeFiles: s.reply.Large, client: c, share: s}, nil
}

// AddProxy names the one process that reads files for sandboxes, and cannot be killed for them. When one of its threads
// has been reported in a Failure, that read gets EIO.
func (c *Client) AddProxy(pid int) error { return c.rpc.Call("Control.AddProxy", pid, &struct{}{}) }

// Prefetch has the server fetch what hints name in tree, and does not wait. The server's own reads then find it on its way.
func (c *Client) Prefetch(tree snapshot.Tree, hints []snapshot.Hint) {
	if len(hints) > 0 {
		c.rpc.Go("Control.Prefetch", Advice{Tree: tree.Marshal(), Hints: hints}, &struct{}{}, make(chan *rpc.Call, 1))
	}
}

// Touched returns the first few megabytes that were read of the attachment, by
// anybody, leaving out long runs and what the page cache had.
func (a *Attachment) Touched(ctx context.Context) ([]snapshot.Hint, error) {
	hints := new([]snapshot.Hint)
	if err := a.client.call(ctx, "Control.Touched", a.share.target, hints); err != nil {
		return nil, err
	}
	return *hints, nil
}

// Close may be called again, and does not wait. Kill whatever uses the files first.
func (a *Attachment) Close() error {
	a.once.Do(func() { a.client.release(a.share) })
	return nil
}

func (c *Client) release(s *share) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.users--; s.users > 0 {
		return
	}
	delete(c.shares, s.target)
	c.detaching.RLock()
	go func() {
		defer c.detaching.RUnlock()
		<-s.ready
		if s.err == nil {
			// The server counts, so a later Attach may overtake this. It fails only if the server is gone.
			_ = c.rpc.Call("Control.Detach", s.target, &struct{}{})
		}
	}()
}

// Evict drops the packs that which chooses from the server's cache. Of what is not
// attached, it drops the page cache of all trees and layers that reach any pack but those to keep.
func (c *Client) Evict(ctx context.Context, which cache.Eviction) error {
	c.detaching.Lock()
	c.detaching.Unlock() //nolint:staticcheck // only waits for those under way
	return c.call(ctx, "Control.Evict", which, &struct{}{})
}

// Share calls the server's cache.Cache.Share.
func (c *Client) Share(ctx context.Context, packs []pack.ID) error {
	return c.call(ctx, "Control.Share", packs, &struct{}{})
}

// Needed returns the server's cache.Cache.Needed.
func (c *Client) Needed(ctx context.Context) (api.Sketch, error) {
	needed := new(api.Sketch)
	if err := c.call(ctx, "Control.Needed", struct{}{}, needed); err != nil {
		return nil, err
	}
	return *needed, nil
}

// Stats returns the server's counters.
func (c *Client) Stats(ctx context.Context) (Stats, error) {
	stats := new(Stats)
	if err := c.call(ctx, "Control.Stats", struct{}{}, stats); err != nil {
		return Stats{}, err
	}
	return *stats, nil
}

// Ping returns once the server has answered the client, and the kernel on every mount. It needs no chunk.
func (c *Client) Ping(ctx context.Context) error {
	for _, v := range volumes {
		_ = unix.Statfs(filepath.Join(c.dir, v.name), new(unix.Statfs_t)) // never cached; any answer will do
	}
	_, err := c.Stats(ctx)
	return err
}

// call returns early if ctx ends; reply must then not be read.
func (c *Client) call(ctx context.Context, method string, args, reply any) error {
	select {
	case call := <-c.rpc.Go(method, args, reply, make(chan *rpc.Call, 1)).Done:
		if call.Error != nil {
			return fmt.Errorf("lazyfs: %s: %w", method, call.Error)
		}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Failures reports reads that cannot be served. It is closed when the server is gone.
func (c *Client) Failures() <-chan Failure { return c.failures }

// StoreWaits returns those of the server's cache.
func (c *Client) StoreWaits(ctx context.Context) (cache.StoreWaits, error) {
	waits := new(cache.StoreWaits)
	if err := c.call(ctx, "Control.StoreWaits", struct{}{}, waits); err != nil {
		return cache.StoreWaits{}, err
	}
	return *waits, nil
}
