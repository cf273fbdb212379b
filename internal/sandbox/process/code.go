package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/process/stubs"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Searching a file for its sites means reading all of its code, so the findings are kept in two places:
//
//   - The host keeps those of inherited files by their contents, for all its sandboxes.
//   - Each sandbox keeps its own by a stamp that survives a fork, and hands them on in its snapshots. So a child on
//     another host reads no code that an ancestor has searched. A snapshot is hostile, so it is given
//     another's findings only in place of equal ones.

// searchedContents is the host's.
var searchedContents = otter.Must(&otter.Options[chunk.Hash, *stubs.Findings]{
	MaximumWeight: 16 << 20,
	Weigher:       func(_ chunk.Hash, found *stubs.Findings) uint32 { return uint32(weightOf(found)) },
})

// weightOf is about how much memory findings take.
func weightOf(found *stubs.Findings) int { return 200 + 4*proto.Size(found) }

// A stamp changes whenever a file's contents do.
type stamp struct {
	inode   uint32
	size    uint64
	changed int64
}

func stampOf(st *unix.Statx_t) stamp { return stamp{uint32(st.Ino), st.Size, nanoseconds(st.Ctime)} }

func nanoseconds(t unix.StatxTimestamp) int64 { return t.Sec*1e9 + int64(t.Nsec) }

// searchedFiles are a sandbox's. The lock is a leaf.
type searchedFiles struct {
	mu     sync.Mutex
	files  map[stamp]*stubs.Findings
	weight int
}

// maxSearchedWeight is enough for about a thousand libraries.
const maxSearchedWeight = 256 << 10

func (s *searchedFiles) get(key stamp) *stubs.Findings {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.files[key]
}

// add starts afresh when there are too many, most of which are then of programs that have ended.
func (s *searchedFiles) add(key stamp, found *stubs.Findings) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.files == nil || s.weight > maxSearchedWeight {
		s.files, s.weight = map[stamp]*stubs.Findings{}, 0
	}
	s.files[key] = found
	s.weight += weightOf(found)
}

func (s *searchedFiles) save() (saved []*state.SearchedFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	order := func(a, b stamp) int {
		return cmp.Or(cmp.Compare(a.inode, b.inode), cmp.Compare(a.changed, b.changed), cmp.Compare(a.size, b.size))
	}
	for _, key := range slices.SortedFunc(maps.Keys(s.files), order) {
		saved = append(saved, &state.SearchedFile{Inode: key.inode, Size: key.size, ChangedNs: key.changed, Findings: s.files[key]})
	}
	return saved
}

// restoredFindings has the latest findings that a snapshot has brought for each stamp.
var restoredFindings = otter.Must(&otter.Options[stamp, *stubs.Findings]{
	MaximumWeight: 16 << 20,
	Weigher:       func(_ stamp, found *stubs.Findings) uint32 { return uint32(weightOf(found)) },
})

// shareFindings has relatives that were saved apart use one copy of equal findings, and so one template of their stubs.
// Different files keep different copies, as that is how a searcher tells them apart.
func shareFindings(saved []*state.SearchedFile) {
	for _, file := range saved {
		key := stamp{file.Inode, file.Size, file.ChangedNs}
		if known, ok := restoredFindings.GetIfPresent(key); ok && proto.Equal(known, file.Findings) {
			file.Findings = known
		} else if weightOf(file.Findings) <= maxSearchedWeight {
			restoredFindings.Set(key, file.Findings)
		}
	}
}

func (s *searchedFiles) load(saved []*state.SearchedFile) {
	for _, file := range saved {
		if weightOf(file.Findings) <= maxSearchedWeight {
			s.add(stamp{file.Inode, file.Size, file.ChangedNs}, file.Findings)
		}
	}
}

// What a searcher takes from its budget for each of these, so that no sandbox can keep it busy for long.
const mappingCost, fileCost, pageCost = 16, 1024, 1024

// A searcher goes through the code of a sandbox's processes once.
type searcher struct {
	ctx     context.Context
	sandbox *Sandbox
	budget  *stubs.Budget
	seen    map[fileID]*stubs.Findings
	// onlyRecalls makes it fail with errNotSearched for a file whose findings the sandbox lacks.
	onlyRecalls bool
}

var (
	errNotSearched = errors.New("its code has yet to be searched")
	errUnread      = errors.New("the store has not given its code") // which may pass
)

func (s *Sandbox) newSearcher(ctx context.Context) *searcher {
	return &searcher{ctx: ctx, sandbox: s, budget: stubs.NewBudget(), seen: map[fileID]*stubs.Findings{}}
}

// codeOf returns the executable mappings of files in the process with that directory of /proc.
func (s *searcher) codeOf(dir string) (code []stubs.Code, err error) {
	maps, err := unix.Open(dir+"maps", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("%smaps: %w: %w", dir, tracee.ErrGone, err)
	}
	defer unix.Close(maps)
	return s.codeIn(dir, maps)
}

// codeIn is codeOf for a caller that has the process's maps open.
func (s *searcher) codeIn(dir string, maps int) (code []stubs.Code, err error) {
	s.sandbox.mu.Lock()
	bases := s.sandbox.bases
	s.sandbox.mu.Unlock()
	var m tracee.Mapping
	for {
		if m, err = queryCode(maps, m.End); errors.Is(err, unix.ENOENT) {
			return code, nil
		} else if err != nil {
			return nil, fmt.Errorf("%smaps: %w: %w", dir, tracee.ErrGone, err)
		}
		if err := s.ctx.Err(); err != nil {
			return nil, err
		}
		snapshot.NoteProgress(s.ctx)
		if s.budget.Instructions < 0 {
			return append(code, stubs.Code{Start: m.Start, End: m.End, Findings: &stubs.Findings{Obstacle: stubs.ErrTooMuchCode.Error()}}), nil
		}
		s.budget.Instructions -= mappingCost
		id := fileID{m.Dev, m.Inode}
		if _, isMemory := bases[id]; isMemory {
			continue
		}
		if s.seen[id] == nil {
			s.budget.Instructions -= fileCost
			if s.seen[id], err = s.findingsOf(dir + m.MapFile()); err != nil {
				return nil, err
			}
		}
		s.budget.Instructions -= int64(len(s.seen[id].Sites)+len(s.seen[id].LaterSites)) * stubs.SiteCost
		next := stubs.Code{Start: m.Start, End: m.End, Offset: m.Offset, Shared: m.Shared, Findings: s.seen[id]}
		if n := len(code); n > 0 && continues(code[n-1], next) {
			code[n-1].End = next.End
		} else {
			code = append(code, next)
		}
	}
}

func continues(a, b stubs.Code) bool {
	return a.Findings == b.Findings && a.End == b.Start && a.Shared == b.Shared && b.Offset-a.Offset == b.Start-a.Start
}

// findingsOf takes a link in /proc to a mapped file.
func (s *searcher) findingsOf(link string) (*stubs.Findings, error) {
	var st unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, link, 0, unix.STATX_BASIC_STATS, &st) == nil && st.Mode&unix.S_IFMT == unix.S_IFREG {
		if found := s.sandbox.searched.get(stampOf(&st)); found.IsCurrent() {
			return found, nil
		}
	}
	if s.onlyRecalls {
		return nil, errNotSearched
	}
	// The process may be running, and map another file there at any time.
	fd, err := unix.Open(link, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %w", link, tracee.ErrGone, err)
	}
	defer unix.Close(fd)
	if err := unix.Statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS, &st); err != nil {
		return nil, fmt.Errorf("%s: %w", link, err)
	}
	if st.Mode&unix.S_IFMT != unix.S_IFREG {
		return new(stubs.Findings), nil
	}
	found, err := s.search(fmt.Sprintf("/proc/self/fd/%d", fd), &st)
	if errors.Is(err, stubs.ErrTooMuchCode) {
		return &stubs.Findings{Obstacle: err.Error()}, nil
	} else if err != nil {
		return nil, fmt.Errorf("searching a program's code: %w", err)
	}
	s.sandbox.searched.add(stampOf(&st), found)
	return found, nil
}

// search avoids reading through the sandbox's mount. Its inotify watches would report that, and all of an inherited
// file's code would join its working set.
func (s *searcher) search(link string, st *unix.Statx_t) (*stubs.Findings, error) {
	file, data := s.locate(link, st)
	if data != nil {
		if found, ok := searchedContents.GetIfPresent(data.Hash()); ok {
			return found, nil
		}
		found, err := stubs.Search(s.ctx, &blobReader{searcher: s, blob: *data}, data.Size(), s.budget)
		if err == nil {
			searchedContents.Set(data.Hash(), found)
		}
		return found, err
	}
	if file == nil {
		var err error
		file, err = os.OpenFile(link, os.O_RDONLY|unix.O_NONBLOCK|unix.O_NOATIME, 0)
		if errors.Is(err, unix.EWOULDBLOCK) {
			return &stubs.Findings{Obstacle: "it has a write lease"}, nil
		} else if err != nil {
			return nil, err
		}
	}
	defer file.Close()
	return stubs.Search(s.ctx, file, int64(st.Size), s.budget)
}

// locate finds a file's contents in the upper layer or in the lower, by its path. It finds neither for one that has
// been deleted, or that was inherited and has been renamed.
func (s *searcher) locate(link string, st *unix.Statx_t) (*os.File, *snapshot.Blob) {
	disk := s.sandbox.disk.Load()
	path, err := os.Readlink(link)
	if disk == nil || err != nil || st.Nlink == 0 {
		return nil, nil
	}
	path = disk.pathOf(path)
	file, err := disk.OpenWritten(path)
	if err == nil {
		var upper unix.Stat_t
		if unix.Fstat(int(file.Fd()), &upper) == nil && stampOf(st) == (stamp{uint32(st.Ino), uint64(upper.Size), upper.Ctim.Nano()}) {
			return file, nil
		}
		_ = file.Close()
	}
	if !errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	entry := snapshot.Entry{Dir: disk.Tree}
	for name := range strings.SplitSeq(strings.TrimPrefix(path, "/"), "/") {
		if entry, err = snapshot.Lookup(s.ctx, disk.Reader, entry.Dir, name); err != nil {
			return nil, nil
		}
	}
	// It may have been written through another of its names.
	if uint32(entry.Ino) != uint32(st.Ino) || uint64(entry.Data.Size()) != st.Size || entry.Mtime.UnixNano() != nanoseconds(st.Mtime) {
		return nil, nil
	}
	return nil, &entry.Data
}

type blobReader struct {
	*searcher
	blob snapshot.Blob
	// fetched is the latest part that was fetched ahead, and ends has where reads have ended.
	fetched snapshot.Range
	ends    map[int64]bool
}

// ReadAt fetches ahead once reads follow each other, since a program that starts may be waiting.
func (r *blobReader) ReadAt(p []byte, offset int64) (int, error) {
	const leastAhead, mostAhead = 2 << 20, 16 << 20
	reader := r.sandbox.disk.Load().Reader
	if cache, ok := reader.(snapshot.Prefetcher); ok && r.ends[offset] && (offset < r.fetched.Offset || offset >= r.fetched.End()) {
		r.fetched = snapshot.Range{Offset: offset, Length: min(max(2*r.fetched.Length, leastAhead), mostAhead, r.blob.Size()-offset)}
		r.blob.LoadNodes(r.ctx, reader, []snapshot.Range{r.fetched})
		refs, _ := r.blob.Refs(r.ctx, reader, offset, r.fetched.Length) // the read meets any error again
		_ = cache.Prefetch(r.ctx, refs)
	}
	if r.ends == nil {
		r.ends = map[int64]bool{}
	}
	r.ends[offset+int64(len(p))] = true
	n, err := r.blob.ReadAt(r.ctx, reader, p, offset)
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, chunk.ErrCorrupt) && !errors.Is(err, blob.ErrNotFound) {
		err = fmt.Errorf("%w: %w", errUnread, err)
	}
	return n, err
}
