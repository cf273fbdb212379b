package warden

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// When the last descriptor of a userfaultfd closes, its process silently reads wrong bytes for every page that it
// does not have. So the daemon sends the warden a copy of each. A message is an id, with the descriptor to hold
// under it, or without one to let it go. A descriptor that comes with a note is a bequest, which goes to the next daemon.

const (
	// firstBequest is above every id of Retain.
	firstBequest = 1 << 63
	longestNote  = 4096
)

// A Bequest is a file that has outlived a daemon.
type Bequest struct {
	File *os.File `json:"-"`
	Note []byte
}

// A Keeper is the daemon's end. It is safe for concurrent use.
type Keeper struct {
	warden   *net.UnixConn
	bequests atomic.Uint64
}

func unixConn(file *os.File) (*net.UnixConn, error) {
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	return conn.(*net.UnixConn), nil
}

// Retain keeps fd's file open until Release, or until every sandbox is dead. A message on its way counts as holding it.
func (k *Keeper) Retain(id uint64, fd int) error { return k.send(id, unix.UnixRights(fd)) }

// Bequeath has fd's file handed to the next daemon, with note, unless revoke is called first.
func (k *Keeper) Bequeath(fd int, note []byte) (revoke func(), err error) {
	if len(note) == 0 || len(note) > longestNote {
		return nil, fmt.Errorf("a note of %d bytes", len(note))
	}
	id := firstBequest + k.bequests.Add(1)
	return func() { k.Release(id) }, k.send(id, unix.UnixRights(fd), note...)
}

// Release undoes Retain.
func (k *Keeper) Release(id uint64) {
	_ = k.send(id, nil) // fails only if the warden is gone, and we with it
}

func (k *Keeper) send(id uint64, rights []byte, note ...byte) error {
	_, _, err := k.warden.WriteMsgUnix(append(binary.LittleEndian.AppendUint64(nil, id), note...), rights, nil)
	return err
}

// held is the warden's end.
type held struct {
	daemon *net.UnixConn
	fds    map[uint64]int
	notes  map[uint64][]byte
	done   chan struct{}
}

// hold receives descriptors until close. It sends to failed if it cannot.
func hold(daemon *os.File, failed chan<- error) (*held, error) {
	conn, err := unixConn(daemon)
	if err != nil {
		return nil, err
	}
	h := &held{daemon: conn, fds: map[uint64]int{}, notes: map[uint64][]byte{}, done: make(chan struct{})}
	go func() {
		defer close(h.done)
		failed <- fmt.Errorf("holding the daemon's descriptors: %w", h.receive())
	}()
	return h, nil
}

func (h *held) receive() error {
	var message [8 + longestNote]byte
	control := make([]byte, unix.CmsgSpace(4))
	for {
		size, n, flags, _, err := h.daemon.ReadMsgUnix(message[:], control)
		if err != nil {
			return err
		}
		if size == 0 {
			return io.EOF
		}
		if flags&unix.MSG_CTRUNC != 0 {
			return errors.New("there are too many")
		}
		id := binary.LittleEndian.Uint64(message[:])
		if n > 0 {
			h.fds[id] = int(binary.LittleEndian.Uint32(control[unix.CmsgLen(0):]))
			if size > 8 {
				h.notes[id] = bytes.Clone(message[8:size])
			}
		} else if fd, found := h.fds[id]; found {
			delete(h.fds, id)
			delete(h.notes, id)
			if id < firstBequest {
				_ = unix.Close(fd) // nothing is buffered in it
			} else {
				go func() { _ = unix.Close(fd) }() // which may have to unmount it
			}
		}
	}
}

// close lets all go but the bequests. Every sandbox must have been killed.
func (h *held) close() (left []Bequest) {
	_ = h.daemon.CloseRead() // what has been sent is still received, as it may revoke a bequest
	<-h.done
	_ = h.daemon.Close() // nothing is written to it
	for id, fd := range h.fds {
		if note := h.notes[id]; note != nil {
			left = append(left, Bequest{os.NewFile(uintptr(fd), "bequest"), note})
		} else {
			_ = unix.Close(fd)
		}
	}
	return left
}
