package sandbox

import (
	"encoding/binary"
	"io"
	"log/slog"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// mostLeftKeys is ten minutes of commands at 200 a second.
const mostLeftKeys, keyBytes = 1 << 17, 8

// markedAt is where a byte follows the ring, which is zero until the sandbox has gained or lost its marks. Its leftContainers come next.
const markedAt = mostLeftKeys * keyBytes

const leftMarked, leftUnmarked = 1, 2

// leftKeys has the keys that callers chose for a sandbox's commands outlive a crash, as what those did to its files does.
// They are in a ring, which is made for the first.
type leftKeys struct {
	bequeath   Bequeath
	mu         sync.Mutex
	ring       *os.File
	revoke     func()
	count      int64
	containers leftContainers
}

func (l *leftKeys) add(hash uint64) error {
	return l.use(func() error {
		_, err := l.ring.WriteAt(binary.LittleEndian.AppendUint64(nil, hash), l.count%mostLeftKeys*keyBytes)
		l.count++
		return err
	})
}

func (s forCommands) LeaveMarked(marked bool) {
	l, flag := s.Disks.will.keys, []byte{leftUnmarked}
	if marked {
		flag[0] = leftMarked
	}
	if err := l.use(func() error { _, err := l.ring.WriteAt(flag, markedAt); return err }); err != nil {
		slog.Warn("a salvage would not know whether a sandbox has been harmed", "sandbox", s.id, "error", err)
	}
}

// use calls write once there is a ring, unless nothing is to be left.
func (l *leftKeys) use(write func() error) error {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bequeath == nil {
		return nil
	}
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
	return write()
}

// wasLeftMarked reads a ring, which may be nil, of a sandbox that began with marks or without.
func wasLeftMarked(ring *os.File, began bool) bool {
	var flag [1]byte
	if _, err := ring.ReadAt(flag[:], markedAt); err != nil || flag[0] == 0 {
		return began
	}
	return flag[0] == leftMarked
}

func (l *leftKeys) close() {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bequeath = nil; l.ring != nil {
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
	return slices.DeleteFunc(keys, func(key uint64) bool { return key == 0 }), err
}
