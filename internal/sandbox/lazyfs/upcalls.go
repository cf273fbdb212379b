package lazyfs

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/lazyfs/procstat"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pagecache"
)

// An Upcall is something that the server needs its client to do. Only a process
// that uses a mount can put names into the kernel's cache, and the server may not.
type Upcall struct {
	Stuck          *Stuck   // report this
	List           string   // or read this directory
	Subdirectories bool     // and those in it
	Names          []string // or only look these up there
	Pin            string   // or look this file up
	CopyUp         *CopyUp  // or judge this
	Fill           *Fill    // or take this on, and answer ENXIO
	Skip           int      // or answer ENXIO if this thread may pass over a file's data
	Warm           *Warming // or say whether to go on with this
	Overlay        uint64   // or tell when the overlay with this device number is closed
	// Token, if set, is for Judged.
	Token uint64
	// Usage, if set, asks for that file's text instead. The token is then for Shown.
	Usage *procstat.Usage
}

// A Warming is a range of a file that the server means to put into the page cache.
type Warming struct {
	File                      string
	Offset, Length, DataBytes int64
}

// pinPrefix starts a name, in a mount's root, for the file with that node id.
const pinPrefix = "n"

// pin gives a file that the kernel has forgotten a name again, and waits for that.
//
// Overlayfs finds the original of a copied file by handle. If the original has no
// name just then, the kernel makes a nameless dentry, which FUSE holds to be
// stale without asking us: the copy would give ESTALE from its second use on.
func (fs *filesystem) pin(id uint64) {
	fs.await(Upcall{Pin: path.Join(volumes[fs.volume].name, pinPrefix+strconv.FormatUint(id, 10))})
}

// await sends an upcall, and waits for its verdict.
func (s *server) await(e Upcall) unix.Errno {
	verdict := make(chan unix.Errno, 1)
	e.Token = s.lastToken.Add(1)
	s.verdicts.Store(e.Token, verdict)
	s.upcalls <- e
	return <-verdict
}

func (c *Client) judge(e Upcall, errno unix.Errno) {
	_ = c.rpc.Call("Control.Judged", Verdict{e.Token, errno}, &struct{}{}) // fails only if the server is gone
}

// prepareWarming calls a warming off if what is to be warmed is nearly all cached.
func (c *Client) prepareWarming(w *Warming) unix.Errno {
	if pagecache.Cached(filepath.Join(c.dir, w.File), w.Offset, w.Length) >= w.DataBytes*7/8 {
		return unix.EEXIST
	}
	return 0
}

// noteLookupLocked has d listed once enough of its names have been asked for one
// by one, and its siblings once that has happened to enough of them. A sandbox that
// is alone on its tree would otherwise pay a round trip for every file that git stats.
func (fs *filesystem) noteLookupLocked(d *directory) {
	enough := func(count int, of *directory) bool {
		const namesPerLookup = 16 // a round trip costs about as much as listing these
		return count == 2+of.size/namesPerLookup && of.size >= 2*count
	}
	if d.misses++; !enough(d.misses, d) {
		return
	}
	top := path.Join(volumes[fs.volume].name, d.owner.name)
	fs.offer(Upcall{List: path.Join(top, d.path())})
	if d.up != nil {
		if d.up.listed++; enough(d.up.listed, d.up) {
			fs.offer(Upcall{List: path.Join(top, d.up.path()), Subdirectories: true})
		}
	}
}

// offer sends an upcall that may be dropped.
func (s *server) offer(e Upcall) {
	select {
	case s.upcalls <- e:
	default:
	}
}

// runUpcalls serves the server until it is gone.
func (c *Client) runUpcalls() {
	defer close(c.failures)
	listing := make(chan struct{}, 16)
	for {
		var upcalls []Upcall
		if c.rpc.Call("Control.NextUpcalls", os.Getpid(), &upcalls) != nil {
			return
		}
		for _, e := range upcalls {
			switch {
			case e.Stuck != nil:
				c.fail(e.Stuck)
			case e.Usage != nil:
				go c.showUsage(e)
			case e.Pin != "":
				go c.pin(e)
			case e.CopyUp != nil:
				go c.copyUp(e)
			case e.Fill != nil:
				go c.fill(e)
			case e.Skip != 0:
				go c.judgeSkip(e)
			case e.Overlay != 0:
				c.watchingFor.Store(e.Overlay, nil)
			case e.Warm != nil:
				go func() { c.judge(e, c.prepareWarming(e.Warm)) }()
			case e.Names != nil:
				go func() {
					lookUp(filepath.Join(c.dir, e.List), e.Names)
					c.judge(e, 0)
				}()
			case e.Token != 0:
				go func() {
					listDir(filepath.Join(c.dir, e.List), false)
					c.judge(e, 0)
				}()
			default:
				select {
				case listing <- struct{}{}:
					go func() {
						listDir(filepath.Join(c.dir, e.List), e.Subdirectories)
						<-listing
					}()
				default:
				}
			}
		}
	}
}

func (c *Client) fail(stuck *Stuck) {
	f := Failure{PID: stuck.PID, Err: errors.New(stuck.Message)}
	if stuck.Permanent {
		f.Err = fmt.Errorf("%w: %s", chunk.ErrCorrupt, stuck.Message)
	}
	for _, name := range stuck.Names {
		f.Paths = append(f.Paths, filepath.Join(c.dir, name))
	}
	select {
	case c.failures <- f:
	default: // it is reported again in a second
	}
}

func (c *Client) pin(e Upcall) {
	fd, err := unix.Open(filepath.Join(c.dir, e.Pin), unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		slog.Warn("lazyfs: cannot name a forgotten file", "err", err)
	} else {
		// The name has to last only until the waiting request has used it.
		for held := false; !held; {
			select {
			case c.pinned <- fd:
				held = true
			default:
				c.unpinOldest()
			}
		}
	}
	c.judge(e, 0)
}

func (c *Client) unpinOldest() bool {
	select {
	case fd := <-c.pinned:
		_ = unix.Close(fd)
		return true
	default:
		return false
	}
}

// lookUp is listDir for some of a directory's names.
func lookUp(dir string, names []string) {
	var group sync.WaitGroup
	for part := range slices.Chunk(names, len(names)/4+1) {
		group.Go(func() {
			for _, name := range part {
				_, _ = os.Lstat(filepath.Join(dir, name)) // it only stays cold
			}
		})
	}
	group.Wait()
}

// listDir reads a directory for the sake of the dentries that this makes.
func listDir(dir string, subdirectories bool) {
	entries, _ := os.ReadDir(dir) // if this fails, lookups are only slower
	var group errgroup.Group
	group.SetLimit(4)
	for _, e := range entries {
		if subdirectories && e.IsDir() {
			group.Go(func() error {
				listDir(filepath.Join(dir, e.Name()), false)
				return nil
			})
		}
	}
	_ = group.Wait()
}
