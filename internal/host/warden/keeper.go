package warden

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// When the last descriptor of a userfaultfd closes, its process silently reads wrong bytes for every page that it
// does not have. So the daemon sends the warden a copy of each. A message is an id, with the descriptor to hold
// under it, or without one to let it go.

// A Keeper is the daemon's end. It is safe for concurrent use.
type Keeper struct{ warden *net.UnixConn }

func unixConn(file *os.File) (*net.UnixConn, error) {
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	return conn.(*net.UnixConn), nil
}

// Hold keeps fd's file open until Release, or until every sandbox is dead. A message on its way counts as holding it.
func (k *Keeper) Hold(id uint64, fd int) error { return k.send(id, unix.UnixRights(fd)) }

// Release undoes Hold.
func (k *Keeper) Release(id uint64) {
	_ = k.send(id, nil) // fails only if the warden is gone, and we with it
}

func (k *Keeper) send(id uint64, rights []byte) error {
	_, _, err := k.warden.WriteMsgUnix(binary.LittleEndian.AppendUint64(nil, id), rights, nil)
	return err
}

// held is the warden's end.
type held struct {
	daemon *net.UnixConn
	fds    map[uint64]int
	done   chan struct{}
}

// hold receives descriptors until close. It sends to failed if it cannot.
func hold(daemon *os.File, failed chan<- error) (*held, error) {
	conn, err := unixConn(daemon)
	if err != nil {
		return nil, err
	}
	h := &held{daemon: conn, fds: map[uint64]int{}, done: make(chan struct{})}
	go func() {
		defer close(h.done)
		failed <- fmt.Errorf("holding the daemon's descriptors: %w", h.receive())
	}()
	return h, nil
}

func (h *held) receive() error {
	var message [8]byte
	control := make([]byte, unix.CmsgSpace(4))
	for {
		_, n, flags, _, err := h.daemon.ReadMsgUnix(message[:], control)
		if err != nil {
			return err
		}
		if flags&unix.MSG_CTRUNC != 0 {
			return errors.New("there are too many")
		}
		id := binary.LittleEndian.Uint64(message[:])
		if n > 0 {
			h.fds[id] = int(binary.LittleEndian.Uint32(control[unix.CmsgLen(0):]))
		} else if fd, found := h.fds[id]; found {
			delete(h.fds, id)
			_ = unix.Close(fd) // nothing is buffered in it
		}
	}
}

// close lets all go. Every sandbox must have been killed.
func (h *held) close() {
	_ = h.daemon.Close() // nothing is written to it
	<-h.done
	for _, fd := range h.fds {
		_ = unix.Close(fd)
	}
}
