package disk

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pagecache"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// An original is the host's one copy of a large file, from which first writes clone it (clone.go). It is made for the file's
// second writer, and is kept for originalLife after the latest. Its blocks last as long as any clone has them.
const (
	originalLife = time.Minute
	// originalPatience is how long a writer waits for one, before it makes its own copy.
	originalPatience = 500 * time.Millisecond
	mostOriginals    = 1024
	// No original is made unless the disk has that many times its size free.
	originalShare = 16
)

// originals are a pool's. Its locks are leaves.
type originals struct {
	config Config
	making sync.Mutex // one at a time, so that each sees the room that the last has left

	mu     sync.Mutex
	byHash map[chunk.Hash]*original
}

type original struct {
	expiry *time.Timer
	made   chan struct{} // nil until it is begun
	file   *os.File      // nil unless it is whole
}

// newOriginals returns nil if the host's file system cannot share blocks between files.
func newOriginals(config Config) *originals {
	file, err := newImage(config.Dir, 2*blockSize)
	if err != nil {
		return nil
	}
	defer file.Close()
	var host unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &host) != nil || host.Type != unix.XFS_SUPER_MAGIC || cloneRange(file, blockSize, file, 0, blockSize) != nil {
		return nil
	}
	return &originals{config: config, byHash: map[chunk.Hash]*original{}}
}

// Clones reports whether the host's file system allows WillClone ever to say yes.
func (p *Pool) Clones() bool { return p.originals != nil }

// WillClone is told of each first write to a large file, and reports whether Fill would clone it.
func (p *Pool) WillClone(data snapshot.Blob) bool {
	made := p.originals.want(data)
	if made == nil {
		return false
	}
	select {
	case <-made:
	case <-time.After(originalPatience):
	}
	return p.originals.find(data) != nil
}

func (all *originals) want(data snapshot.Blob) (made <-chan struct{}) {
	all.mu.Lock()
	defer all.mu.Unlock()
	hash := data.Hash()
	o := all.byHash[hash]
	if o == nil {
		if len(all.byHash) < mostOriginals {
			all.byHash[hash] = &original{expiry: time.AfterFunc(originalLife, func() { all.drop(hash) })}
		}
		return nil
	}
	if o.expiry.Reset(originalLife); o.made == nil {
		o.made = make(chan struct{})
		go all.make(o, data)
	}
	return o.made
}

// find may return a file that is about to be closed. A clone of it then fails, and the data is copied.
func (all *originals) find(data snapshot.Blob) *os.File {
	if all == nil {
		return nil
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if o := all.byHash[data.Hash()]; o != nil {
		return o.file
	}
	return nil
}

func (all *originals) drop(hash chunk.Hash) {
	all.mu.Lock()
	o := all.byHash[hash]
	delete(all.byHash, hash)
	all.mu.Unlock()
	if o != nil && o.file != nil {
		_ = o.file.Close() // it has been synced
	}
}

func (all *originals) make(o *original, data snapshot.Blob) {
	defer close(o.made)
	file, err := all.write(data)
	if err != nil {
		slog.Debug("disk: a large file will be copied for each writer", "err", err)
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byHash[data.Hash()] == o {
		o.file = file
	} else {
		_ = file.Close() // it has been synced
	}
}

func (all *originals) write(data snapshot.Blob) (*os.File, error) {
	all.making.Lock()
	defer all.making.Unlock()
	var host unix.Statfs_t
	if unix.Statfs(all.config.Dir, &host) != nil || int64(host.Bavail)*host.Bsize/originalShare < data.Size() {
		return nil, unix.ENOSPC
	}
	file, err := newImage(all.config.Dir, wholeBlocks(data.Size()))
	if err != nil {
		return nil, err
	}
	// The copy has a descriptor of its own, so Sync still hears of a write that fails meanwhile.
	to, err := os.OpenFile(fdPath(int(file.Fd())), os.O_WRONLY, 0)
	if err == nil {
		// Its writer may end meanwhile, and its packs be collected.
		err = errors.Join(copyData(blob.Optional(context.Background()), all.config.Chunks, to, data), to.Close(), file.Sync())
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	pagecache.Drop(file)
	return file, nil
}

func wholeBlocks(size int64) int64 { return (size + blockSize - 1) / blockSize * blockSize }
