package process

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/process/fds"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A reader is a process that has a file open or mapped, from before its copy-up.
type reader struct {
	*frozenProcess
	descriptors []renewal
	mappings    []tracee.Mapping
	// locks has those of all its descriptors of the file, since closing any drops the process's own.
	locks []*fds.Lock
}

// A renewal is a descriptor, and our own of the description that is to replace its.
type renewal struct {
	number, fresh int
	flags         uint64 // for dup3
}

// A replaced is a description of the sandbox's and its successor, both by descriptors of ours.
type replaced struct{ old, fresh int }

// maxReplaced descriptions are replaced at a time, which keeps a sandbox from using up our descriptors.
const maxReplaced = 256

// reopen replaces the read-only descriptions of a file, and the shared mappings of them. Offsets, flags, locks and
// sharing are kept. A process whose mappings cannot be replaced is killed, since it would read wrong bytes.
func (f *Frozen) reopen(ino uint64) error {
	var errs []error
	round := &renewals{ino: ino, done: map[heldAt]bool{}, first: true}
	for more := true; more; round.first = false {
		errs = append(errs, f.reopenSome(round))
		more, round.more = round.more, false
	}
	return errors.Join(errs...)
}

// renewals are those of one file.
type renewals struct {
	ino   uint64
	known []replaced // in this round
	done  map[heldAt]bool
	// The first round replaces the mappings too. more says that a round has had to leave some descriptors.
	first, more bool
}

type heldAt struct{ pid, number int }

func (f *Frozen) reopenSome(round *renewals) error {
	round.known = nil
	defer func() {
		for _, r := range round.known {
			_, _ = unix.Close(r.old), unix.Close(r.fresh)
		}
	}()
	// All are read before any is changed, as that moves the locks of shared descriptions.
	var readers []*reader
	var errs []error
	for _, p := range f.processes {
		if len(p.threads) == 0 {
			continue
		}
		r := &reader{frozenProcess: p}
		if round.first {
			r.mappings = sharedReadOnly(p.pid, ".", round.ino)
		}
		if err := r.readDescriptors(round); err != nil {
			errs = append(errs, r.giveUp(err))
		} else if len(r.descriptors)+len(r.mappings) > 0 {
			readers = append(readers, r)
		}
	}
	for _, r := range readers {
		errs = append(errs, r.giveUp(r.renew()))
	}
	return errors.Join(errs...)
}

func (r *reader) giveUp(err error) error {
	if err != nil && len(r.mappings) > 0 && r.threads[0].Stopped() { // being traced, it still has its id
		_ = unix.Kill(r.pid, unix.SIGKILL)
		return fmt.Errorf("killed process %d: %w", r.id, err)
	}
	return err
}

func (r *reader) readDescriptors(round *renewals) error {
	for _, number := range descriptorsOf(tracee.Path(r.pid, ""), round.ino) {
		info, err := tracee.ReadFields(r.pid, "fdinfo/"+strconv.Itoa(number))
		if err != nil {
			return err
		}
		locks, err := fds.ReadLocks(number, info)
		if err != nil {
			return err
		}
		r.locks = append(r.locks, locks...)
		flags := info.Uint("flags", 8)
		if flags&(unix.O_ACCMODE|unix.O_PATH) != unix.O_RDONLY || round.done[heldAt{r.pid, number}] {
			continue
		}
		fresh, err := successor(r.pid, number, &round.known)
		if errors.Is(err, errRoundIsFull) {
			round.more = true
			continue
		}
		if round.done[heldAt{r.pid, number}] = true; err != nil {
			return err
		}
		r.descriptors = append(r.descriptors, renewal{number, fresh, flags & unix.O_CLOEXEC})
	}
	return nil
}

var errRoundIsFull = errors.New("no more descriptions can be replaced in this round")

// successor returns our descriptor of what replaces a process's description, making it if it is not yet known.
func successor(pid, number int, known *[]replaced) (int, error) {
	const dupQuery = 1027 // F_DUPFD_QUERY
	old, err := tracee.BorrowFD(pid, number)
	if err != nil {
		return -1, err
	}
	for _, r := range *known {
		if same, _ := unix.FcntlInt(uintptr(old), dupQuery, r.old); same == 1 {
			return r.fresh, unix.Close(old)
		}
	}
	if len(*known) == maxReplaced {
		return -1, errors.Join(errRoundIsFull, unix.Close(old))
	}
	fresh, err := tracee.Open(os.Getpid(), "fd/"+strconv.Itoa(old), unix.O_RDONLY|unix.O_NONBLOCK)
	if err != nil {
		return -1, errors.Join(err, unix.Close(old))
	}
	*known = append(*known, replaced{old, fresh})
	flags, flagsErr := unix.FcntlInt(uintptr(old), unix.F_GETFL, 0)
	offset, offsetErr := unix.Seek(old, 0, unix.SEEK_CUR)
	_, setErr := unix.FcntlInt(uintptr(fresh), unix.F_SETFL, flags)
	_, seekErr := unix.Seek(fresh, offset, unix.SEEK_SET)
	return fresh, errors.Join(flagsErr, offsetErr, setErr, seekErr)
}

// renew hands the process its new descriptions over a socket: it may no longer be able to open the file itself.
func (r *reader) renew() (err error) {
	t := r.threads[0].Thread
	maps, err := tracee.ReadSmaps(r.pid)
	if err != nil {
		return err
	}
	scratch, err := tracee.Install(t, maps)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, scratch.Remove(t)) }()
	// It may have all the descriptors that its soft limit allows. Only a host with CAP_SYS_RESOURCE can raise the hard one.
	const usualMost = 1 << 20 // fs.nr_open
	var had unix.Rlimit
	if unix.Prlimit(r.pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: usualMost, Max: usualMost}, &had) == nil {
		defer func() { err = errors.Join(err, unix.Prlimit(r.pid, unix.RLIMIT_NOFILE, &had, nil)) }()
	}
	b := new(tracee.Batch)
	limit := b.Out(16)
	b.Call(unix.SYS_PRLIMIT64, 0, unix.RLIMIT_NOFILE, nil, limit)
	if err := scratch.Run(t, b); err != nil {
		return err
	}
	setLimit := func(soft uint64) *tracee.Batch {
		b := new(tracee.Batch)
		b.Call(unix.SYS_PRLIMIT64, 0, unix.RLIMIT_NOFILE, b.Words(soft, limit.Word(1)), nil)
		return b
	}
	defer func() { err = errors.Join(err, scratch.Run(t, setLimit(limit.Word(0)))) }()
	b = setLimit(limit.Word(1))
	pair := b.Out(8)
	b.Call(unix.SYS_SOCKETPAIR, unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK, 0, pair)
	if err := scratch.Run(t, b); err != nil {
		return err
	}
	inbox, spare := le.Uint32(pair.Bytes()), le.Uint32(pair.Bytes()[4:])
	defer func() {
		b := new(tracee.Batch)
		b.Call(unix.SYS_CLOSE, inbox)
		fds.TakeLocks(b, r.locks)
		err = errors.Join(err, scratch.Run(t, b))
	}()
	outbox, err := tracee.BorrowFD(r.pid, int(spare))
	if err == nil {
		defer unix.Close(outbox)
	}
	// That leaves a number free for what is received.
	if _, closeErr := t.Syscall(scratch.SyscallAddr(), unix.SYS_CLOSE, uint64(spare)); err != nil || closeErr != nil {
		return errors.Join(err, closeErr)
	}
	lend := func(fd int, use func(*tracee.Batch, tracee.Load)) error {
		if err := unix.Sendmsg(outbox, []byte{0}, unix.UnixRights(fd), nil, 0); err != nil {
			return err
		}
		b := new(tracee.Batch)
		const controlAt = 32 // in a msghdr
		control := b.Bytes(unix.UnixRights(-1))
		b.Call(unix.SYS_RECVMSG, inbox, b.Words(0, 0, 0, 0, 0, uint64(unix.CmsgSpace(4)), 0).Point(controlAt, control), 0)
		received := control.Load32(unix.CmsgLen(0))
		use(b, received)
		b.Call(unix.SYS_CLOSE, received)
		return scratch.Run(t, b)
	}

	for _, d := range r.descriptors {
		if err := lend(d.fresh, d.replace); err != nil {
			return err
		}
	}
	for _, m := range r.mappings {
		at, found := slices.BinarySearchFunc(maps, m.Start, func(m tracee.Mapping, start uint64) int { return cmp.Compare(m.Start, start) })
		if !found {
			return tracee.ErrGone
		}
		fresh, err := tracee.Open(r.pid, m.MapFile(), unix.O_RDONLY|unix.O_NONBLOCK)
		if err != nil {
			return err
		}
		err = lend(fresh, func(b *tracee.Batch, fd tracee.Load) { remap(b, &maps[at], fd) })
		if err := errors.Join(err, unix.Close(fresh)); err != nil {
			return err
		}
	}
	return nil
}

func (d renewal) replace(b *tracee.Batch, fd tracee.Load) {
	// A private mapping would keep the old description, and so its locks.
	b.Call(unix.SYS_FLOCK, d.number, unix.LOCK_UN)
	b.Call(unix.SYS_FCNTL, d.number, unix.F_OFD_SETLK, b.Words(unix.F_UNLCK, 0, 0, 0))
	b.Call(unix.SYS_DUP3, fd, d.number, d.flags)
}

func remap(b *tracee.Batch, m *tracee.Mapping, fd tracee.Load) {
	flags, _ := parseFlags(m)
	how := unix.MAP_SHARED | unix.MAP_FIXED
	if flags&noReserve != 0 {
		how |= unix.MAP_NORESERVE
	}
	b.Call(unix.SYS_MMAP, m.Start, m.Size(), m.Prot, how, fd, m.Offset)
	// The writer may have cut the file short, and then it cannot be locked in memory.
	setFlags(func(nr int, args ...uint64) {
		words := make([]any, len(args))
		for i, arg := range args {
			words[i] = arg
		}
		b.Call(nr, words...).MayFail()
	}, m.Range, flags)
}
