// Package procstat serves /proc/PID/stat for restored processes, status and statm for large ones (resident.go), and
// for every sandbox /proc/stat (machine.go)
// and the files that show what it uses (usage.go).
//
// The kernel cannot set a process's start time or CPU times. Programs take the pid and the start time together as a
// process's identity, so after a restore Java and psutil would take their children for strangers. A restore therefore
// mounts a file of this file system over each process's stat. It reads as the real one, with the old start time, and
// with the CPU times from before added. The kernel removes the mount when the process is reaped.
// journal/start-times.md has the alternatives.
//
// Invariants:
//
//   - A file's name says all about it, so the daemon tells the server nothing unasked, and the server holds no descriptor.
//   - A reader learns no more than the real file would tell it, and no number from outside its pid namespace.
//   - What the server holds is bounded by the number of mounts, however often a sandbox opens or reads them.
//
// The server's locks are leaves.
package procstat

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/maypok86/otter/v2"
	"golang.org/x/sys/unix"
)

// Fields of /proc/PID/stat, numbered as in proc_pid_stat(5).
const (
	firstAfterName = 3
	// FirstCPUField is followed by the three other CPU times.
	FirstCPUField = 14
	StartField    = 22
	lastField     = 52
)

var (
	// pidFields differ between pid namespaces: the parent, group, session and foreground group.
	pidFields = []int{4, 5, 6, 8}
	// guardedFields are shown only to those who could trace the process, with what the others see.
	guardedFields = map[int]string{26: "1", 27: "1", 28: "0", 29: "0", 30: "0", 35: "0", 45: "0", 46: "0", 47: "0", 48: "0", 49: "0", 50: "0", 51: "0", 52: "0"}
)

// Times are in clock ticks.
type Times struct {
	// Start is on the sandbox's CLOCK_BOOTTIME.
	Start uint64
	// CPU is the user and system time of the process, and then those of the children that it has waited for.
	CPU [4]uint64
}

// A File stands for one of a process's files.
type File struct {
	Init int // the host's pid for the sandbox's init
	PID  int // in the sandbox
	// Base is Stat, Status or Statm.
	Base string
	// Run, if set, is as in Usage, and has the process's AbsentPages added to its resident size.
	Run uint64
	// Times are the process's start time, and what it had used before it was restored.
	Times
	// cpus makes it stand for /proc/stat instead.
	cpus     int
	instance uint64 // tells the files of that kind apart
	// usage makes it stand for that instead.
	usage Usage
}

const nameFormat = "%d-%d-%d-%d-%d-%d-%d-%d-%s"

// Name returns the file's name in the top directory of the file system.
func (f File) Name() string {
	return fmt.Sprintf(nameFormat, f.Init, f.PID, f.Start, f.CPU[0], f.CPU[1], f.CPU[2], f.CPU[3], f.Run, f.Base)
}

func parseName(name string) (f File, ok bool) {
	if _, err := fmt.Sscanf(name, machineFormat, &f.cpus, &f.instance); err == nil {
		return f, f.cpus > 0
	}
	if _, err := fmt.Sscanf(name, usageFormat, &f.usage.Run, &f.usage.Kind); err == nil {
		return f, f.usage.Run != 0
	}
	_, err := fmt.Sscanf(name, nameFormat, &f.Init, &f.PID, &f.Start, &f.CPU[0], &f.CPU[1], &f.CPU[2], &f.CPU[3], &f.Run, &f.Base)
	return f, err == nil
}

// A stat is the text of a /proc/PID/stat.
type stat struct {
	head   []byte // the pid and the name
	fields [][]byte
	owner  uint32
}

func readStat(path string) (*stat, error) {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	var st unix.Stat_t
	if err := unix.Fstat(fd, &st); err != nil {
		return nil, err
	}
	text := make([]byte, 2048)
	n, err := unix.Read(fd, text)
	if err != nil {
		return nil, err
	}
	end := bytes.LastIndexByte(text[:n], ')') + 1
	s := &stat{head: text[:end], fields: bytes.Fields(text[end:n]), owner: st.Uid}
	if len(s.fields) <= lastField-firstAfterName {
		return nil, io.ErrUnexpectedEOF
	}
	return s, nil
}

func (s *stat) field(n int) *[]byte { return &s.fields[n-firstAfterName] }

func (f File) hostPID() (int, error) {
	if f.cpus > 0 || f.usage.Run != 0 {
		return 0, nil
	}
	const fromNamespace = 0x8004b706 // NS_GET_PID_FROM_PIDNS
	namespace, err := unix.Open(fmt.Sprintf("/proc/%d/ns/pid", f.Init), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(namespace)
	pid, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(namespace), fromNamespace, uintptr(f.PID))
	if errno != 0 {
		return 0, errno
	}
	return int(pid), nil
}

// statText returns what a thread, with the host's ids, is to read. The sandbox's own copy of the real file is covered.
// So the sums over all threads come from the host's copy, and the pids from the sandbox's file for the first thread.
func (f File) statText(hostPID int, absent uint64, reader fuse.Caller) ([]byte, error) {
	whole, err := readStat(fmt.Sprintf("/proc/%d/stat", hostPID))
	if err != nil {
		return nil, err
	}
	inside, err := readStat(fmt.Sprintf("/proc/%d/root/proc/%d/task/%[2]d/stat", f.Init, f.PID))
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(*whole.field(StartField), *inside.field(StartField)) {
		return nil, os.ErrProcessDone // one of its pids has been given to another
	}
	for _, n := range pidFields {
		*whole.field(n) = *inside.field(n)
	}
	*whole.field(StartField) = strconv.AppendUint(nil, f.Start, 10)
	for i, before := range f.CPU {
		field := whole.field(FirstCPUField + i)
		since, _ := strconv.ParseUint(string(*field), 10, 64)
		*field = strconv.AppendUint(nil, before+since, 10)
	}
	*whole.field(residentField) = []byte(addTo(string(*whole.field(residentField)), absent))
	if int(reader.Pid) == hostPID { // it sleeps only because it waits for us
		*whole.field(firstAfterName) = []byte("R")
	}
	if reader.Uid != whole.owner && !f.isRoot(reader.Uid) {
		for n, hidden := range guardedFields {
			*whole.field(n) = []byte(hidden)
		}
	}
	return fmt.Appendf(nil, "%s %s\n", inside.head, bytes.Join(whole.fields, []byte(" "))), nil
}

// isRoot reports whether a user of the host is the sandbox's root, as whom init runs.
func (f File) isRoot(user uint32) bool {
	var st unix.Stat_t
	return unix.Stat(fmt.Sprintf("/proc/%d", f.Init), &st) == nil && st.Uid == user
}

const (
	// maxTexts bounds the open files whose text is remembered. One that is forgotten reads as the text is now.
	maxTexts, maxText = 16 << 10, 4 << 10
	// A handle is a serial number and the process's pid on the host.
	pidBits = 22
	forever = 1 << 30 // seconds
)

type server struct {
	fuse.RawFileSystem
	usage      func(Usage) []byte
	readers    *turns
	lastHandle atomic.Uint64
	// texts has the last reading by handle, so that a read in pieces sees one text. As in the kernel, a read elsewhere gets a new one.
	texts *otter.Cache[uint64, reading]

	mu       sync.Mutex
	files    map[uint64]*shownFile
	nodes    map[File]uint64
	lastNode uint64
}

// A reading is a text, and the offset at which the last read of it ended.
type reading struct {
	text []byte
	end  uint64
}

// A shownFile is one that the kernel has a node for.
type shownFile struct {
	File
	lookups uint64
}

// New returns the file system, for a FUSE server.
func New(usage func(Usage) []byte) fuse.RawFileSystem {
	return &server{
		usage:         usage,
		RawFileSystem: fuse.NewDefaultRawFileSystem(),
		readers:       newTurns(),
		texts:         otter.Must(&otter.Options[uint64, reading]{MaximumSize: maxTexts}),
		files:         map[uint64]*shownFile{},
		nodes:         map[File]uint64{},
		lastNode:      fuse.FUSE_ROOT_ID,
	}
}

func attributes(node uint64, file File) fuse.Attr {
	if node == fuse.FUSE_ROOT_ID {
		return fuse.Attr{Ino: node, Mode: unix.S_IFDIR | 0o700, Nlink: 2}
	}
	if file.usage.Kind == CgroupDir {
		return fuse.Attr{Ino: node, Mode: unix.S_IFDIR | 0o555, Nlink: 2}
	}
	return fuse.Attr{Ino: node, Mode: unix.S_IFREG | 0o444, Nlink: 1, Blksize: 1024}
}

// find keeps a sandbox, which can look into its CgroupDir, from naming any other file.
func (s *server) find(dir uint64, name string) (File, bool) {
	if dir == fuse.FUSE_ROOT_ID {
		return parseName(name)
	}
	kind, ok := CgroupFiles[name]
	return File{usage: Usage{Run: s.file(dir).usage.Run, Kind: kind}}, ok
}

// Lookup lets a name expire at once, so that the kernel forgets the node as soon as its mount is gone.
func (s *server) Lookup(_ <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	file, ok := s.find(in.NodeId, name)
	if !ok {
		return fuse.ENOENT
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	node, known := s.nodes[file]
	if !known {
		s.lastNode++
		node = s.lastNode
		s.nodes[file] = node
		s.files[node] = &shownFile{File: file}
	}
	s.files[node].lookups++
	out.NodeId, out.Attr, out.AttrValid = node, attributes(node, file), forever
	return fuse.OK
}

func (s *server) Forget(node, lookups uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	file := s.files[node]
	if file == nil {
		return
	}
	file.lookups -= lookups
	if file.lookups == 0 {
		delete(s.files, node)
		delete(s.nodes, file.File)
	}
}

// file takes a node that the kernel has looked up and not forgotten.
func (s *server) file(node uint64) File {
	s.mu.Lock()
	defer s.mu.Unlock()
	if file := s.files[node]; file != nil {
		return file.File
	}
	return File{}
}

func (s *server) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	out.Attr, out.AttrValid = attributes(in.NodeId, s.file(in.NodeId)), forever
	return fuse.OK
}

func (s *server) Open(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	pid, err := s.file(in.NodeId).hostPID()
	if err != nil {
		return fuse.ENOENT
	}
	out.Fh = s.lastHandle.Add(1)<<pidBits | uint64(pid)
	out.OpenFlags = fuse.FOPEN_DIRECT_IO | fuse.FOPEN_NOFLUSH
	return fuse.OK
}

func (s *server) Read(_ <-chan struct{}, in *fuse.ReadIn, _ []byte) (fuse.ReadResult, fuse.Status) {
	last, known := s.texts.GetIfPresent(in.Fh)
	text := last.text
	if in.Offset == 0 || !known || in.Offset != last.end {
		defer s.readers.take(in.Uid)()
		var status fuse.Status
		text, status = s.text(s.file(in.NodeId), int(in.Fh&(1<<pidBits-1)), in.Caller)
		if !status.Ok() {
			return nil, status
		}
	}
	piece := text[min(in.Offset, uint64(len(text))):]
	piece = piece[:min(int(in.Size), len(piece))]
	if len(text) <= maxText {
		s.texts.Set(in.Fh, reading{text, in.Offset + uint64(len(piece))})
	}
	return fuse.ReadResultData(piece), fuse.OK
}

// text returns what a thread is to read of a file. hostPID is the process's, if the file is a process's.
func (s *server) text(file File, hostPID int, reader fuse.Caller) ([]byte, fuse.Status) {
	if usage := file.usage; usage.Run != 0 {
		usage.Reader = reader.Uid
		text := s.usage(usage)
		if usage.Kind == Environ && len(text) == 0 {
			return nil, fuse.EACCES
		}
		return text, fuse.OK
	}
	absent := func() uint64 {
		if file.Run == 0 {
			return 0
		}
		return firstNumber(string(s.usage(Usage{Run: file.Run, Kind: AbsentPages, PID: hostPID})))
	}
	text, err := withSteady(absent, func(absent uint64) ([]byte, error) {
		switch {
		case file.cpus > 0:
			return machineText(file.cpus, int(reader.Pid))
		case file.Base == Status:
			return file.statusText(absent, int(reader.Pid) == hostPID)
		case file.Base == Statm:
			return file.statmText(absent)
		}
		return file.statText(hostPID, absent, reader)
	})
	if err != nil {
		return nil, fuse.Status(unix.ESRCH)
	}
	return text, fuse.OK
}

// OpenDir and ReadDir show a CgroupDir as empty. Programs come to its files through links.
func (s *server) OpenDir(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status { return fuse.OK }

func (s *server) ReadDir(<-chan struct{}, *fuse.ReadIn, *fuse.DirEntryList) fuse.Status {
	return fuse.OK
}

func (s *server) ReadDirPlus(<-chan struct{}, *fuse.ReadIn, *fuse.DirEntryList) fuse.Status {
	return fuse.OK
}

func (s *server) Release(_ <-chan struct{}, in *fuse.ReleaseIn) { s.texts.Invalidate(in.Fh) }

func (s *server) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	*out = fuse.StatfsOut{Bsize: 4096, Frsize: 4096, NameLen: unix.NAME_MAX}
	return fuse.OK
}
