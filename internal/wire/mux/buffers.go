package mux

import "sync"

type pool struct{ sync.Pool }

// These are apart, so that thousands of calls with short pieces do not hold a message's buffer each.
var messages, pieces pool

func (p *pool) get() *[]byte {
	if buffer, ok := p.Get().(*[]byte); ok {
		return buffer
	}
	return new([]byte)
}

func (p *pool) put(buffer *[]byte) {
	*buffer = (*buffer)[:0]
	p.Put(buffer)
}

// A queue holds bytes in pieces, and gives each back once it has been read.
type queue struct {
	held []*[]byte
	// at is how much of the first has been read.
	at, size int
}

func (q *queue) write(p []byte) {
	if len(p) == 0 {
		return
	}
	if len(q.held) == 0 || len(*q.held[len(q.held)-1])+len(p) > maxBody {
		q.held = append(q.held, pieces.get())
	}
	last := q.held[len(q.held)-1]
	*last = append(*last, p...)
	q.size += len(p)
}

// read is for a queue that is not empty.
func (q *queue) read(p []byte) int {
	n := copy(p, (*q.held[0])[q.at:])
	if q.at, q.size = q.at+n, q.size-n; q.at == len(*q.held[0]) {
		pieces.put(q.held[0])
		q.held[0] = nil
		q.held, q.at = q.held[1:], 0
	}
	return n
}
