package fds

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

var lockKinds = map[string]Lock_Kind{"POSIX": Lock_POSIX, "OFDLCK": Lock_OFD, "FLOCK": Lock_FLOCK, "LEASE": Lock_LEASE}

// captureLocks records the locks that one descriptor shows. Those that belong to the description, and not to the
// process, are kept only for its first descriptor. Waiters need nothing: their calls restart.
func (c *Capture) captureLocks(table *Table, hostPID, number int, info tracee.Fields, first bool) error {
	for _, line := range info.All("lock") {
		words := strings.Fields(line)
		lock, err := parseLock(number, words)
		if err != nil {
			return err
		}
		// The machine has one inode for all of these, so a fork could not take the lock while its parent has it.
		if link, _ := readlink(hostPID, "fd/"+strconv.Itoa(number)); strings.HasPrefix(link, "anon_inode:") && link != "anon_inode:[pidfd]" {
			return notNow("a lock on %s", link)
		}
		if lock.Kind != Lock_POSIX && !first {
			continue
		}
		var st unix.Stat_t
		if err := unix.Stat(tracee.Path(hostPID, "fd/"+strconv.Itoa(number)), &st); err != nil {
			return err
		}
		if file := (inode{st.Dev, st.Ino}); lock.Kind == Lock_LEASE {
			lock.FileOwner, _ = c.ids.inner(st.Uid, st.Gid)
		} else if hostPID != os.Getpid() {
			c.locked[file] = append(c.locked[file], heldLock{hostPID, lock})
		}
		// These show only what is to be left of them. A descriptor that can write cannot have had a read lease.
		if words[2] == "BREAKING" && words[3] == "READ" {
			lock.Write, lock.BrokenBy = true, new(uint32(unix.O_RDONLY))
		} else if words[2] == "BREAKING" {
			lock.Write, lock.BrokenBy = info.Uint("flags", 8)&unix.O_ACCMODE != unix.O_RDONLY, new(uint32(unix.O_WRONLY))
		}
		if lock.Kind == Lock_LEASE && lock.Write {
			c.leased[inode{st.Dev, st.Ino}] = true
		}
		table.Locks = append(table.Locks, lock)
	}
	return nil
}

// captureLocksInFlight records the locks of a description that no process has a descriptor for.
func (c *Capture) captureLocksInFlight(d *description, info tracee.Fields) error {
	var table Table
	if err := c.captureLocks(&table, d.pid, d.fd, info, true); err != nil {
		return err
	}
	for _, lock := range table.Locks {
		if lock.Number = 0; lock.Kind == Lock_LEASE {
			return notNow("a lease on a file in flight")
		}
	}
	d.file.Locks = table.Locks
	return nil
}

func (r *Restorer) lockInFlight() {
	for slot, file := range r.files {
		for _, lock := range file.Locks {
			lock = proto.CloneOf(lock)
			lock.Number = int32(slot)
			TakeLocks(r.batch, []*Lock{lock})
		}
	}
}

// refuseLeased must come before a mapped or unlinked file is opened, by a link in /proc. That would break a write
// lease, and a restore could not take one while it has the file open for mapping.
func (c *Capture) refuseLeased(via, name string) error {
	var st unix.Stat_t
	if len(c.leased) > 0 && unix.Stat(via, &st) == nil && c.leased[inode{st.Dev, st.Ino}] {
		return notNow("a write lease on %s, which is mapped or unlinked", name)
	}
	return nil
}

// refuseHiddenLocks looks for locks of descriptions that only a mapping keeps open. Nothing says which mapping. Only
// files in memory can have them: a mapping of a file on an overlay holds the file beneath, and not the description.
func (c *Capture) refuseHiddenLocks() error {
	for key, file := range c.mapped {
		var fs unix.Statfs_t
		if unix.Statfs(file.via, &fs) != nil || fs.Type != unix.TMPFS_MAGIC || !isLocked(file.via) {
			continue
		}
		// The machine's list of locks skips entries while others change it. So the locks that we know of are lifted for a
		// moment, in which nothing runs that could take them.
		known := c.locked[key.inode]
		err := c.runForLocks(known, dropLocks)
		hidden := isLocked(file.via)
		if err := errors.Join(err, c.runForLocks(known, TakeLocks)); err != nil {
			return err
		}
		if hidden {
			return notNow("a lock on %s that only a mapping holds", key.path)
		}
	}
	return nil
}

type heldLock struct {
	hostPID int
	*Lock
}

// runForLocks has the holder of each lock make the calls that add appends.
func (c *Capture) runForLocks(locks []heldLock, add func(*tracee.Batch, []*Lock)) (err error) {
	batches := map[int]*tracee.Batch{}
	for _, held := range locks {
		if batches[held.hostPID] == nil {
			batches[held.hostPID] = new(tracee.Batch)
		}
		add(batches[held.hostPID], []*Lock{held.Lock})
	}
	for pid, b := range batches {
		err = errors.Join(err, c.sandbox.Run(pid, b))
	}
	return err
}

func dropLocks(b *tracee.Batch, locks []*Lock) {
	for _, lock := range locks {
		switch span := b.Words(unix.F_UNLCK, uint64(lock.Start), uint64(lock.Length), 0); lock.Kind {
		case Lock_POSIX:
			b.Call(unix.SYS_FCNTL, lock.Number, unix.F_SETLK, span)
		case Lock_OFD:
			b.Call(unix.SYS_FCNTL, lock.Number, unix.F_OFD_SETLK, span)
		default:
			b.Call(unix.SYS_FLOCK, lock.Number, unix.LOCK_UN)
		}
	}
}

func isLocked(path string) bool {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return errors.Is(err, unix.EWOULDBLOCK)
	}
	defer unix.Close(fd)
	defer func() { _ = unix.Flock(fd, unix.LOCK_UN) }() // a child of ours may be sharing the description
	span := unix.Flock_t{Type: unix.F_WRLCK}
	return unix.FcntlFlock(uintptr(fd), unix.F_OFD_GETLK, &span) != nil || span.Type != unix.F_UNLCK || unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB) != nil
}

// parseLock reads the likes of "1: POSIX ADVISORY WRITE 1234 fe:00:5678 0 EOF".
func parseLock(number int, words []string) (*Lock, error) {
	if len(words) != 8 {
		return nil, refuse("the lock %q", strings.Join(words, " "))
	}
	kind, known := lockKinds[words[1]]
	if !known {
		return nil, refuse("a lock of kind %s", words[1])
	}
	lock := &Lock{Kind: kind, Number: int32(number), Write: words[3] == "WRITE"}
	lock.Start, _ = strconv.ParseInt(words[6], 10, 64)
	if last, err := strconv.ParseInt(words[7], 10, 64); err == nil { // else EOF
		lock.Length = last - lock.Start + 1
	}
	return lock, nil
}

// ReadLocks returns the locks in a descriptor's fdinfo, but not its lease.
func ReadLocks(number int, info tracee.Fields) (locks []*Lock, err error) {
	for _, line := range info.All("lock") {
		lock, err := parseLock(number, strings.Fields(line))
		if err != nil {
			return nil, err
		}
		if lock.Kind != Lock_LEASE {
			locks = append(locks, lock)
		}
	}
	return locks, nil
}

// TakeLocks appends the calls that take locks.
func TakeLocks(b *tracee.Batch, locks []*Lock) {
	for _, lock := range locks {
		mode, operation := uint64(unix.F_RDLCK), unix.LOCK_SH
		if lock.Write {
			mode, operation = unix.F_WRLCK, unix.LOCK_EX
		}
		var call *tracee.Call
		switch span := b.Words(mode, uint64(lock.Start), uint64(lock.Length), 0); lock.Kind {
		case Lock_POSIX:
			call = b.Call(unix.SYS_FCNTL, lock.Number, unix.F_SETLK, span)
		case Lock_OFD:
			call = b.Call(unix.SYS_FCNTL, lock.Number, unix.F_OFD_SETLK, span)
		case Lock_FLOCK:
			call = b.Call(unix.SYS_FLOCK, lock.Number, operation|unix.LOCK_NB)
		default:
			b.Call(unix.SYS_SETFSUID, lock.FileOwner)
			call = b.Call(unix.SYS_FCNTL, lock.Number, unix.F_SETLEASE, mode)
			b.Call(unix.SYS_SETFSUID, 0)
		}
		call.Label("taking a lock")
	}
}

// breakLeases starts breaking again, with the whole time to give in. It comes before setOwners, so that the holder
// is not told twice.
func (r *Restorer) breakLeases() {
	for _, table := range r.state.Tables {
		for _, lock := range table.Locks {
			if lock.BrokenBy == nil {
				continue
			}
			at := slices.IndexFunc(table.Descriptors, func(d *Descriptor) bool { return d.Number == lock.Number })
			if at < 0 {
				r.fail(fmt.Errorf("%w: a lease without a descriptor", ErrInvalid))
				return
			}
			slot := r.FD(table.Descriptors[at].File)
			r.in(1)
			r.call(unix.SYS_FCNTL, slot, unix.F_SETOWN, 0)
			r.reopen(slot, lock.GetBrokenBy()).MayFail() // with EWOULDBLOCK
		}
	}
}
