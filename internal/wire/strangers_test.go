package wire_test

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/wire"
)

// servePublic refuses all but /key, which shows a key, and /open, which needs none.
func servePublic(t *testing.T) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = wire.ServePublic(t.Context(), listener, nil, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case "/key":
				wire.Trust(r)
			case "/open":
				n, _ := io.Copy(io.Discard, r.Body)
				fmt.Fprint(w, n)
			default:
				http.Error(w, "no key", http.StatusUnauthorized)
			}
		}))
	}()
	return listener.Addr().String()
}

func connect(t *testing.T, address string) net.Conn {
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	return conn
}

func h2Frame(kind, flags byte, stream int, payload []byte) []byte {
	n := len(payload)
	return append([]byte{byte(n >> 16), byte(n >> 8), byte(n), kind, flags, 0, 0, byte(stream >> 8), byte(stream)}, payload...)
}

// withholdWindow sends a MiB on each stream, and gives the server no window for its refusals.
func withholdWindow(conn net.Conn, streams int) {
	const data, headers, settings, endHeaders = 0, 1, 4, 4
	go func() { _, _ = io.Copy(io.Discard, conn) }()
	_, err := conn.Write(append([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), h2Frame(settings, 0, 0, []byte{0, 4, 0, 0, 0, 0})...))
	for stream := 1; stream < 2*streams && err == nil; stream += 2 {
		head := h2Frame(headers, endHeaders, stream, []byte("\x83\x86\x84\x01\x01x")) // POST http://x/
		_, err = conn.Write(append(head, bytes.Repeat(h2Frame(data, 0, stream, make([]byte, 16<<10)), 63)...))
	}
}

func heapMiB() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // the second empties pools
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc >> 20)
}

func TestStrangersTogetherHoldLittleAndCutOffNobodyWithAKey(t *testing.T) {
	address := servePublic(t)
	trusted := connect(t, address)
	answers := bufio.NewReader(trusted)
	showKey := func() {
		fmt.Fprint(trusted, "GET /key HTTP/1.1\r\nHost: x\r\n\r\n")
		res, err := http.ReadResponse(answers, nil)
		if err != nil {
			t.Fatal(err)
		}
		_ = res.Body.Close()
	}
	showKey()
	before := heapMiB()
	withholdWindow(connect(t, address), 150)
	for range 10 {
		withholdWindow(connect(t, address), 20)
	}
	if grown := heapMiB() - before; grown > 100 {
		t.Errorf("the server holds %d MiB", grown)
	}
	showKey()
}

func TestABodyThatIsReadIsNotHeldAgainstAStranger(t *testing.T) {
	const size = 80 << 20
	address := servePublic(t)
	for _, http2 := range []bool{false, true} {
		transport := &http.Transport{Protocols: new(http.Protocols)}
		transport.Protocols.SetHTTP1(!http2)
		transport.Protocols.SetUnencryptedHTTP2(http2)
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+address+"/open", io.LimitReader(rand.Reader, size))
		res, err := transport.RoundTrip(req)
		if err != nil {
			t.Fatal(err)
		}
		if got, _ := io.ReadAll(res.Body); string(got) != fmt.Sprint(size) {
			t.Errorf("the server read %q bytes", got)
		}
		_ = res.Body.Close()
	}
}

func TestHeadersThatNeverEndAreCountedAsTheyAreParsed(t *testing.T) {
	address, before := servePublic(t), heapMiB()
	request := []byte("GET / HTTP/1.1\r\n")
	for i := range 8000 {
		request = fmt.Appendf(request, "%x:\r\n", i)
	}
	first := connect(t, address)
	_, _ = first.Write(request)
	for range 200 {
		_, _ = connect(t, address).Write(request)
	}
	_ = first.SetDeadline(time.Now().Add(30 * time.Second)) // well before the server would give up on its headers
	if _, err := first.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the oldest is still open, and the server holds %d MiB", heapMiB()-before)
	}
}
