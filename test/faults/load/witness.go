package load

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/test/faults/record"
)

// Witness gathers the heartbeats of guests, which outlive the copy that sent
// them. A heartbeat names a sandbox, one running copy of it, and the time there.
type Witness struct {
	address string
	// Received counts the heartbeats that came over the network.
	Received atomic.Int64

	mu        sync.Mutex
	sandboxes []string // by badge, less one
	copies    map[[6]byte]*record.Op
}

func newWitness() *Witness { return &Witness{copies: map[[6]byte]*record.Op{}} }

// Listen has guests prepared from now on send heartbeats to an IPv4 address of
// this machine. Egress never reaches a machine of the cluster itself.
func (w *Witness) Listen(ip string) (io.Closer, error) {
	listener, err := net.Listen("tcp4", ip+":0")
	if err != nil {
		return nil, err
	}
	w.address = listener.Addr().String()
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go w.receive(conn)
		}
	}()
	return listener, nil
}

func (w *Witness) receive(conn net.Conn) {
	defer func() { _ = conn.Close() }()
	_ = conn.SetDeadline(time.Now().Add(time.Minute)) // the read says if it is closed
	beat := make([]byte, 15)
	if _, err := io.ReadFull(conn, beat); err == nil {
		w.Received.Add(1)
		w.Hear(string(beat))
	}
}

func (w *Witness) badge(sandbox string) uint32 {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sandboxes = append(w.sandboxes, sandbox)
	return uint32(len(w.sandboxes))
}

// Hear takes what a guest sent, or the name of a process. It ignores what is no heartbeat.
func (w *Witness) Hear(name string) {
	text, ok := strings.CutPrefix(name, "~")
	beat, err := base64.RawStdEncoding.DecodeString(text)
	if !ok || err != nil || len(beat) != 10 {
		return
	}
	const tick = 100 * time.Millisecond
	now := time.Now().UnixNano() / int64(tick)
	at := time.Unix(0, (now+int64(int32(binary.BigEndian.Uint32(beat[6:])-uint32(now))))*int64(tick))
	badge := int(binary.BigEndian.Uint32(beat) >> 8)
	w.mu.Lock()
	defer w.mu.Unlock()
	if badge == 0 || badge > len(w.sandboxes) {
		return
	}
	op := w.copies[[6]byte(beat)]
	if op == nil {
		op = &record.Op{Kind: record.Instance, Sandbox: w.sandboxes[badge-1], Token: fmt.Sprintf("%x", beat[3:6]), Start: at, End: at}
		w.copies[[6]byte(beat)] = op
	}
	if at.After(op.End) {
		op.End = at
	}
	if at.Before(op.Start) {
		op.Start = at
	}
}

func (w *Witness) flush(log *record.Writer) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, op := range w.copies {
		log.Add(*op)
	}
	clear(w.copies)
}
