package tracee

import (
	"encoding/binary"
	"fmt"
	"io"
	"reflect"

	"golang.org/x/sys/unix"
)

var le = binary.LittleEndian

// A Batch is a list of system calls, with their buffers, that a thread runs in one go. The first call to fail
// ends it, unless marked MayFail. The zero value is ready to use; a Batch runs once.
type Batch struct {
	table  []byte // records of recordSize, as the trampoline reads them
	data   []byte
	links  []link
	calls  []*Call
	outEnd int // data up to here is read back
	err    error
}

// A place is an offset in the table or the data, whose addresses are not known until the Batch runs.
type place struct {
	inData bool
	offset int
}

// A link asks for the address of one place to be stored at another.
type link struct{ at, to place }

// A record is {number int32, mayFail int32, six arguments, result}.
const (
	recordSize   = 64
	resultOffset = 56
	opEnd        = -1
	opCopy       = -2 // (to, from, length)
)

// A Call is one system call of a Batch. As an argument of a later call, it stands for its result.
type Call struct {
	batch  *Batch
	offset int
	label  string
	count  uint64 // see Moves
	child  *Thread
}

// A Buffer is memory in the tracee that lasts while its Batch runs. As an argument, it stands for its address.
type Buffer struct {
	batch        *Batch
	offset, size int
}

// A Load is an argument that is read from a Buffer just before the call, such as a descriptor from pipe2.
type Load struct {
	from place
	size int
}

// A CallError is the failure of a system call made in a tracee.
type CallError struct {
	Label string
	Nr    int
	Args  [6]uint64
	Errno unix.Errno
}

func (e *CallError) Error() string {
	text := fmt.Sprintf("system call %d%#x: %v", e.Nr, e.Args, e.Errno)
	if e.Label != "" {
		return e.Label + ": " + text
	}
	return text
}

func (e *CallError) Unwrap() error { return e.Errno }

// Empty reports whether the Batch has no calls.
func (b *Batch) Empty() bool { return len(b.table) == 0 }

// Call appends a system call. An argument is an integer of any type, nil, a string (passed with a final NUL),
// a []byte, a Buffer, a Load, or an earlier *Call of this Batch.
func (b *Batch) Call(nr int, args ...any) *Call {
	// Late arguments are filled in by copy records, which come first.
	at := len(b.table)
	for _, arg := range args {
		if _, late := b.late(arg); late {
			at += recordSize
		}
	}
	for i, arg := range args {
		if load, late := b.late(arg); late {
			b.copy(place{offset: at + 8 + 8*i}, load)
		}
	}
	b.record(nr)
	for i, arg := range args {
		b.set(at+8+8*i, arg)
	}
	call := &Call{batch: b, offset: at}
	b.calls = append(b.calls, call)
	return call
}

func (b *Batch) record(nr int) int {
	at := len(b.table)
	b.table = append(b.table, make([]byte, recordSize)...)
	le.PutUint32(b.table[at:], uint32(nr))
	return at
}

func (b *Batch) late(arg any) (Load, bool) {
	switch arg := arg.(type) {
	case *Call:
		if arg.batch != b {
			b.err = fmt.Errorf("argument is a call of another batch")
		}
		return Load{place{offset: arg.offset + resultOffset}, 8}, true
	case Load:
		return arg, true
	}
	return Load{}, false
}

func (b *Batch) copy(to place, from Load) {
	at := b.record(opCopy)
	b.links = append(b.links, link{place{offset: at + 8}, to}, link{place{offset: at + 16}, from.from})
	le.PutUint64(b.table[at+24:], uint64(from.size))
}

func (b *Batch) set(slot int, arg any) {
	switch arg := arg.(type) {
	case nil, *Call, Load:
	case string:
		b.set(slot, b.String(arg))
	case []byte:
		b.set(slot, b.Bytes(arg))
	case Buffer:
		b.links = append(b.links, link{place{offset: slot}, place{true, arg.offset}})
	default:
		switch v := reflect.ValueOf(arg); {
		case v.CanInt():
			le.PutUint64(b.table[slot:], uint64(v.Int()))
		case v.CanUint():
			le.PutUint64(b.table[slot:], v.Uint())
		default:
			b.err = fmt.Errorf("a %T cannot be an argument", arg)
		}
	}
}

// Bytes returns a Buffer that holds a copy of p.
func (b *Batch) Bytes(p []byte) Buffer {
	buf := Buffer{b, len(b.data), len(p)}
	b.data = append(append(b.data, p...), make([]byte, -len(p)&7)...)
	return buf
}

// String returns a Buffer that holds s and a NUL.
func (b *Batch) String(s string) Buffer { return b.Bytes(append([]byte(s), 0)) }

// Words returns a Buffer that holds 64-bit words.
func (b *Batch) Words(words ...uint64) Buffer {
	buf := Buffer{b, len(b.data), 8 * len(words)}
	for _, w := range words {
		b.data = le.AppendUint64(b.data, w)
	}
	return buf
}

// Out returns a Buffer of zeros that is read back after the Batch has run.
func (b *Batch) Out(size int) Buffer { return b.InOut(make([]byte, size)) }

// InOut returns a Buffer that holds a copy of p and is read back after the Batch has run.
func (b *Batch) InOut(p []byte) Buffer {
	buf := b.Bytes(p)
	b.outEnd = len(b.data)
	return buf
}

// Bytes returns what an Out or InOut buffer held when the Batch ended.
func (buf Buffer) Bytes() []byte { return buf.batch.data[buf.offset:][:buf.size:buf.size] }

// Word returns the i'th 64-bit word of Bytes.
func (buf Buffer) Word(i int) uint64 { return le.Uint64(buf.Bytes()[8*i:]) }

// Point stores the address of target at an offset in the buffer, for structures that hold pointers.
func (buf Buffer) Point(offset int, target Buffer) Buffer {
	buf.batch.links = append(buf.batch.links, link{place{true, buf.offset + offset}, place{true, target.offset}})
	return buf
}

// Load32 stands for the 32 bits at an offset in the buffer, as they are when the call that uses it is made.
func (buf Buffer) Load32(offset int) Load { return Load{place{true, buf.offset + offset}, 4} }

// MayFail lets the Batch go on if the call fails.
func (c *Call) MayFail() *Call {
	c.batch.table[c.offset+4] = 1
	return c
}

// Moves makes it an error, io.ErrShortWrite, for the call to return less than count. Later calls still run.
func (c *Call) Moves(count int) *Call {
	c.count = uint64(count)
	return c
}

// checkCounts looks at the calls of a Batch that has run to its end.
func (b *Batch) checkCounts() error {
	for _, c := range b.calls {
		if c.Result() < c.count {
			return fmt.Errorf("%s: %d of %d bytes: %w", c.label, c.Result(), c.count, io.ErrShortWrite)
		}
	}
	return nil
}

// Label names the call in errors.
func (c *Call) Label(label string) *Call {
	c.label = label
	return c
}

// Result returns what the call returned.
func (c *Call) Result() uint64 { return le.Uint64(c.batch.table[c.offset+resultOffset:]) }

// Err returns a *CallError if the call failed.
func (c *Call) Err() error {
	errno := errnoOf(c.Result())
	if errno == 0 {
		return nil
	}
	record := c.batch.table[c.offset:]
	err := &CallError{Label: c.label, Nr: int(le.Uint32(record)), Errno: errno}
	for i := range err.Args {
		err.Args[i] = le.Uint64(record[8+8*i:])
	}
	return err
}

// Child returns the stopped thread that a clone made. See Thread.TraceChildren.
func (c *Call) Child() *Thread { return c.child }
