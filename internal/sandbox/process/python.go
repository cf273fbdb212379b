package process

import (
	"errors"
	"slices"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A pythonLayout is the offsets by which some versions of CPython lead from a thread's state to the names in its code.
type pythonLayout struct {
	threadID     int      // in PyThreadState
	frame        []uint64 // the pointers to follow from there to the innermost frame
	code, caller uint64   // in a frame
	names        uint64   // in a code object
	text         uint64   // in an ASCII string
}

var pythonLayouts = []pythonLayout{
	{152, []uint64{24}, 32, 24, 56, 48},    // 3.6
	{176, []uint64{24}, 32, 24, 56, 48},    // 3.7
	{176, []uint64{24}, 32, 24, 64, 48},    // 3.8 to 3.10
	{152, []uint64{56, 8}, 32, 48, 32, 48}, // 3.11
	{136, []uint64{56, 0}, 0, 8, 32, 40},   // 3.12
	{152, []uint64{72}, 0, 8, 32, 40},      // 3.13 and 3.14
}

// pythonDepth reaches from a __fspath__ or an audit hook back to the code that caused it, and seldom as far as a main.
const pythonDepth = 6

var errNoFrames = errors.New("no Python frames can be read")

// pythonNames reports whether the code of one of a stopped thread's innermost frames uses a name. self is its pthread_t.
// Nothing says which version runs, so each layout is tried that finds self in the thread's state.
func pythonNames(tid int, self uint64, name string) (named bool, err error) {
	m := memoryOf(tid)
	for _, state := range m.threadValues(self) {
		fields := m.words(state, 24)
		if !slices.Contains(fields, self) {
			continue
		}
		err = errNoFrames
		readable := false
		for _, layout := range pythonLayouts {
			if fields[layout.threadID/8] != self {
				continue
			}
			for _, code := range layout.running(m, state) {
				if readable = true; layout.uses(m, code, name) {
					return true, nil
				}
			}
		}
		if readable {
			return false, nil
		}
	}
	return false, err
}

// running returns the code objects of the innermost frames.
func (l pythonLayout) running(m memoryOf, state uint64) (codes []uint64) {
	const objectType, typeName, tagBits = 8, 24, 3
	frame := m.follow(state, l.frame...)
	for range pythonDepth {
		if code := m.follow(frame, l.code) &^ tagBits; m.holds(m.follow(code, objectType, typeName), "code\x00") {
			codes = append(codes, code)
		}
		frame = m.follow(frame, l.caller)
	}
	return codes
}

func (l pythonLayout) uses(m memoryOf, code uint64, name string) bool {
	const length, items, mostNames = 16, 24, 1024 // IOV_MAX
	tuple := m.follow(code, l.names)
	names := m.words(tuple+items, min(m.follow(tuple, length), mostNames))
	var where pages
	for _, s := range names {
		where = append(where, span{Start: s + length, End: s + length + 8})
	}
	lengths := make([]byte, 8*len(names))
	if len(names) == 0 || movePages(int(m), where, lengths, false) != nil {
		return false
	}
	for i, s := range names {
		if le.Uint64(lengths[8*i:]) == uint64(len(name)) && m.holds(s+l.text, name) {
			return true
		}
	}
	return false
}

// memoryOf reads a thread's memory through pointers that may be anything. What cannot be read is nil or zero.
type memoryOf int

func (m memoryOf) read(addr, size uint64) []byte {
	if addr < pageSize || addr >= 1<<47 {
		return nil
	}
	data := make([]byte, size)
	if tracee.ReadMemory(int(m), addr, data) != nil {
		return nil
	}
	return data
}

func (m memoryOf) holds(addr uint64, text string) bool {
	return string(m.read(addr, uint64(len(text)))) == text
}

func (m memoryOf) words(addr, count uint64) (words []uint64) {
	for word := range slices.Chunk(m.read(addr, 8*count), 8) {
		words = append(words, le.Uint64(word))
	}
	return words
}

// follow loads the word at each offset from the one before.
func (m memoryOf) follow(addr uint64, offsets ...uint64) uint64 {
	for _, offset := range offsets {
		word := m.read(addr+offset, 8)
		if word == nil {
			return 0
		}
		addr = le.Uint64(word)
	}
	return addr
}

// threadValues returns words among which are a thread's first values of pthread_getspecific. glibc has those in the
// thread's descriptor, and musl points to them from it.
func (m memoryOf) threadValues(self uint64) []uint64 {
	const glibc, musl, keys = 0x310, 0x80, 32
	return append(m.words(self+glibc, 2*keys), m.words(m.follow(self, musl), keys)...)
}
