package gateway

import (
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/gorilla/websocket"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

const probeEvery = 3 * time.Second

// serveDial is Guest.Dial as a WebSocket, for clients that lack HTTP/2. The query may give a `generation` and a `container`.
//
// Our first message is a Failure in JSON, which is empty if the port is connected. All others
// are binary and carry the connection's bytes. An empty one from the client ends what it sends.
// If the query has `half_close`, we end ours so too, and the client may go on sending until we close.
func (g *Gateway) serveDial(w http.ResponseWriter, r *http.Request) {
	port, err := strconv.ParseUint(r.PathValue("port"), 10, 16)
	if err != nil {
		http.Error(w, "that is not a port", http.StatusBadRequest)
		return
	}
	generation, _ := strconv.ParseUint(r.URL.Query().Get("generation"), 10, 64) // zero accepts any
	socket, err := (&websocket.Upgrader{}).Upgrade(w, r, nil)
	if err != nil {
		return // it has answered
	}
	defer socket.Close()

	conn, err := g.self.SandboxAt(r.PathValue("sandbox"), generation).In(r.URL.Query().Get("container")).Dial(r.Context(), uint16(port))
	if err != nil {
		failure, _ := protojson.Marshal(api.FailureOf(err))
		_ = socket.WriteMessage(websocket.TextMessage, failure) // there is nobody else to tell
		return
	}
	defer conn.Abort()
	if socket.WriteMessage(websocket.TextMessage, []byte("{}")) != nil {
		return
	}
	go func() {
		defer conn.Abort()
		passMessages(conn, socket)
	}()
	// While the sandbox neither reads nor writes, only a write shows that the client has gone. A pong asks for no answer,
	// which could reach our closed socket and have it drop what it has yet to send.
	go func() {
		defer conn.Abort()
		for socket.WriteControl(websocket.PongMessage, nil, time.Time{}) == nil {
			select {
			case <-time.After(probeEvery):
			case <-r.Context().Done():
				return
			}
		}
	}()

	buffer := make([]byte, 32<<10)
	for {
		n, err := conn.Read(buffer)
		if err == io.EOF && r.URL.Query().Has("half_close") {
			if socket.WriteMessage(websocket.BinaryMessage, nil) != nil || conn.Wait() != nil {
				return
			}
		}
		if err == io.EOF {
			_ = socket.WriteMessage(websocket.CloseMessage, websocket.FormatCloseMessage(websocket.CloseNormalClosure, ""))
		}
		if err != nil || socket.WriteMessage(websocket.BinaryMessage, buffer[:n]) != nil {
			return
		}
	}
}

// passMessages copies what the client sends, until it goes.
func passMessages(to *client.Conn, from *websocket.Conn) {
	for {
		_, message, err := from.NextReader()
		if err != nil {
			return
		}
		// If the sandbox no longer reads, what it has written must still be passed on.
		if n, err := io.Copy(to, message); n == 0 && err == nil {
			_ = to.CloseWrite()
		}
	}
}
