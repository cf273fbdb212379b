package service

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"mime"
	"net/http"
	"net/http/httputil"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/hostend"
)

// Sending a request again, and holding an answer back, both cost a program time. This is rule 9 for that: commands' deadlines
// stop for the first, a stream of events is kept alive through the second, and a program that gives up all the same is not scored.

const (
	// beatInterval is the most by which a held stream of events is more silent than its service.
	beatInterval = 500 * time.Millisecond
	// tolerated is how long a connection may take, and other bytes be held back, before that counts as a delay.
	tolerated = time.Second
	// toleratedBeats is the same for a stream of events. Some readers have a limit on the time between two, which beats do not renew.
	toleratedBeats = time.Minute
	// beat is a chunk with an empty event. Some readers, such as Google's, fail on a comment, and others split a stream at each pair of newlines.
	beat   = "2\r\n\n\n\r\n"
	gaveUp = "a program gave up a request to a service that its host had had to send again, or whose answer it was holding back"

	mcpSession = "Mcp-Session-Id"
)

// noteDelay says that the program has waited longer than it would have for the service itself.
func (x *exchange) noteDelay() {
	if !x.idle.Load() {
		x.delayed.Store(true)
	}
}

// lose says that the program has waited that long in vain, for no fault of its own.
func (x *exchange) lose(lost time.Duration) {
	x.noteDelay()
	if !x.idle.Load() {
		x.table.sandbox.Excuse(min(lost, time.Since(x.excusedUntil)))
	}
}

// stopDeadlines is for a wait that is no fault of the program's. It lasts until end is called.
func (x *exchange) stopDeadlines() (end func()) {
	if x.idle.Load() {
		return func() {}
	}
	return x.table.sandbox.StopDeadlines()
}

// watchConnect stops deadlines from when a connection is late until connected is called. That may be called again.
func (x *exchange) watchConnect() (connected func()) {
	stopped := make(chan func(), 1)
	late := time.AfterFunc(tolerated, func() {
		x.lose(tolerated)
		stopped <- x.stopDeadlines()
	})
	return sync.OnceFunc(func() {
		if !late.Stop() {
			(<-stopped)()
			x.excusedUntil = time.Now()
		}
	})
}

func (t *Table) noteHarm(reason string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.harm = reason
}

// TakeHarm says why what the sandbox has done must not be scored, if there is a new reason. It may be called under any lock.
func (t *Table) TakeHarm() (reason string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, x := range t.open { // a command can end before the close of its connection is read
		if x.delayed.Load() && hostend.Ready(x.file, unix.POLLRDHUP) {
			x.reviewCloseLocked()
		}
	}
	reason, t.harm = t.harm, ""
	return reason
}

func (x *exchange) reviewCloseLocked() {
	if x.delayed.Load() && !x.answering && !x.reviewed {
		x.table.harm, x.reviewed = gaveUp, true
	}
}

// streamHeaders are the only headers that a stream of events keeps. Its head is passed on before it is known which attempt will
// supply the body, so the head may describe the service, but not one answer, as a request id does.
var streamHeaders = []string{
	"Content-Type", "Cache-Control", "Mcp-Protocol-Version", mcpSession,
	"Access-Control-Allow-Origin", "Access-Control-Allow-Credentials", "Access-Control-Expose-Headers",
}

// takesBeats reports whether beats can come before res's body. They cannot if res opens an MCP session, as another attempt would
// open another session.
func takesBeats(res *http.Response) bool {
	kind, _, _ := mime.ParseMediaType(res.Header.Get("Content-Type")) // a bad one is no stream
	session := res.Header.Get(mcpSession)
	opensSession := session != "" && session != res.Request.Header.Get(mcpSession)
	return kind == "text/event-stream" && res.StatusCode == http.StatusOK && res.Header.Get("Content-Encoding") == "" && !opensSession &&
		res.Request.ProtoAtLeast(1, 1) && res.Request.Method != http.MethodHead
}

// holdBack writes all of res to answer, but for a head that the program has had already.
func (x *exchange) holdBack(res *http.Response, answer *message) error {
	if !takesBeats(res) {
		if x.streaming {
			return noStream(res)
		}
		defer time.AfterFunc(tolerated, x.noteDelay).Stop()
		res.ProtoMajor, res.ProtoMinor, res.Close = 1, res.Request.ProtoMinor, true
		return res.Write(answer)
	}
	late := time.AfterFunc(toleratedBeats, x.noteDelay)
	defer late.Stop()
	head := bytes.NewBufferString("HTTP/1.1 200 OK\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n")
	maps.DeleteFunc(res.Header, func(name string, _ []string) bool { return !slices.Contains(streamHeaders, name) })
	_ = res.Header.Write(head) // to memory
	head.WriteString("\r\n")
	if _, err := answer.Write(head.Bytes()); err != nil {
		return err
	}
	beats, chunks := beater{x, head.Bytes(), late}, httputil.NewChunkedWriter(answer)
	_, err := beats.Write(nil)
	if err == nil {
		_, err = io.Copy(io.MultiWriter(chunks, beats), withoutMark(res.Body))
	}
	if err == nil {
		_, err = answer.Write([]byte("0\r\n\r\n"))
	}
	if x.streaming {
		answer.sent = uint64(head.Len())
	}
	return err
}

var errRejected = errors.New("another attempt would not help")

// noStream is for an answer that cannot follow the head which the program has had.
func noStream(res *http.Response) error {
	err := fmt.Errorf("it had begun a stream of events, and now answers %q", res.Status)
	if res.StatusCode/100 == 4 && res.StatusCode != http.StatusRequestTimeout && res.StatusCode != http.StatusTooManyRequests {
		err = fmt.Errorf("%w: %w", err, errRejected)
	}
	return unreachable{err}
}

// withoutMark drops a leading byte order mark, which a reader would not recognize after a beat.
func withoutMark(body io.Reader) io.Reader {
	const mark = "\ufeff"
	r := bufio.NewReader(body)
	// A body repeats its error at the next read.
	if first, _ := r.Peek(1); len(first) == 1 && first[0] == mark[0] {
		if start, _ := r.Peek(len(mark)); string(start) == mark {
			_, _ = r.Discard(len(mark))
		}
	}
	return r
}

// A beater is told of a stream's bytes, and shows the program that some have come.
type beater struct {
	*exchange
	head []byte
	late *time.Timer
}

func (b beater) Write(data []byte) (int, error) {
	if b.idle.Load() && bytes.ContainsRune(data, '{') { // as every message does, and no keep-alive
		b.hadMessage = true
		b.idle.Store(false)
		b.late.Reset(toleratedBeats)
	}
	if time.Since(b.silentSince) < beatInterval {
		return len(data), nil
	}
	b.silentSince = time.Now()
	return len(data), b.use(unix.POLLOUT, func(fd int) error {
		text := []byte(beat)
		if !b.streaming {
			text = append(bytes.Clone(b.head), beat...)
		}
		n, err := unix.SendmsgN(fd, text, nil, nil, unix.MSG_NOSIGNAL)
		if err == nil && n < len(text) { // it has read nothing for days
			err = io.ErrShortWrite
		}
		b.streaming = b.streaming || err == nil
		return err
	})
}
