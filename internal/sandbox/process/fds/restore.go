package fds

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// headroom is how many low descriptors stay free, for calls that return one.
const headroom = 8

// Restorers are those of a sandbox's containers, in order.
type Restorers []*Restorer

// A Restorer makes a State real again. See the package comment for the order of its methods.
//
// In the shared table, description id waits in slot base+id, and spare slots follow the last of them.
type Restorer struct {
	// OpenMark is the unused sixth argument of each call that opens a path.
	OpenMark uint64
	// Spare, unless zero, is init's descriptor of an empty disk. The unlinked files that were inherited go there.
	Spare int
	Site  Site
	// ResetOutside, if set, is lent each socket that was connected to the outside, and whose program has yet to find it reset.
	ResetOutside func(socket int) error

	containers Restorers
	ctx        context.Context
	state      *State
	blobs      []snapshot.Blob
	reader     snapshot.Reader
	initPID    int
	ids        idMap
	init       Task
	tasks      func(pid int) Task
	tables     map[int32]*Table

	base, top int
	free      []int // spare slots that were given back

	// Calls are queued for one task at a time, so that they run in the order in which they were written. The
	// first failure is kept and makes the rest do nothing.
	batch *tracee.Batch
	task  Task
	err   error

	ports  map[binding]int
	routes map[end]bool // of the TCP connections made so far in any container; only the first has it
	lent   []func()     // for takeBackOptions
	slaves []int        // by terminal
	last   []func()     // for Finish
	fills  []fill       // for fillAll

	unix             *unixRestore // nil if it has no such sockets
	attached         attachment   // the latest
	originals        map[originalKey]*Original
	sharingListeners map[uint16]int // slots of those with SO_REUSEPORT, by port
}

// NewRestorer prepares to restore a State under an init that has no children.
func NewRestorer(ctx context.Context, state *State, blobs []snapshot.Blob, reader snapshot.Reader, initPID int) *Restorer {
	r := &Restorer{ctx: ctx, state: state, blobs: blobs, reader: reader, initPID: initPID, ids: idMap{pid: initPID},
		batch: new(tracee.Batch), tables: map[int32]*Table{}, originals: map[originalKey]*Original{}, sharingListeners: map[uint16]int{}}
	r.containers = Restorers{r}
	for _, table := range state.GetTables() {
		r.tables[table.Pid] = table
	}
	return r
}

// each takes each step in all containers before the next. With only one, the calls of several steps are made at once.
func (rs Restorers) each(steps ...func(*Restorer)) error {
	for _, step := range steps {
		for _, r := range rs {
			if step(r); len(rs) > 1 && r.flush() != nil {
				return r.err
			}
		}
	}
	return rs[0].flush()
}

// Tasks returns the main thread of a process by its pid in a container, even one that is to be a zombie or to be reaped.
type Tasks func(container, pid int) Task

// Begin checks the States and makes what must exist before any process does, and the files that can be mapped privately.
func (rs Restorers) Begin(tasks Tasks) error {
	var states []*State
	for _, r := range rs {
		states = append(states, r.state)
	}
	for i, r := range rs {
		if err := cmp.Or(validate(r.state, len(r.blobs)), validateAcross(r.state, states)); err != nil {
			return err
		}
		r.containers = rs
		if err := r.begin(tasks(i, 1)); err != nil {
			return err
		}
	}
	type r = Restorer
	err := rs.each((*r).fillMemoryDir, (*r).restoreDev, (*r).copyUpPaths, (*r).openWrittenPaths, (*r).openPaths, (*r).openGhosts)
	if errors.Is(err, unix.ENOSPC) {
		return fmt.Errorf("%w: %w", ErrNoRoom, err)
	}
	return err
}

func (r *Restorer) begin(init Task) error {
	open, err := tracee.ListNumbers(r.initPID, "fd")
	if err != nil {
		return err
	}
	r.init, r.task = init, init
	r.base = slices.Max(append(open, 0)) + headroom
	r.top = r.base + len(r.state.Files) + 1
	r.growTable()
	r.openTerminals()
	if len(r.state.Terminals) > 0 { // a terminal's ENOSPC is the machine's
		return r.flush()
	}
	return nil
}

// growTable makes init's table as large as it will need to be. Growing one that is shared waits for an RCU grace
// period, which takes longer than a whole restore.
func (r *Restorer) growTable() {
	const initialSize = 64
	need := r.base + r.state.slots()
	for _, file := range r.state.Files {
		for _, watch := range file.GetEpoll().GetWatches() {
			need = max(need, int(watch.Number))
		}
	}
	if need >= initialSize {
		r.call(unix.SYS_DUP3, 1<<30, need, 0).MayFail() // the table grows before the source is looked up
	}
}

// slots is about how many restore uses.
func (s *State) slots() int {
	n := len(s.Files) + 2*len(s.Terminals) + len(s.Ghosts) + min(len(s.MemoryFiles), filledAtOnce) + headroom
	for _, file := range s.Files {
		if u := file.GetUnix(); u != nil && (u.Peer == 0 || u.Bound) {
			n += 2
		}
	}
	return n
}

// Open makes every other description. All tasks must still have init's root and capabilities, and be in their sessions and groups.
func (rs Restorers) Open(tasks Tasks) error {
	for i, r := range rs {
		r.tasks = func(pid int) Task { return tasks(i, pid) }
	}
	return rs.each(openSteps...)
}

var openSteps = slices.Concat([]func(*Restorer){
	(*Restorer).openProc, (*Restorer).openPipes, (*Restorer).openEvents, (*Restorer).openPidfds, (*Restorer).restoreIPC,
	(*Restorer).openNetlink, (*Restorer).openRefusedUDP, (*Restorer).openUDP,
}, tcpSteps, unixSteps, []func(*Restorer){
	(*Restorer).setFlags, (*Restorer).lockInFlight, (*Restorer).fillEpolls, (*Restorer).settleTerminals,
})

// FD returns the descriptor, in the shared table, for an ID that Capture.Link or Capture.Mapping gave.
func (r *Restorer) FD(id ID) int {
	if id == 0 || int(id) > len(r.state.Files) {
		return -1
	}
	return r.base + int(id)
}

// Place appends the calls that leave a process with its own descriptors and locks, and nothing else. No other process
// may share its table by then.
func (r *Restorer) Place(b *tracee.Batch, pid int) {
	const highest = 1<<32 - 1
	table := r.tables[int32(pid)]
	descriptors := table.GetDescriptors()

	// First move the slots that are in the way of a number.
	wanted, source := map[int]bool{}, map[ID]int{}
	for _, d := range descriptors {
		wanted[int(d.Number)] = true
		source[d.File] = r.FD(d.File)
	}
	vacant := 0
	for _, d := range descriptors {
		if !wanted[source[d.File]] {
			continue
		}
		for wanted[vacant] || source[ID(vacant-r.base)] != 0 {
			vacant++
		}
		b.Call(unix.SYS_DUP3, source[d.File], vacant, 0)
		source[d.File] = vacant
		vacant++
	}
	for _, d := range descriptors {
		b.Call(unix.SYS_DUP3, source[d.File], d.Number, d.flags())
	}
	next := int32(0)
	for _, d := range descriptors {
		if d.Number > next {
			b.Call(unix.SYS_CLOSE_RANGE, next, d.Number-1, 0)
		}
		next = d.Number + 1
	}
	b.Call(unix.SYS_CLOSE_RANGE, next, highest, 0)
	// Only now: closing any descriptor of a file drops the process's locks on it.
	TakeLocks(b, table.GetLocks())
}

func (d *Descriptor) flags() int {
	if d.CloseOnExec {
		return unix.O_CLOEXEC
	}
	return 0
}

// Finish completes the restore, leaves each init's table as it was, and returns the daemon's ends by id.
func (rs Restorers) Finish() (map[uint64]*os.File, error) {
	ends := map[uint64]*os.File{}
	type r = Restorer
	if err := rs.each((*r).openLate, (*r).breakLeases, (*r).takeLastSteps, (*r).addWatches, (*r).setOwners, func(r *Restorer) { r.handOver(ends) }); err != nil {
		for _, end := range ends {
			end.Close()
		}
		return nil, err
	}
	return ends, nil
}

func (r *Restorer) takeLastSteps() {
	for _, step := range r.last {
		step()
	}
}

// handOver adds the daemon's ends to ends, and closes every slot.
func (r *Restorer) handOver(ends map[uint64]*os.File) {
	for _, end := range r.state.HostEnds {
		r.do(func() error {
			fd, err := tracee.BorrowFD(r.initPID, r.FD(end.File))
			if err == nil {
				ends[end.Id] = os.NewFile(uintptr(fd), "sandbox stream "+strconv.FormatUint(end.Id, 10))
			}
			return err
		})
	}
	r.in(1)
	r.call(unix.SYS_CLOSE_RANGE, r.base+1, r.top, 0)
}

func (r *Restorer) file(id ID) *File { return r.state.Files[id-1] }

// files yields every description with its slot.
func (r *Restorer) files(yield func(slot int, file *File) bool) {
	for i, file := range r.state.Files {
		if !yield(r.base+i+1, file) {
			return
		}
	}
}

// in makes a process run the calls that follow. Init stands in for one that does not exist.
func (r *Restorer) in(pid int32) {
	task := r.init
	if r.tables[pid] != nil {
		if task = r.tasks(int(pid)); task.Thread == nil {
			r.fail(fmt.Errorf("%w: no process %d", ErrInvalid, pid))
			return
		}
	}
	r.inTask(task)
}

func (r *Restorer) inTask(task Task) {
	if task.Thread != r.task.Thread {
		_ = r.flush() // kept in r.err
		r.task = task
	}
}

func (r *Restorer) call(nr int, args ...any) *tracee.Call { return r.batch.Call(nr, args...) }

// keep moves the descriptor that a call returned into a slot.
func (r *Restorer) keep(fd any, slot int) {
	r.call(unix.SYS_DUP3, fd, slot, 0)
	r.call(unix.SYS_CLOSE, fd)
}

// spare returns an unused slot.
func (r *Restorer) spare() int {
	if n := len(r.free); n > 0 {
		slot := r.free[n-1]
		r.free = r.free[:n-1]
		return slot
	}
	r.top++
	return r.top - 1
}

// hold moves the descriptor that a call returned into a spare slot.
func (r *Restorer) hold(fd any) int {
	slot := r.spare()
	r.keep(fd, slot)
	return slot
}

// release closes spare slots.
func (r *Restorer) release(slots ...int) {
	for _, slot := range slots {
		r.call(unix.SYS_CLOSE, slot)
	}
	r.free = append(r.free, slots...)
}

func (r *Restorer) flush() error {
	batch := r.batch
	r.batch = new(tracee.Batch)
	if r.err == nil && !batch.Empty() {
		r.err = errors.Join(r.task.Scratch.Run(r.task.Thread, batch), r.ctx.Err())
	}
	return r.err
}

func (r *Restorer) fail(err error) {
	if r.err == nil {
		r.err = err
	}
}

// do runs f in the daemon, after the calls so far.
func (r *Restorer) do(f func() error) {
	if r.flush() == nil {
		r.fail(f())
	}
}

// borrow is do with a descriptor of ours for a slot.
func (r *Restorer) borrow(slot int, f func(fd int) error) {
	r.do(func() error { return borrow(r.initPID, slot, f) })
}

// slotPath is a path, in the sandbox, that leads to the file in a slot.
func slotPath(slot int) string { return "/proc/thread-self/fd/" + strconv.Itoa(slot) } // init's /proc/self/fd is covered

// setFlags sets the status flags. Until here, descriptions do not block, so that filling them cannot hang.
func (r *Restorer) setFlags() {
	r.in(1)
	for slot, file := range r.files {
		if _, segment := file.Kind.(*File_Segment); !segment && file.Flags&unix.O_PATH == 0 && !r.state.isLate(file) {
			r.call(unix.SYS_FCNTL, slot, unix.F_SETFL, file.Flags&^unix.O_ASYNC)
		}
	}
}
