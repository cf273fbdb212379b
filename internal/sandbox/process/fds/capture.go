package fds

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Captures collect the States of a frozen sandbox's containers. They are not safe for concurrent use.
type Captures []*Capture

// common is what they share.
type common struct {
	containers Captures
	blobs      []snapshot.Blob
	leased     map[inode]bool // for writing
	// spent counts against maxState, and stale against maxStale.
	spent, stale int
}

// A Capture collects the State of one container.
type Capture struct {
	*common
	ctx     context.Context
	sandbox Sandbox
	ids     idMap
	reader  snapshot.Reader
	sink    pack.Sink
	state   *State

	all     []*description
	byInode map[uint64][]*description // each in the kernel's order, see find
	owned   []int                     // descriptors of ours, closed at the end

	mapped     map[mappedKey]mappedFile
	current    map[placement]bool // known not to be stale
	ghosts     map[inode]uint32
	pipes      map[inode]uint32
	terminals  []*terminal
	segments   map[int32]uint32
	unix       []*unixSocket
	tcp        []*tcpSocket
	inotifies  []*inotify
	idleTimers []*description       // for recountTimers
	unaccepted []*unixSocket        // listeners, for Consume
	aborted    []*unixSocket        // with messages behind an error, for Consume
	refused    []*description       // UDP sockets with datagrams behind an error, for Consume
	locked     map[inode][]heldLock // through descriptors, and leases aside
	programs   map[inode]int32      // on the disk, each with a process that runs it
	room       Room
	// lastStale says, by process and file, whether the last mapping that could tell was from before a copy-up.
	lastStale  map[placement]bool
	originals  map[tracee.Range]ID // by init's addresses
	staleFiles map[chunk.Hash]ID
	initMaps   []tracee.Mapping
	// unsearched says that a search has had to pass over a directory.
	unsearched bool
	diagFD     int
}

// A description is an open file description, and one place where it can be reached.
type description struct {
	id   ID
	file *File
	pid  int // on the host; ours if only the daemon holds it
	fd   int
	info tracee.Fields
}

type inode struct{ dev, ino uint64 }

// NewCaptures starts a capture, which writes large contents to sink. The caller must Close it.
func NewCaptures(ctx context.Context, containers []Sandbox, reader snapshot.Reader, sink pack.Sink) Captures {
	shared := &common{leased: map[inode]bool{}}
	for _, sandbox := range containers {
		shared.containers = append(shared.containers, shared.newCapture(ctx, sandbox, reader, sink))
	}
	return shared.containers
}

func (shared *common) newCapture(ctx context.Context, sandbox Sandbox, reader snapshot.Reader, sink pack.Sink) *Capture {
	return &Capture{
		common: shared, ctx: ctx, sandbox: sandbox, ids: idMap{pid: sandbox.InitPID}, reader: reader, sink: sink,
		state:    &State{Version: version, Zombies: sandbox.Zombies},
		byInode:  map[uint64][]*description{},
		mapped:   map[mappedKey]mappedFile{},
		current:  map[placement]bool{},
		ghosts:   map[inode]uint32{},
		pipes:    map[inode]uint32{},
		locked:   map[inode][]heldLock{},
		programs: map[inode]int32{},
		diagFD:   -1,

		lastStale: map[placement]bool{}, originals: map[tracee.Range]ID{}, staleFiles: map[chunk.Hash]ID{},
	}
}

// maxState bounds the memory that a capture takes in the daemon. The sandbox's own limit does not: thousands of
// pipes or sockets can refer to the same few pages.
const maxState, bytesPerPacket = 128 << 20, 128

func (c *Capture) spend(bytes int) error {
	if c.spent += bytes; c.spent > maxState {
		return refuse("more than %d MiB of descriptors, and of data queued in them", maxState>>20)
	}
	return cmp.Or(budget.Spend(c.ctx, bytes), c.ctx.Err())
}

// each takes each step in all containers before the next.
func (cs Captures) each(steps ...func(*Capture) error) error {
	for _, step := range steps {
		for _, c := range cs {
			if err := step(c); err != nil {
				return c.Blame(err)
			}
		}
	}
	return nil
}

// Close puts back what the Captures have taken, and frees what they hold.
func (cs Captures) Close() (err error) {
	for _, c := range cs {
		err = errors.Join(err, c.Blame(c.restoreEvents()))
		closeAll(c.owned)
		c.owned = nil
	}
	return err
}

// Begin must come before anything opens the sandbox's files.
func (cs Captures) Begin() error {
	if err := cs.each((*Capture).captureTables, (*Capture).measureEvents); err != nil || len(cs) == 1 {
		return err
	}
	return cs.shareOutHostEnds()
}

func (c *Capture) captureTables() error {
	for _, p := range c.sandbox.Processes {
		if err := c.captureTable(p); err != nil {
			return blame(p.PID, err)
		}
	}
	return nil
}

// Finish captures all descriptors. It returns the blobs that the States refer to.
func (cs Captures) Finish() ([]snapshot.Blob, error) {
	type c = Capture
	if err := cs.each(
		(*c).captureIPC, (*c).captureHostEnds, (*c).describeAll,
		// These need to know every description.
		(*c).compareWithOthers, (*c).checkSize, (*c).captureMemoryDir, (*c).captureDev, (*c).copyUpWritten, (*c).refuseWrittenPrograms,
		(*c).refuseFullAttributes, (*c).measureRoom, (*c).linkEpolls, (*c).linkUnix, (*c).linkWatches, (*c).checkLate, (*c).refuseSharedQueues,
	); err != nil {
		return nil, err
	}
	if err := cs.linkTCP(); err != nil {
		return nil, err
	}
	err := cs.each((*c).finishTerminals, (*c).findAdjustments, (*c).refuseHiddenLocks, (*c).recountTimers, (*c).takeEvents)
	return cs[0].blobs, err
}

// State is valid after Finish.
func (c *Capture) State() *State { return c.state }

func (c *Capture) describeAll() error {
	// The list grows as descriptors are found in flight.
	for i := 0; i < len(c.all); i++ {
		if err := c.ctx.Err(); err != nil {
			return err
		}
		if d := c.all[i]; d.pid != 0 {
			if err := cmp.Or(c.describe(d), c.spend(proto.Size(d.file))); err != nil {
				return d.blame(err)
			}
		}
	}
	return nil
}

// checkSize refuses a State whose descriptions would not fit in one table, as restore needs. Init has our limit.
func (c *Capture) checkSize() error {
	const others = 1000 // memory files, terminals that fill gaps, and the like
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	if need := c.state.slots(); need > others && uint64(need+others) > limit.Max {
		return refuse("%d open files at once", len(c.state.Files))
	}
	return nil
}

func blame[T int | int32](pid T, err error) error {
	if refusal := (*Error)(nil); errors.As(err, &refusal) && refusal.PID == 0 {
		refusal.PID = int(pid)
	}
	return err
}

func (d *description) blame(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("descriptor %d: %w", d.file.Number, blame(d.file.Holder, err))
}

func (c *Capture) captureTable(p Process) error {
	numbers, err := tracee.ListNumbers(p.HostPID, "fd")
	if err != nil {
		return err
	}
	table := &Table{Pid: int32(p.PID)}
	c.state.Tables = append(c.state.Tables, table)
	for _, number := range numbers {
		d, info, err := c.intern(p.HostPID, number)
		if err != nil {
			return err
		}
		if d.file.Holder == 0 {
			d.file.Holder, d.file.Number = int32(p.PID), int32(number)
		}
		table.Descriptors = append(table.Descriptors,
			&Descriptor{Number: int32(number), File: d.id, CloseOnExec: info.Uint("flags", 8)&unix.O_CLOEXEC != 0})
		if err := c.captureLocks(table, p.HostPID, number, info, d.pid == p.HostPID && d.fd == number); err != nil {
			return err
		}
	}
	return nil
}

func (c *Capture) captureHostEnds() error {
	for _, id := range slices.Sorted(maps.Keys(c.sandbox.External)) {
		// File.Fd could make it blocking.
		raw, err := c.sandbox.External[id].SyscallConn()
		if err != nil {
			return err
		}
		fd := -1
		if err := raw.Control(func(n uintptr) { fd = int(n) }); err != nil {
			return err
		}
		d, _, err := c.intern(os.Getpid(), fd)
		if err != nil {
			return err
		}
		c.state.HostEnds = append(c.state.HostEnds, &HostEnd{Id: id, File: d.id})
	}
	return nil
}

// intern returns the description behind a descriptor, and the descriptor's fdinfo.
func (c *Capture) intern(pid, fd int) (*description, tracee.Fields, error) {
	info, err := tracee.ReadFields(pid, "fdinfo/"+strconv.Itoa(fd))
	if err != nil {
		return nil, "", err
	}
	ino := info.Uint("ino", 10)
	at, found, err := c.find(ino, func(d *description) (int, error) { return kcmp(d.pid, pid, kcmpFile, d.fd, fd) })
	if err != nil {
		return nil, "", err
	}
	if !found {
		d := c.add(&File{Flags: uint32(info.Uint("flags", 8)) &^ unix.O_CLOEXEC, Position: int64(info.Uint("pos", 10))})
		d.pid, d.fd, d.info = pid, fd, info
		c.byInode[ino] = slices.Insert(c.byInode[ino], at, d)
	}
	return c.byInode[ino][at], info, c.spend(len(info))
}

// find searches the descriptions of an inode number. kcmp orders as well as compares, so even the thousands of
// eventfds that share one inode take a logarithmic number of calls each.
func (c *Capture) find(ino uint64, compare func(*description) (int, error)) (at int, found bool, err error) {
	at, found = slices.BinarySearchFunc(c.byInode[ino], 0, func(d *description, _ int) int {
		order, e := compare(d)
		err = errors.Join(err, e)
		return order
	})
	return at, found, err
}

func (c *Capture) add(file *File) *description {
	c.state.Files = append(c.state.Files, file)
	d := &description{id: ID(len(c.state.Files)), file: file}
	c.all = append(c.all, d)
	return d
}

func (c *Capture) describe(d *description) error {
	name := "fd/" + strconv.Itoa(d.fd)
	link, err := readlink(d.pid, name)
	if err != nil {
		return err
	}
	if strings.HasPrefix(link, "/") {
		return c.describeLinked(d, name, link)
	}
	kind, _, _ := strings.Cut(link, ":")
	switch {
	case d.file.Flags&unix.O_PATH != 0:
		return refuse("an O_PATH descriptor of %s", link)
	case kind == "pipe":
		err = c.capturePipe(d, "")
	case kind == "socket":
		err = d.borrow(func(fd int) error { return c.captureSocket(d, fd) })
	case link == "anon_inode:[eventfd]":
		captureEventfd(d)
	case link == "anon_inode:[eventpoll]":
		d.file.Kind = &File_Epoll{&Epoll{}}
	case link == "anon_inode:[timerfd]":
		err = c.captureTimerfd(d)
	case link == "anon_inode:[signalfd]":
		captureSignalfd(d)
	case link == "anon_inode:inotify":
		err = c.captureInotify(d)
	case link == "anon_inode:[pidfd]" || kind == "pidfd":
		err = c.capturePidfd(d)
	case slices.Contains(namespaces, kind):
		d.file.Kind = &File_Namespace{kind}
	default:
		return refuse("a descriptor of %s", link)
	}
	if err != nil {
		return err
	}
	return c.captureOwner(d)
}

// borrow calls f with a descriptor of ours for the description. Holding them all would be too many.
func (d *description) borrow(f func(fd int) error) error {
	if d.pid == os.Getpid() {
		return f(d.fd)
	}
	return borrow(d.pid, d.fd, f)
}

// path returns the link in /proc through which the description's file can be opened again.
func (d *description) path() string { return tracee.Path(d.pid, "fd/"+strconv.Itoa(d.fd)) }

// innerPID translates the id of a task from our pid namespace to the sandbox's. It gives zero for one that is
// gone or outside.
func (c *Capture) innerPID(hostPID int) int32 {
	for _, p := range c.sandbox.Processes {
		if p.HostPID == hostPID {
			return int32(p.PID)
		}
	}
	ours, err := tracee.Readlink(c.sandbox.InitPID, "ns/pid")
	if theirs, _ := tracee.Readlink(hostPID, "ns/pid"); err != nil || theirs != ours {
		return 0
	}
	status, _ := tracee.ReadFields(hostPID, "status")
	return int32(status.Uint("NSpid", 10))
}

// innerGroup does the same for a process group, whose leader may be gone.
func (c *Capture) innerGroup(hostGroup int) int32 {
	for _, p := range c.sandbox.Processes {
		if group, err := unix.Getpgid(p.HostPID); err == nil && group == hostGroup {
			status, _ := tracee.ReadFields(p.HostPID, "status")
			return int32(status.Uint("NSpgid", 10))
		}
	}
	return 0
}
