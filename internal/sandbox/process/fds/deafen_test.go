package fds

import (
	"bytes"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// Whatever reaches a socket while its send queue is read stalls the stream. That moment is too short to aim at.
func TestASocketWithAFilterHearsNothingDuringAPeek(t *testing.T) {
	if hearsWhileDeafened(t, false) {
		t.Fatal("a segment has reached a plain socket")
	}
	if hearsWhileDeafened(t, true) {
		t.Error("a segment has reached the socket that has a filter")
	}
}

func hearsWhileDeafened(t *testing.T, filtered bool) bool {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	must(err)
	defer unix.Close(fd)
	must(unix.Connect(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: listener.Addr().(*net.TCPAddr).Port}))
	peer, err := listener.Accept()
	must(err)
	defer peer.Close()
	if filtered {
		all := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 30}}
		must(unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, all))
	}
	must(unix.Send(fd, make([]byte, 64<<20), unix.MSG_DONTWAIT)) // more than the peer takes

	before, err := captureFilter(fd)
	must(err)
	undo, err := deafen(fd)
	must(err)
	defer func() {
		must(undo(fd))
		if after, err := captureFilter(fd); err != nil || len(after) != len(before) || filtered && !bytes.Equal(after[0].Value, before[0].Value) {
			t.Errorf("the filter was %v, and is %v, %v", before, after, err)
		}
	}()
	_, err = peer.Write([]byte("x"))
	must(err)
	for {
		if n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 1000); err != unix.EINTR {
			must(err)
			return n > 0
		}
	}
}

// Newer kernels let no sandbox put a filter on a TCP socket.
func TestAListenerIsLentTheFilterThatAConnectionCameWith(t *testing.T) {
	programs := [][]byte{nil, ints(unix.BPF_RET, 1000), ints(unix.BPF_RET, 2000)}
	filtered := func(program []byte) int {
		fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if t.Cleanup(func() { unix.Close(fd) }); err == nil && program != nil {
			err = setFilter(fd, program)
		}
		if err != nil {
			t.Fatal(err)
		}
		return fd
	}
	for _, old := range programs {
		for _, present := range programs {
			listener := filtered(present)
			undo := lendOptions(listener, inheritedOptions(filtered(old), listener, unix.AF_INET))
			lent, _ := captureFilter(listener)
			undo()
			if after, _ := captureFilter(listener); !bytes.Equal(programOf(lent), old) || !bytes.Equal(programOf(after), present) {
				t.Errorf("with %x and then %x, it was lent %v and left with %v", old, present, lent, after)
			}
		}
	}
}
