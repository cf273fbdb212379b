package cache

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/pagecache"
)

const (
	// trimSteps is how many times the directory is measured while it fills.
	trimSteps = 16
	// spareBytes of the disk are left to scratch packs and sandboxes, whose data cannot be fetched again.
	spareBytes = 2 << 30
	// touchEvery is how often the use of a pack is noted on disk.
	touchEvery = time.Second
	diskPage   = 4 << 10
	bulkWrite  = 512 << 10
	// mostUnwritten is how far fetching ahead may run in front of the disk.
	mostUnwritten = 256 << 20
)

// mirror keeps a sparse copy of each pack, with fetched bytes at their own offsets. It needs no index, locks or
// syncs: a hole, a torn write and a file that has just gone all fail the reader's hash, and are fetched again.
// No file is kept open, so whichever process removes one frees its space.
type mirror struct {
	dir      string
	maxBytes int64
	sweeper  pagecache.Sweeper
	// unwritten counts the bytes that are being fetched ahead, until writeOut has returned.
	unwritten *semaphore.Weighted

	mu        sync.Mutex
	written   int64 // since the last trim began
	trimming  bool
	touched   map[pack.ID]bool
	touchedAt time.Time
	warnedAt  time.Time
}

func newMirror(dir string, maxBytes int64) *mirror {
	// Counting it as full has the first write measure what earlier processes left.
	return &mirror{dir: dir, maxBytes: maxBytes, written: maxBytes, unwritten: semaphore.NewWeighted(mostUnwritten)}
}

func (m *mirror) path(id pack.ID) string { return filepath.Join(m.dir, id.FileName()) }

func readFile(path string, s span) ([]byte, error) {
	f, err := pagecache.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data := make([]byte, s.size())
	if _, err = f.ReadAt(data, s.from); err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	return data, err
}

// read returns what the mirror has at s, or nil.
func (m *mirror) read(s span) []byte {
	if m.dir == "" {
		return nil
	}
	data, err := readFile(m.path(s.pack), s)
	if err != nil {
		return nil
	}
	m.touch(s.pack)
	return data
}

// missing returns those of refs, all in one pack and in order, that seem not to be here. No record starts with a
// zero, and no fetch ends inside one. It reads only near holes.
func (m *mirror) missing(refs []pack.Ref) []pack.Ref {
	if m.dir == "" || len(refs) == 0 {
		return refs
	}
	f, err := pagecache.Open(m.path(refs[0].Pack))
	if err != nil {
		return refs
	}
	defer f.Close()
	m.touch(refs[0].Pack)
	var first [1]byte
	var data span // a run with no hole
	return slices.DeleteFunc(refs, func(ref pack.Ref) bool {
		s := recordOf(ref)
		if s.from < data.from || s.from >= data.to {
			data.from = s.from
			data.to, _ = unix.Seek(int(f.Fd()), s.from, unix.SEEK_HOLE)
		} else if s.from > data.from+diskPage && s.to+diskPage < data.to {
			return true
		}
		if s.to > data.to {
			return false
		}
		_, err := f.ReadAt(first[:], int64(ref.Offset))
		return err == nil && first[0] != 0
	})
}

// hasMostOf judges a pack's first pack.Size by the blocks of its copy. It cannot know how much follows the last of those.
func (m *mirror) hasMostOf(id pack.ID) bool {
	var st unix.Stat_t
	return unix.Stat(m.path(id), &st) == nil && st.Size > 0 && st.Blocks*512 >= min(st.Size, pack.Size)*3/4
}

func (m *mirror) touch(id pack.ID) {
	now := time.Now()
	m.mu.Lock()
	if now.Sub(m.touchedAt) > touchEvery {
		m.touched, m.touchedAt = map[pack.ID]bool{}, now
	}
	recent := m.touched[id]
	m.touched[id] = true
	m.mu.Unlock()
	if !recent {
		_ = os.Chtimes(m.path(id), now, now) // at worst it is evicted early
	}
}

// prepare makes a pack's file while its bytes are on their way, as that can take as long as they do. done waits for it.
func (m *mirror) prepare(id pack.ID) (done func(arrived bool)) {
	if m.dir == "" || unix.Access(m.path(id), unix.F_OK) == nil {
		return func(bool) {}
	}
	made := make(chan bool, 1)
	go func() { made <- m.hasRoom() && unix.Mknod(m.path(id), unix.S_IFREG|0o600, 0) == nil }()
	return func(arrived bool) {
		if <-made && !arrived {
			_ = os.Remove(m.path(id)) // what others have written there meanwhile is fetched again
		}
	}
}

// write reports whether it kept data.
func (m *mirror) write(id pack.ID, off int64, data []byte) bool {
	return m.writeWith(writeCached, id, off, data)
}

func writeCached(f *os.File, data []byte, off int64) error {
	_, err := f.WriteAt(data, off)
	if len(data) >= bulkWrite {
		// Only what is written out can be dropped, and a host may fetch gigabytes in seconds.
		_ = unix.SyncFileRange(int(f.Fd()), off, int64(len(data)), unix.SYNC_FILE_RANGE_WRITE)
	}
	return err
}

func (m *mirror) writeWith(write func(*os.File, []byte, int64) error, id pack.ID, off int64, data []byte) bool {
	if !m.hasRoom() {
		return false
	}
	f, err := os.OpenFile(m.path(id), os.O_WRONLY|os.O_CREATE, 0o600)
	if errors.Is(err, fs.ErrNotExist) && os.MkdirAll(m.dir, 0o700) == nil {
		f, err = os.OpenFile(m.path(id), os.O_WRONLY|os.O_CREATE, 0o600)
	}
	if err == nil {
		err = errors.Join(write(f, data, off), f.Close())
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.written += int64(len(data) + os.Getpagesize())
	if err != nil && time.Since(m.warnedAt) > time.Minute {
		m.warnedAt, m.written = time.Now(), m.maxBytes
		slog.Warn("cannot write to the chunk cache; reads will be slower", "error", err)
	}
	if m.dueLocked() && !m.trimming {
		m.trimming = true
		go m.trimWhileDue()
	}
	return err == nil
}

// writeOut waits until the disk has the packs of some chunks, and frees their pages. The store can be many times faster
// than the disk, and what has not been written takes memory that the kernel cannot reclaim.
func (m *mirror) writeOut(ctx context.Context, refs []pack.Ref) {
	packs := map[pack.ID]bool{}
	for _, ref := range refs {
		packs[ref.Pack] = true
	}
	for id := range packs {
		if f, err := pagecache.Open(m.path(id)); err == nil {
			pagecache.FlushUntil(int(f.Fd()), ctx.Done())
			pagecache.Drop(f)
			f.Close()
		}
	}
}

// hasRoom stops writes early, since removing packs from a busy disk can be slower than adding them.
func (m *mirror) hasRoom() bool {
	var disk unix.Statfs_t
	return m.dir != "" && (unix.Statfs(m.dir, &disk) != nil || int64(disk.Bavail)*disk.Bsize >= spareBytes)
}

func (m *mirror) dueLocked() bool { return m.written > min(m.maxBytes/trimSteps, spareBytes/2) }

func (m *mirror) trimWhileDue() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for m.dueLocked() {
		m.written = 0
		m.mu.Unlock()
		m.trim(0)
		m.mu.Lock()
	}
	m.trimming = false
}

// trim removes the least recently used packs, leaving room for two processes to write until their next trim.
// It removes at least the given bytes, if it has them.
func (m *mirror) trim(atLeast int64) {
	ids, _ := m.list() // what cannot be listed cannot be removed
	var files []fs.FileInfo
	var used int64
	for _, id := range ids {
		if info, err := os.Stat(m.path(id)); err == nil {
			files, used = append(files, info), used+diskBytes(info)
		}
	}
	limit := min(m.maxBytes-2*m.maxBytes/trimSteps, used-atLeast)
	var disk unix.Statfs_t
	if unix.Statfs(m.dir, &disk) == nil {
		free, size := int64(disk.Bavail)*disk.Bsize, int64(disk.Blocks)*disk.Bsize
		limit = min(limit, used+free-min(spareBytes, size/4))
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	for ; used > limit && len(files) > 0; files = files[1:] {
		_ = os.Remove(filepath.Join(m.dir, files[0].Name())) // another process may have been first
		used -= diskBytes(files[0])
	}
}

func diskBytes(info fs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Blocks * 512 }

// list leaves out scratch packs, so that they are safe even if given the same directory.
func (m *mirror) list() ([]pack.ID, error) {
	entries, err := os.ReadDir(m.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var ids []pack.ID
	for _, e := range entries {
		if id, err := pack.Parse(pack.Prefix + e.Name()); err == nil && !id.IsScratch() {
			ids = append(ids, id)
		}
	}
	return ids, err
}

func (m *mirror) evict(goes func(pack.ID) bool) error {
	ids, err := m.list()
	for _, id := range ids {
		if !goes(id) {
			continue
		}
		if e := os.Remove(m.path(id)); e != nil && !errors.Is(e, fs.ErrNotExist) {
			err = e
		}
	}
	return err
}
