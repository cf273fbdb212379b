// Package pagecache keeps files out of the page cache whose bytes are on their way into memory elsewhere.
//
// On a host with many sandboxes the kernel frees memory far more slowly than a disk fills it, so second copies must
// not be left for it to find. All of this is advice: a failure only leaves pages cached.
package pagecache

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Open opens a file to be read with no readahead, which on some disks is 8 MiB. It avoids os.Open, whose attempt to
// poll the file costs as much as reading a page does.
func Open(path string) (*os.File, error) {
	for {
		fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err == nil {
			_ = unix.Fadvise(fd, 0, 0, unix.FADV_RANDOM)
			return os.NewFile(uintptr(fd), path), nil
		} else if !errors.Is(err, unix.EINTR) {
			return nil, &os.PathError{Op: "open", Path: path, Err: err}
		}
	}
}

// Drop starts writing out a file's changed pages, and frees the others unless they are mapped.
func Drop(f *os.File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) }

// Cached returns how much of a range of a file is in the page cache. Zero bytes reach to its end.
func Cached(path string, off, n int64) int64 {
	f, err := Open(path)
	if err != nil {
		return 0
	}
	defer f.Close()
	var pages unix.Cachestat_t
	_ = unix.Cachestat(uint(f.Fd()), &unix.CachestatRange{Off: uint64(off), Len: uint64(n)}, &pages, 0)
	return int64(pages.Cache) * int64(os.Getpagesize())
}

// Flush writes out a file's changed pages a few at a time, and waits for that. It does not make them durable.
// The kernel reports a failed write once to each open file, and Flush discards it: never rely on a later fsync of fd.
func Flush(fd int) { FlushUntil(fd, nil) }

// FlushUntil is Flush that ends within a step once stop is closed.
func FlushUntil(fd int, stop <-chan struct{}) {
	var st unix.Stat_t
	if unix.Fstat(fd, &st) == nil && st.Size > 0 {
		flush(fd, 0, (st.Size+writeStep-1)/writeStep, stop)
	}
}

// flush counts in steps.
func flush(fd int, from, n int64, stop <-chan struct{}) {
	select {
	case <-stop:
		return
	default:
	}
	var pages unix.Cachestat_t
	err := unix.Cachestat(uint(fd), &unix.CachestatRange{Off: uint64(from * writeStep), Len: uint64(n * writeStep)}, &pages, 0)
	switch {
	case err == nil && pages.Dirty+pages.Writeback == 0:
	case n > 1 && int64(pages.Dirty)*int64(os.Getpagesize()) > writeStep:
		flush(fd, from, n/2, stop)
		flush(fd, from+n/2, n-n/2, stop)
	default:
		if done := writing.take(stop); done != nil {
			_ = unix.SyncFileRange(fd, from*writeStep, n*writeStep, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
			done()
		}
	}
}

// WriteOut writes out a file, waits for that, and frees its pages.
func WriteOut(path string) {
	if f, err := Open(path); err == nil {
		Flush(int(f.Fd()))
		Drop(f)
		f.Close()
	}
}

// sweep is WriteOut for a file that may well need nothing, and returns how long it has waited for the disk.
// Dropping waits for every core if it meets a page that it cannot free.
func sweep(fd int) (waited time.Duration) {
	var pages unix.Cachestat_t
	if err := unix.Cachestat(uint(fd), &unix.CachestatRange{}, &pages, 0); err == nil && pages.Cache == 0 {
		return 0
	}
	if began := time.Now(); pages.Dirty+pages.Writeback > 0 {
		Flush(fd)
		waited = time.Since(began)
	}
	_ = unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED)
	return waited
}

const (
	// settle is how long after its last change a file may still have pages to write out.
	settle = 10 * time.Second
	// A Sweeper works for no more than one part in idleShare of the time.
	idleShare = 16
)

// A Sweeper drops the pages of a directory's files. It is safe for concurrent use.
type Sweeper struct {
	mu         sync.Mutex
	last, next time.Time
}

// Sweep drops the files that have changed since about the last sweep, unless that was within age.
func (s *Sweeper) Sweep(dir string, age time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	began := time.Now()
	if began.Before(s.next) {
		return
	}
	var waited time.Duration
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		info, err := e.Info()
		if err != nil || began.Sub(info.ModTime()) < age || s.last.Sub(info.ModTime()) > age+settle {
			continue
		}
		if f, err := Open(filepath.Join(dir, e.Name())); err == nil {
			waited += sweep(int(f.Fd()))
			f.Close()
		}
	}
	s.last, s.next = began, began.Add(min(idleShare*(time.Since(began)-waited), settle/4))
}
