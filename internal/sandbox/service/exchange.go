package service

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox/hostend"
	"github.com/forkyard/forkyard/internal/sandbox/spool"
)

// This is the program's side of a connection. The service's is in send.go.

const (
	wakeRetry = time.Second
	// floodPause slows a program that goes on sending after its request.
	floodPause = time.Millisecond
)

var readBuffers = sync.Pool{New: func() any { return new([spool.PieceSize]byte) }}

// An exchange is one connection, with its request and answer. Its goroutine outlives a jail.
type exchange struct {
	table  *Table
	stream uint64
	id     string
	// life ends when the program closes the connection, or the sandbox ends.
	life    context.Context
	cancel  context.CancelFunc
	request *message
	// delayed says that the program has waited longer than it would have for the service itself.
	delayed atomic.Bool
	// idle says that it is the standing stream of an MCP session, and has had no message. No program waits for it, so nothing delays it.
	idle atomic.Bool
	// These belong to its goroutine.
	silentSince, excusedUntil time.Time
	headCost                  int64
	hadMessage                bool

	// The rest is guarded by table.mu.
	file    *os.File // nil while the sandbox is parked
	started bool
	// answer is nil until it is whole.
	answer                         *message
	continued, answering, answered bool
	// streaming is as in OpenRequest, and only its goroutine sets it. reviewed says that its being given up has been reported.
	streaming, reviewed bool
	// triedAt is when the try under way began, or else waited is how long the last one took.
	triedAt time.Time
	waited  time.Duration
	// resend ends the try that is under way, or the wait for the next, at the service of that name.
	name    string
	resend  context.CancelFunc
	trouble string
}

func (x *exchange) startLocked() {
	if !x.started {
		x.started = true
		go x.serve(x.answer != nil)
	}
}

func (x *exchange) endLocked() {
	t := x.table
	x.cancel()
	x.reviewCloseLocked()
	t.open = slices.DeleteFunc(t.open, func(other *exchange) bool { return other == x })
	t.host.connections.Add(-1)
	if x.answered {
		_ = x.file.Close() // the kernel sends the rest
	} else {
		reset(x.file)
	}
	x.request.drop()
	x.answer.drop()
}

func (x *exchange) serve(hasAnswer bool) {
	t := x.table
	defer panics.Recover(t.sandbox.LoseTo)
	var bodyBytes int64
	var err error
	if !hasAnswer {
		bodyBytes, err = x.receive()
	}
	go x.awaitClose()
	if !hasAnswer {
		var answer *message
		if err == nil {
			answer, err = x.ask(bodyBytes)
		}
		if err != nil {
			answer = x.explain(err)
		}
		t.mu.Lock()
		if x.answer = answer; x.life.Err() != nil {
			answer.drop()
		}
		t.mu.Unlock()
	}
	x.deliver()
}

// receive waits until the request is whole.
func (x *exchange) receive() (bodyBytes int64, err error) {
	more := func() error {
		if !x.request.count(0) {
			return errTooLarge
		}
		x.table.host.spool.MakeRoom()
		return x.read(func(data []byte) {
			x.request.Append(data)
			x.request.count(len(data))
		})
	}
	var body io.Reader
	var expectsContinue bool
	if x.headCost, err = x.awaitHead(more); err == nil {
		body, expectsContinue, err = x.checkHead(more)
	}
	if expectsContinue {
		err = x.use(unix.POLLOUT, func(fd int) error {
			if x.continued {
				return nil
			}
			x.continued = true
			return unix.Send(fd, []byte("HTTP/1.1 100 Continue\r\n\r\n"), unix.MSG_NOSIGNAL) // an empty socket has room
		})
	}
	if err == nil {
		bodyBytes, err = io.Copy(io.Discard, body)
	}
	if errors.Is(err, errTooLarge) {
		return 0, refusal{http.StatusRequestEntityTooLarge, err}
	} else if err != nil && !errors.Is(err, errLost) {
		return 0, refusal{http.StatusBadRequest, err}
	}
	return bodyBytes, err
}

// read passes the program's next bytes to take, under table.mu.
func (x *exchange) read(take func([]byte)) error {
	return x.use(unix.POLLIN, func(fd int) error {
		buf := readBuffers.Get().(*[spool.PieceSize]byte)
		defer readBuffers.Put(buf)
		n, err := unix.Read(fd, buf[:])
		if n > 0 {
			take(buf[:n])
		} else if err == nil {
			err = io.EOF
		}
		return err
	})
}

// awaitClose discards what follows the request. A program that closes has given up, and the service is spared the rest.
func (x *exchange) awaitClose() {
	defer panics.Recover(x.table.sandbox.LoseTo)
	for x.read(func([]byte) {}) == nil {
		time.Sleep(floodPause)
	}
}

func (x *exchange) deliver() {
	for done := false; !done; {
		piece := x.answer.Read(x.answer.sent)
		lost := piece == nil && x.answer.sent < x.answer.End()
		if lost && x.life.Err() == nil {
			x.table.noteHarm(errLost.Error())
		}
		err := x.use(unix.POLLOUT, func(fd int) error {
			if lost {
				return errLost
			}
			if len(piece) > 0 {
				n, err := unix.SendmsgN(fd, piece, nil, nil, unix.MSG_NOSIGNAL)
				if err != nil {
					return err
				}
				x.answer.sent, x.answering = x.answer.sent+uint64(n), true
				x.request.drop()
			}
			if done = x.answer.sent == x.answer.End(); !done {
				return nil
			}
			x.answered = true
			x.answer.drop()
			return unix.Shutdown(fd, unix.SHUT_WR)
		})
		done = done || err != nil
	}
}

// use calls op under table.mu, once the socket has that event and the table is not held. A failure ends the exchange.
func (x *exchange) use(event int16, op func(fd int) error) error {
	t := x.table
	for {
		t.mu.Lock()
		file, held, released, err := x.file, t.held, t.released, x.life.Err()
		// Once an answer has begun, a program that is parked is one that has stopped reading it.
		wakes := event == unix.POLLOUT && !x.answering
		if err == nil && !held {
			if err = hostend.Try(file, op); err != nil && !errors.Is(err, unix.EAGAIN) {
				x.endLocked()
			}
		}
		t.mu.Unlock()
		switch {
		case errors.Is(err, unix.EAGAIN):
			hostend.Await(file, event)
		case err != nil || !held:
			return err
		case wakes && t.sandbox.WakeForAnswer(x.life):
		default:
			var again <-chan time.Time
			if wakes {
				again = time.After(wakeRetry)
			}
			select {
			case <-released:
			case <-again:
			case <-x.life.Done():
			}
		}
	}
}
