package warden

import (
	"bytes"
	"encoding/json"
	"io"
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// A Lineage tells each daemon of one warden which incarnation came before it. A warden starts a daemon only once every process
// of the last is gone, so the new one may retire the old at once. It is in memory, and so is never another machine's or an earlier boot's.
type Lineage struct {
	// Bequests are those of the last daemon.
	Bequests []Bequest
	// file has the incarnation and a byte for each Fact in lineageBytes, and then the bequests' notes.
	file *os.File
}

const incarnationBytes, lineageBytes = 48, 64

// A Fact is what a daemon leaves to all that follow it.
type Fact int64

// The facts.
const (
	// StoreProved: the store has been found to be the cluster's.
	StoreProved Fact = incarnationBytes + iota
	// Drained: the operator has drained the host.
	Drained
	// Inherited: the present daemon has bequeathed again what it was handed, so the warden need not keep that. It is for that daemon alone.
	Inherited
)

// Note records whether a fact holds.
func (l *Lineage) Note(fact Fact, holds bool) {
	var value [1]byte
	if holds {
		value[0] = 1
	}
	_, _ = l.file.WriteAt(value[:], int64(fact)) // only the zero Lineage fails
}

// Holds reports what was last noted.
func (l *Lineage) Holds(fact Fact) bool {
	var value [1]byte
	_, _ = l.file.ReadAt(value[:], int64(fact)) // the zero Lineage has none
	return value[0] == 1
}

func newLineage() (*Lineage, error) {
	fd, err := unix.MemfdCreate("lineage", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return &Lineage{file: os.NewFile(uintptr(fd), "lineage")}, nil
}

// handOver returns the files that a daemon inherits for inheritLineage.
func (l *Lineage) handOver() ([]*os.File, error) {
	files := []*os.File{l.file}
	for _, b := range l.Bequests {
		files = append(files, b.File)
	}
	return files, json.NewEncoder(io.NewOffsetWriter(l.file, lineageBytes)).Encode(l.Bequests)
}

func (l *Lineage) dropBequests() {
	closeAll(l.Bequests)
	l.Bequests = nil
}

func closeAll(bequests []Bequest) {
	for _, b := range bequests {
		_ = b.File.Close() // it is only kept alive
	}
}

// bury takes what a daemon has left. One that never came to inherit has run no sandbox, and the next gets what it was handed.
// One that has finished its work leaves nothing.
func (l *Lineage) bury(left []Bequest, finished bool) {
	if !l.Holds(Inherited) {
		closeAll(left)
		return
	}
	l.Note(Inherited, false)
	l.dropBequests()
	if l.Bequests = left; finished {
		l.dropBequests()
	}
}

func inheritLineage(fd int) (l Lineage, err error) {
	l.file = inheritOne(fd)
	err = json.NewDecoder(io.NewSectionReader(l.file, lineageBytes, math.MaxInt32)).Decode(&l.Bequests)
	for i := range l.Bequests {
		l.Bequests[i].File = inheritOne(fd + 1 + i)
	}
	return l, err
}

// Succeed records this daemon's incarnation, and returns the last that was recorded, or "". The zero Lineage has none.
func (l *Lineage) Succeed(incarnation string) (last string) {
	var old, next [incarnationBytes]byte
	copy(next[:], incarnation)
	_, _ = l.file.ReadAt(old[:], 0)   // at first it is empty
	_, _ = l.file.WriteAt(next[:], 0) // or else a janitor fences this one
	return string(bytes.TrimRight(old[:], "\x00"))
}
