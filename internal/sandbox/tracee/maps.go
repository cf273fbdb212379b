package tracee

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// A Mapping is one line of /proc/pid/maps.
type Mapping struct {
	Range
	Prot       int
	Shared     bool
	Offset     uint64
	Dev, Inode uint64
	// Path is as the kernel prints it: empty for anonymous memory, in brackets for the kernel's own areas.
	// A program chooses it, so it proves nothing.
	Path string

	// The rest is set only by ReadSmaps.
	Flags   string // VmFlags
	Private bool   // it may have anonymous pages, in memory or in swap
	// PrivateBytes is the size of those.
	PrivateBytes uint64
	Key          int // protection key
}

// Has reports whether the mapping has one of the two-letter VmFlags.
func (m *Mapping) Has(flag string) bool { return strings.Contains(m.Flags, flag) }

// MayWriteFile reports whether the mapping is shared, and its file was open for writing. The mode of MapFile does not
// tell: it is that of the first mapping that was looked up with this range.
func (m *Mapping) MayWriteFile() bool { return m.Has("sh") }

// MapFile returns the name under /proc/pid of the link to the mapped file.
func (m *Mapping) MapFile() string { return fmt.Sprintf("map_files/%x-%x", m.Start, m.End) }

// ReadMaps returns the mappings of a process in order, without the vsyscall page.
func ReadMaps(pid int) ([]Mapping, error) { return readMappings(pid, "maps", nil) }

// ReadSmaps is ReadMaps with every field set. It walks the page tables.
func ReadSmaps(pid int) ([]Mapping, error) { return readMappings(pid, "smaps", nil) }

// ReadSmapsIn is ReadSmaps for the process of a directory that lies below /proc/pid, such as root/proc/2.
func ReadSmapsIn(pid int, dir string) ([]Mapping, error) { return readMappings(pid, dir+"/smaps", nil) }

// ReadSmapsWithin is ReadSmaps that tells spend of each piece of text, and stops at its first error.
func ReadSmapsWithin(pid int, spend func(bytes int) error) ([]Mapping, error) {
	return readMappings(pid, "smaps", spend)
}

func readMappings(pid int, name string, spend func(int) error) ([]Mapping, error) {
	p := parsers.Get().(*parser)
	defer p.release()
	err := p.read(pid, name, len(p.buf), func(bytes int) (bool, error) {
		if spend == nil {
			return false, nil
		}
		return false, spend(bytes)
	})
	if err != nil {
		return nil, err
	}
	return slices.Clone(p.maps), nil
}

// ReadSmapsAt returns the mapping that holds addr. It walks hardly any page tables beyond that one's.
func ReadSmapsAt(pid int, addr uint64) (Mapping, error) {
	p := parsers.Get().(*parser)
	defer p.release()
	var found *Mapping
	err := p.read(pid, "smaps", 512, func(int) (bool, error) {
		// Flags come last.
		for i := max(len(p.maps)-3, 0); i < len(p.maps); i++ {
			if m := &p.maps[i]; m.Start <= addr && addr < m.End && m.Flags != "" {
				found = m
			}
		}
		return found != nil, nil
	})
	if found == nil {
		// The file just ends when another thread ends the process.
		if gone := ReadMemory(pid, addr, make([]byte, 1)); errors.Is(gone, ErrGone) {
			err = gone
		}
		return Mapping{}, fmt.Errorf("mapping of %d at %#x: %w", pid, addr, cmp.Or(err, error(unix.ENOENT)))
	}
	return *found, nil
}

// A parser reads maps or smaps. A process may have 20,000 mappings and 16 MB of smaps, at every
// capture, so it keeps none of the text, and one copy of each path and set of flags.
type parser struct {
	buf   []byte
	maps  []Mapping
	words map[string]string
}

const parserRoom = 16 << 10

var parsers = sync.Pool{New: func() any { return &parser{buf: make([]byte, parserRoom), words: map[string]string{}} }}

func (p *parser) release() {
	if len(p.buf) == parserRoom && len(p.words) < 1024 { // what a hostile process has made large is not kept
		clear(p.maps)
		clear(p.words)
		p.maps = p.maps[:0]
		parsers.Put(p)
	}
}

// read parses a file in pieces of up to step bytes, and asks after each whether that is enough.
func (p *parser) read(pid int, name string, step int, enough func(bytes int) (bool, error)) error {
	fd, err := Open(pid, name, unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	for total, held := 0, 0; total < maxProcFile; {
		if held == len(p.buf) { // a long path
			p.buf = append(p.buf, make([]byte, held)...)
		}
		n, err := unix.Read(fd, p.buf[held:min(held+step, len(p.buf))])
		switch {
		case errors.Is(err, unix.EINTR):
			continue
		case err != nil:
			return procError(pid, name, err)
		case n == 0:
			return nil
		}
		total, held = total+n, held+n
		if bytes.IndexByte(p.buf[held-n:held], '\n') >= 0 {
			rest, ended, err := p.parse(p.buf[:held])
			if err != nil {
				return procError(pid, name, err)
			}
			if ended {
				_, err := enough(n)
				return err
			}
			held = copy(p.buf, rest)
		}
		if done, err := enough(n); done || err != nil {
			return err
		}
	}
	return procError(pid, name, unix.EFBIG)
}

// parse takes the whole lines of text. It has ended at the vsyscall page.
func (p *parser) parse(text []byte) (rest []byte, ended bool, err error) {
	for {
		end := bytes.IndexByte(text, '\n')
		if end < 0 {
			return text, false, nil
		}
		line, first := text[:end], text[0]
		if text = text[end+1:]; 'A' <= first && first <= 'Z' {
			p.parseDetail(line)
			continue
		}
		m, ok := p.parseMapping(line)
		if !ok {
			return nil, true, fmt.Errorf("malformed line %q", line)
		}
		if m.Start >= 1<<63 {
			return nil, true, nil
		}
		p.maps = append(p.maps, m)
	}
}

func (p *parser) intern(text []byte) string {
	word, known := p.words[string(text)]
	if !known {
		word = string(text)
		p.words[word] = word
	}
	return word
}

func (p *parser) parseMapping(line []byte) (m Mapping, ok bool) {
	ok = true
	word := func(end byte) (w []byte) {
		w, line, _ = bytes.Cut(line, []byte{end})
		return w
	}
	number := func(end byte, base int) uint64 {
		n, err := strconv.ParseUint(string(word(end)), base, 64)
		ok = ok && err == nil
		return n
	}
	m.Start, m.End = number('-', 16), number(' ', 16)
	perms := word(' ')
	m.Offset = number(' ', 16)
	m.Dev = unix.Mkdev(uint32(number(':', 16)), uint32(number(' ', 16)))
	m.Inode = number(' ', 10)
	m.Path = p.intern(bytes.TrimLeft(line, " "))
	if len(perms) != 4 {
		return m, false
	}
	for i := range 3 {
		if perms[i] != '-' {
			m.Prot |= 1 << i
		}
	}
	m.Shared = perms[3] == 's'
	return m, ok
}

func (p *parser) parseDetail(line []byte) {
	if len(p.maps) == 0 {
		return
	}
	m := &p.maps[len(p.maps)-1]
	switch {
	case hasKey(line, "Anonymous:"), hasKey(line, "Swap:"):
		_, size, _ := bytes.Cut(bytes.TrimSuffix(line, []byte(" kB")), []byte(":"))
		kib, err := strconv.ParseUint(string(bytes.TrimSpace(size)), 10, 64)
		m.Private, m.PrivateBytes = m.Private || kib > 0 || err != nil, m.PrivateBytes+kib<<10
	case hasKey(line, "ProtectionKey:"):
		m.Key, _ = strconv.Atoi(string(bytes.TrimSpace(line[len("ProtectionKey:"):])))
	case hasKey(line, "VmFlags:"):
		m.Flags = p.intern(bytes.TrimSpace(line[len("VmFlags:"):]))
	}
}

func hasKey(line []byte, key string) bool {
	return len(line) >= len(key) && string(line[:len(key)]) == key
}
