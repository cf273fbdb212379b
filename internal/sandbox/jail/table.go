package jail

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// A table is a list of system calls for init, which stops at the first failure.
// No call sees another's result, but descriptors are predictable: those passed
// and opened take the lowest free numbers, and are closed when the table ends.
type table struct {
	// watch, if set, is called once it is the table's turn, and done when the wait for its outcome is over.
	watch func() (done func())

	key     uint64 // opens privileged calls; see policy.go
	records []record
	data    []byte
	files   []int
}

type record struct {
	what      string // for errors
	nr        uint32
	tolerated uint32 // a bit for each errno
	args      [6]uint64
	child     uint64 // the index of the record where a fork's child goes on
}

// Data lies at a fixed place, so that pointers are known before the table's length is.
const (
	maxRecords = 128
	endOfTable = ^uint32(0)
	dataStart  = tableAddr + maxRecords*recordSize
)

// call appends a system call. A string or []byte argument is passed by address.
// The result is valid until the next call.
func (t *table) call(what string, nr uint32, args ...any) *record {
	r := record{what: what, nr: nr}
	for i, arg := range args {
		r.args[i] = t.word(arg)
	}
	t.records = append(t.records, r)
	return &t.records[len(t.records)-1]
}

// tolerate lets the table go on after these failures, which must be below 32.
func (r *record) tolerate(errnos ...unix.Errno) {
	for _, errno := range errnos {
		r.tolerated |= 1 << errno
	}
}

// privileged is call for what the seccomp policy denies to programs.
func (t *table) privileged(what string, nr uint32, args ...any) *record {
	r := t.call(what, nr, args...)
	r.args[5] = t.key
	return r
}

// fork appends a call that forks and ends the parent's part. What is appended
// afterwards runs in the child.
func (t *table) fork(what string, nr uint32, args ...any) {
	child := uint64(len(t.records) + 2)
	t.call(what, nr, args...).child = child
	t.call("", endOfTable)
}

func (t *table) word(arg any) uint64 {
	switch v := arg.(type) {
	case int:
		return uint64(v)
	case uint32:
		return uint64(v)
	case uint64:
		return v
	case string:
		return t.word(append([]byte(v), 0))
	case []byte:
		at := uint64(dataStart + len(t.data))
		t.data = append(t.data, v...)
		t.data = append(t.data, make([]byte, -len(t.data)&7)...)
		return at
	}
	panic(fmt.Sprintf("jail: system call argument of type %T", arg))
}

// words lays out a structure of 64-bit fields.
func (t *table) words(fields ...any) (b []byte) {
	for _, f := range fields {
		b = le.AppendUint64(b, t.word(f))
	}
	return b
}

// strings returns the addresses of copies of list.
func (t *table) strings(list []string) (addresses []any) {
	for _, s := range list {
		addresses = append(addresses, t.word(s))
	}
	return addresses
}

// vector lays out a null-terminated list such as argv.
func (t *table) vector(addresses []any) uint64 {
	return t.word(le.AppendUint64(t.words(addresses...), 0))
}

// pass sends fd along with the table, and returns its number in init.
func (t *table) pass(fd int) int {
	t.files = append(t.files, fd)
	if n := len(t.files) - 1; n < controlFD {
		return n
	}
	return len(t.files) + 1
}

// giveBack sends descriptors of init to the daemon.
func (t *table) giveBack(fds ...int) {
	rights := unix.UnixRights(fds...)
	iovec := t.words(t.words(msgFiles, 0, 0), messageSize)
	t.call("send descriptors", unix.SYS_SENDMSG, controlFD, t.words(0, 0, iovec, 1, rights, len(rights), 0), 0)
}

func (t *table) mount(source, target, fstype string, flags int, options string) *record {
	return t.privileged("mount "+target, unix.SYS_MOUNT, source, target, fstype, flags, options)
}

// writeFile needs descriptor 0 to be free.
func (t *table) writeFile(path, value string) {
	t.call("open "+path, unix.SYS_OPEN, path, unix.O_WRONLY)
	t.call("write "+path, unix.SYS_WRITE, 0, value, len(value))
	t.call("close "+path, unix.SYS_CLOSE, 0)
}

func (t *table) encode() ([]byte, error) {
	if len(t.records) >= maxRecords || dataStart-tableAddr+len(t.data) > tableSize {
		return nil, &CallError{"send arguments", unix.E2BIG}
	}
	b := make([]byte, 0, maxRecords*recordSize+len(t.data))
	for _, r := range t.records {
		b = le.AppendUint32(le.AppendUint32(b, r.nr), r.tolerated)
		for _, arg := range r.args {
			b = le.AppendUint64(b, arg)
		}
		if r.child != 0 {
			r.child = tableAddr + r.child*recordSize
		}
		b = le.AppendUint64(b, r.child)
	}
	b = le.AppendUint32(b, endOfTable)
	return append(b[:maxRecords*recordSize], t.data...), nil
}

func (t *table) failure(address, errno uint64) error {
	what := "unknown call"
	if i := (address - tableAddr) / recordSize; i < uint64(len(t.records)) {
		what = t.records[i].what
	}
	return &CallError{what, unix.Errno(errno)}
}

// A CallError is a system call that failed inside a jail.
type CallError struct {
	What  string
	Errno unix.Errno
}

func (e *CallError) Error() string { return e.What + ": " + e.Errno.Error() }
func (e *CallError) Unwrap() error { return e.Errno }
