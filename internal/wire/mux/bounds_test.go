package mux

import (
	"errors"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
)

// GD-16
func TestAServerBoundsWhatOpenCallsHold(t *testing.T) {
	r := newRig(t, func(_ http.ResponseWriter, req *http.Request) { <-req.Context().Done() })
	r.offered.Store(true)
	for name, test := range map[string]struct {
		calls        uint64
		header, body string
	}{
		"a long header": {1, "A:" + strings.Repeat("x", 64<<10) + "\n", ""},
		"many headers":  {1, strings.Repeat("A:\n", 1000), ""},
		"many bodies":   {3000, "", strings.Repeat("x", maxBody)},
	} {
		socket, res, err := websocket.DefaultDialer.Dial("ws"+strings.TrimPrefix(r.URL, "http")+Path, nil)
		if err != nil {
			t.Fatal(err)
		}
		res.Body.Close()
		for call := range test.calls {
			socket.WriteMessage(websocket.BinaryMessage, appendFrame(nil, open, call, []byte(callPrefix+"Test/Other\n"+test.header+"\n"+test.body)))
		}
		socket.WriteMessage(websocket.BinaryMessage, appendFrame(nil, ping, 0, nil))
		socket.SetReadDeadline(time.Now().Add(time.Minute))
		if _, _, err := socket.ReadMessage(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s: the connection is still open", name)
		}
		socket.Close()
	}
}
