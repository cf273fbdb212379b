package sandbox

import (
	"encoding/binary"
	"io"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// mostLeftKeys is ten minutes of commands at 200 a second.
const mostLeftKeys, keyBytes = 1 << 17, 8

// leftKeys has the keys that callers chose for a sandbox's commands outlive a crash, as what those did to its files does.
// They are in a ring, which is made for the first.
type leftKeys struct {
	bequeath Bequeath
	mu       sync.Mutex
	ring     *os.File
	revoke   func()
	count    int64
}

func (l *leftKeys) add(hash uint64) error {
	if l == nil || l.bequeath == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ring == nil {
		fd, err := unix.MemfdCreate("keys", unix.MFD_CLOEXEC)
		if err != nil {
			return err
		}
		ring := os.NewFile(uintptr(fd), "keys")
		if l.revoke, err = l.bequeath(fd, nil); err != nil {
			closeFile(ring)
			return err
		}
		l.ring = ring
	}
	_, err := l.ring.WriteAt(binary.LittleEndian.AppendUint64(nil, hash), l.count%mostLeftKeys*keyBytes)
	l.count++
	return err
}

// close needs the whole gate, which keeps add out.
func (l *leftKeys) close() {
	if l != nil && l.ring != nil {
		l.revoke()
		closeFile(l.ring)
	}
}

// readLeftKeys reads a ring, which may be nil.
func readLeftKeys(ring *os.File) (keys []uint64, err error) {
	if ring == nil {
		return nil, nil
	}
	data, err := io.ReadAll(io.NewSectionReader(ring, 0, mostLeftKeys*keyBytes))
	for key := range slices.Chunk(data[:len(data)/keyBytes*keyBytes], keyBytes) {
		keys = append(keys, binary.LittleEndian.Uint64(key))
	}
	return keys, err
}
