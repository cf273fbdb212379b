package mux

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"
)

const (
	// maxQueued is how many messages wait for the socket before their senders do.
	maxQueued = 8

	readBuffer, writeBuffer = 16 << 10, 2*maxBody + 1<<10
)

// A link is either end of a connection. Frames that queue up while it writes leave in one write.
type link struct {
	socket *websocket.Conn
	life   context.Context
	end    context.CancelCauseFunc
	heard  atomic.Bool
	wake   chan struct{}

	mu    sync.Mutex
	queue []*[]byte
	// room, if anybody waits, is closed when the queue is taken.
	room chan struct{}
}

func newLink(socket *websocket.Conn) *link {
	l := &link{socket: socket, wake: make(chan struct{}, 1)}
	l.life, l.end = context.WithCancelCause(context.Background())
	socket.SetReadLimit(maxMessage)
	go func() { l.close(l.write()) }()
	return l
}

func (l *link) close(cause error) {
	// Not wrapped: an end of file or a deadline of the connection's is not a call's.
	l.end(fmt.Errorf("the connection with %s has ended: %s", l.socket.RemoteAddr(), cause.Error()))
	_ = l.socket.Close()
}

// awaitRoom waits while the socket is behind.
func (l *link) awaitRoom(ctx context.Context) error {
	for ctx.Err() == nil && l.life.Err() == nil {
		l.mu.Lock()
		if len(l.queue) < maxQueued {
			l.mu.Unlock()
			return nil
		}
		if l.room == nil {
			l.room = make(chan struct{})
		}
		room := l.room
		l.mu.Unlock()
		select {
		case <-room:
		case <-ctx.Done():
		case <-l.life.Done():
		}
	}
	return cmp.Or(ctx.Err(), context.Cause(l.life))
}

type frame struct {
	kind    kind
	payload []byte
}

func (l *link) send(k kind, call uint64, payload []byte) { l.sendAll(call, frame{k, payload}) }

func (l *link) sendAll(call uint64, frames ...frame) {
	l.mu.Lock()
	for _, f := range frames {
		if len(l.queue) == 0 || len(*l.queue[len(l.queue)-1]) >= maxBody {
			l.queue = append(l.queue, messages.get())
		}
		last := l.queue[len(l.queue)-1]
		*last = appendFrame(*last, f.kind, call, f.payload)
	}
	l.mu.Unlock()
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *link) write() error {
	var taken []*[]byte
	for {
		select {
		case <-l.wake:
		case <-l.life.Done():
			return l.life.Err()
		}
		runtime.Gosched() // to calls that are about to add to the queue
		l.mu.Lock()
		taken, l.queue = l.queue, taken[:0]
		if l.room != nil {
			close(l.room)
			l.room = nil
		}
		l.mu.Unlock()
		for i, message := range taken {
			if err := l.socket.WriteMessage(websocket.BinaryMessage, *message); err != nil {
				return err
			}
			messages.put(message)
			taken[i] = nil
		}
	}
}

func (l *link) read(receive receiver) error {
	var message bytes.Buffer
	for {
		_, from, err := l.socket.NextReader()
		if err != nil {
			return err
		}
		l.heard.Store(true)
		message.Reset()
		if _, err := message.ReadFrom(from); err != nil {
			return err
		}
		if err := eachFrame(message.Bytes(), receive); err != nil {
			return err
		}
	}
}

// watch closes the link once it has been silent for that long, and calls each several times in every such span.
// It counts ticks, so that time for which this process stands still does not count.
func (l *link) watch(silence time.Duration, each func()) {
	const ticks = 5
	ticker := time.NewTicker(silence / ticks)
	defer ticker.Stop()
	for silent := 0; silent < ticks; silent++ {
		select {
		case <-ticker.C:
		case <-l.life.Done():
			return
		}
		if l.heard.Swap(false) {
			silent = 0
		}
		each()
	}
	l.close(fmt.Errorf("it was silent for %v", silence))
}
