package warden

import (
	"bytes"
	"os"

	"golang.org/x/sys/unix"
)

// A Lineage tells each daemon of one warden which incarnation came before it. A warden starts a daemon only once every process
// of the last is gone, so the new one may retire the old at once. It is in memory, and so is never another machine's or an earlier boot's.
type Lineage struct{ file *os.File }

const lineageBytes = 64

func newLineage() (*os.File, error) {
	fd, err := unix.MemfdCreate("lineage", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), "lineage"), nil
}

// Succeed records this daemon's incarnation, and returns the last that was recorded, or "". The zero Lineage has none.
func (l Lineage) Succeed(incarnation string) (last string) {
	var old, next [lineageBytes]byte
	copy(next[:], incarnation)
	_, _ = l.file.ReadAt(old[:], 0)   // at first it is empty
	_, _ = l.file.WriteAt(next[:], 0) // or else a janitor fences this one
	return string(bytes.TrimRight(old[:], "\x00"))
}
