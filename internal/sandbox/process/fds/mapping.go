package fds

import (
	"cmp"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/devices"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

type mappedKey struct {
	inode
	path   string
	flags  uint32
	shared bool
}

type mappedFile struct {
	id ID
	// upper says that older mappings of this file may still show the lower layer's bytes.
	upper bool
	via   string // one of its links in /proc
}

// A placement stands for all the mappings that one mmap of a file was cut into.
type placement struct {
	pid    int
	id     ID
	origin uint64
}

// Mapping returns the description behind a mapping that has an inode, in a process given by its pid on the host.
// The mapping must have its flags. The contents of shared memory are saved here; its private pages are the caller's.
func (c *Capture) Mapping(hostPID int, m *tracee.Mapping) (ID, error) {
	id, err := c.mapping(hostPID, m, m.Range)
	if err != nil {
		return 0, fmt.Errorf("mapping of %s: %w", m.Path, blame(c.innerPID(hostPID), err))
	}
	return id, nil
}

// mapping returns a description that is right for a part of m, at least.
func (c *Capture) mapping(pid int, m *tracee.Mapping, part tracee.Range) (ID, error) {
	key := mappedKey{inode{m.Dev, m.Inode}, m.Path, unix.O_RDONLY, m.Shared}
	if m.MayWriteFile() {
		key.flags = unix.O_RDWR
	}
	known, ok := c.mapped[key]
	if !ok {
		var err error
		if known, err = c.describeMapped(pid, m, key.flags); err != nil {
			return 0, err
		}
		known.via = tracee.Path(pid, m.MapFile())
		c.mapped[key] = known
	}
	at := placement{pid, known.id, m.Start - m.Offset}
	if !known.upper || c.current[at] {
		return known.id, nil
	}
	stale, sure, err := isStale(pid, m)
	// With no page of the file to tell by, it goes with the rest of its library. Or else it has pages of its own that
	// it could not have of the new file, which a restore could not give it either.
	if library := (placement{pid: pid, id: known.id}); sure {
		c.lastStale[library] = stale
	} else if err == nil && !m.Shared && pid != c.sandbox.InitPID {
		if stale = c.lastStale[library]; !stale {
			stale, err = hasPagesPastEnd(pid, m)
		}
	}
	if stale {
		return c.captureStale(pid, part, m.Offset+part.Start-m.Start)
	}
	c.current[at] = sure
	return known.id, err
}

func (c *Capture) describeMapped(pid int, m *tracee.Mapping, flags uint32) (mappedFile, error) {
	via := tracee.Path(pid, m.MapFile())
	link, err := readlink(pid, m.MapFile())
	if err != nil {
		return mappedFile{}, err
	}
	if err := c.refuseLeased(via, link); err != nil {
		return mappedFile{}, err
	}
	d := c.add(&File{Flags: flags, Mapped: true})
	if strings.HasPrefix(link, "/SYSV") && strings.HasSuffix(link, deleted) {
		var fs unix.Statfs_t
		if err := unix.Statfs(via, &fs); err == nil && fs.Type == unix.TMPFS_MAGIC {
			return mappedFile{id: d.id}, c.nameSegment(d.file, int32(m.Inode))
		}
	}
	if err = c.name(d.file, via, link); err != nil {
		return mappedFile{}, err
	}
	// Opening for writing copies a file up first.
	upper := flags == unix.O_RDONLY && inUpperLayer(via)
	if path := d.file.GetPath(); upper && m.Shared && path != nil {
		var st unix.Stat_t
		path.CopyUp = unix.Stat(via, &st) == nil && st.Size <= cheapCopy
	}
	return mappedFile{id: d.id, upper: upper}, nil
}

// cheapCopy is the largest file that every fork copies up only because it is mapped shared, and might be written
// later. Larger ones are mostly libraries and archives, which forks must share.
const cheapCopy = 1 << 20

// copyUpWritten marks the files that are open both for reading and for writing, and the sparse or large ones that are open for writing.
func (c *Capture) copyUpWritten() error {
	written, linked := map[string]bool{}, map[inode]bool{}
	for _, file := range c.state.Files {
		if name := string(file.GetPath().GetName()); file.Flags&unix.O_ACCMODE != unix.O_RDONLY && isOnDisk(name) {
			if st, err := c.statInside(name); err == nil && st.Nlink > 1 {
				linked[inode{st.Dev, st.Ino}] = true
			} else if err == nil && !written[name] {
				file.GetPath().Sparse = st.Nlink == 1 && (snapshot.IsMostlyHoles(st.Size, st.Blocks*512) || snapshot.IsWorthCloning(st.Size, st.Blocks*512))
			}
			written[name] = true
		}
	}
	isWritten := func(name string) bool {
		if written[name] || len(linked) == 0 || !isOnDisk(name) {
			return written[name]
		}
		st, err := c.statInside(name)
		return err == nil && linked[inode{st.Dev, st.Ino}]
	}
	for _, file := range c.state.Files {
		// Access mode 3 needs the right to write, and yet copies nothing up.
		mode := file.Flags & unix.O_ACCMODE
		if path := file.GetPath(); (mode == unix.O_RDONLY || mode == unix.O_ACCMODE) && isWritten(string(path.GetName())) {
			path.CopyUp = true
		}
	}
	return nil
}

func isOnDisk(path string) bool {
	name, inDev := strings.CutPrefix(path, "/dev/")
	isDevice := inDev && (devices.Numbers[name] != 0 || strings.HasPrefix(name, "pts/"))
	return path != "" && !strings.HasPrefix(path, "/proc/") && !isDevice && !isInMemoryDir(path)
}

// inUpperLayer reports whether a file's data is in the upper layer, whose file system alone keeps birth times.
func inUpperLayer(via string) bool {
	var st unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, via, 0, unix.STATX_BTIME, &st) == nil && st.Mask&unix.STATX_BTIME != 0 && IsOnOverlay(via)
}

// IsOnOverlay reports whether a link in /proc leads to the sandbox's disk. The overlay that shows /sys has no programs, and no upper layer.
// A directory of the disk has both those flags only as a read-only --tmpfs, which is empty.
func IsOnOverlay(via string) bool {
	const sysFlags = unix.ST_NOEXEC | unix.ST_RDONLY
	var fs unix.Statfs_t
	return unix.Statfs(via, &fs) == nil && fs.Type == unix.OVERLAYFS_SUPER_MAGIC && fs.Flags&sysFlags != sysFlags
}

// isStale reports whether a mapping was made before its file was copied up. Nothing in /proc tells, so it maps
// the file afresh and looks whether both have the same physical page.
func isStale(pid int, m *tracee.Mapping) (stale, sure bool, err error) {
	addr, err := firstFilePage(pid, m)
	if err != nil || addr == m.End {
		return false, false, err
	}
	fd, err := tracee.Open(pid, m.MapFile(), unix.O_RDONLY|unix.O_NONBLOCK) // a descriptor in flight may have a lease
	if err != nil {
		return false, false, err
	}
	defer unix.Close(fd)
	ours, err := unix.Mmap(fd, int64(m.Offset+addr-m.Start), tracee.PageSize, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return false, false, fmt.Errorf("mapping it again: %w", err)
	}
	defer func() { _ = unix.Munmap(ours) }()
	// The kernel may move a page between two looks, but hardly three times running.
	for range 3 {
		if theirs := frameOf(pid, addr); theirs == frameOf(os.Getpid(), address(ours)) {
			return false, theirs != 0, nil
		}
	}
	return true, true, nil
}

// The bits of an entry of pagemap.
const pagePresent, pageSwapped, pageOfFile, pageFrame = 1 << 63, 1 << 62, 1 << 61, 1<<55 - 1

// firstFilePage returns the first page of a mapping that is not a private copy, or its end.
func firstFilePage(pid int, m *tracee.Mapping) (uint64, error) {
	return firstPage(pid, m.Range, func(bits uint64) bool { return bits&pageOfFile != 0 || bits&(pagePresent|pageSwapped) == 0 })
}

// firstPage returns the first page of a range whose entry in pagemap is wanted, or its end.
func firstPage(pid int, r tracee.Range, wanted func(bits uint64) bool) (uint64, error) {
	entries := make([]byte, 4096)
	for addr := r.Start; addr < r.End; {
		if err := readPagemap(pid, addr, entries); err != nil {
			return 0, err
		}
		for p := entries; len(p) > 0 && addr < r.End; p, addr = p[8:], addr+tracee.PageSize {
			if wanted(le.Uint64(p)) {
				return addr, nil
			}
		}
	}
	return r.End, nil
}

// hasPagesPastEnd reports whether a mapping has pages beyond the end of its file. Cutting the file that it maps would
// have taken those.
func hasPagesPastEnd(pid int, m *tracee.Mapping) (bool, error) {
	var st unix.Stat_t
	if err := unix.Stat(tracee.Path(pid, m.MapFile()), &st); err != nil {
		return false, err
	}
	inFile := max((uint64(st.Size)+tracee.PageSize-1)&^(tracee.PageSize-1), m.Offset) - m.Offset
	if !m.Private || inFile >= m.Size() {
		return false, nil
	}
	addr, err := firstPage(pid, tracee.Range{Start: m.Start + inFile, End: m.End}, func(bits uint64) bool { return bits&pagePresent != 0 })
	return err == nil && addr < m.End, err
}

// frameOf faults a page in and returns its physical number, or zero if it is past the end of its file.
func frameOf(pid int, addr uint64) uint64 {
	var entry [8]byte
	if tracee.ReadMemory(pid, addr, entry[:1]) != nil || readPagemap(pid, addr, entry[:]) != nil {
		return 0
	}
	return le.Uint64(entry[:]) & pageFrame
}

func readPagemap(pid int, addr uint64, entries []byte) error {
	fd, err := tracee.Open(pid, "pagemap", unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	_, err = unix.Pread(fd, entries, int64(addr/tracee.PageSize*8))
	return err
}

// maxStale bounds what captureStale writes, since one file can be mapped many times.
const maxStale = 4 << 30

// captureStale saves the old bytes, which only the mapping can still reach, as a file without a name.
func (c *Capture) captureStale(pid int, part tracee.Range, offset uint64) (ID, error) {
	size := int64(offset + part.Size())
	blob, err := c.saveBlob(size, func(e *snapshot.BlobEditor) error {
		page := make([]byte, tracee.PageSize)
		for at := uint64(0); at < part.Size(); at += tracee.PageSize {
			if ended, err := c.readOrEnd(pid, part.Start+at, page); ended || err != nil {
				return cmp.Or(err, c.ctx.Err())
			}
			if c.stale += len(page); c.stale > maxStale {
				return refuse("more than %d GiB of mappings of files that have been written since", maxStale>>30)
			}
			if err := e.Write(c.ctx, int64(offset+at), page); err != nil {
				return err
			}
		}
		return c.ctx.Err()
	})
	if err != nil {
		return 0, err
	}
	// Forked processes then map one file again, and can share pages of it.
	hash := c.blobs[blob-1].Hash()
	if id := c.staleFiles[hash]; id != 0 {
		c.blobs = c.blobs[:blob-1]
		return id, nil
	}
	ghost := &Ghost{Attributes: &Attributes{Mode: unix.S_IFREG | 0o555}, Directory: []byte("/"), Size: size, Blob: blob}
	c.staleFiles[hash] = c.add(&File{Kind: &File_Ghost{c.addGhost(ghost)}}).id
	return c.staleFiles[hash], nil
}

// readOrEnd reads a mapped page, or reports that it lies past the end of its file. One whose chunk is lost fails alike.
func (c *Capture) readOrEnd(pid int, addr uint64, page []byte) (ended bool, err error) {
	read := func() error {
		return tracee.ReadRanges(pid, []tracee.Range{{Start: addr, End: addr + tracee.PageSize}}, page)
	}
	if ended = read() != nil; !ended || c.sandbox.FailedReads == nil {
		return ended, nil
	}
	before, err := c.sandbox.FailedReads(c.ctx)
	if err != nil || read() == nil {
		return false, err
	}
	after, err := c.sandbox.FailedReads(c.ctx)
	if err == nil && after != before {
		err = notNow("a mapping from before its file was written, whose old bytes cannot be read")
	}
	return true, err
}

// Map appends the calls that map a description, with the arguments of mmap. The address is fixed, whether or not
// the flags say so.
func (r *Restorer) Map(b *tracee.Batch, id ID, addr, length uint64, prot, flags int, offset uint64) {
	if r.FD(id) >= 0 {
		if kind, ok := r.file(id).Kind.(*File_Segment); ok {
			r.attach(attachment{b, id, addr, length, offset}, r.state.Segments[kind.Segment], prot)
			return
		}
	}
	if flags&unix.MAP_FIXED_NOREPLACE == 0 {
		flags |= unix.MAP_FIXED
	}
	b.Call(unix.SYS_MMAP, addr, length, prot, flags, r.FD(id), offset)
}
