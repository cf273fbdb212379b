// Package mux carries many Connect calls over one WebSocket. Requests and answers are those of HTTP, and reach the same handlers,
// so keys, generations, fences and errors are no business of this package. docs/mux.md has the protocol.
//
// Invariants:
//   - A call that is not read holds up no other: each has its own window, and a connection's reader waits for no call.
//   - An answer is whole only if its end has come. A broken connection is an error for every other call.
//   - Nothing is repeated here.
package mux

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net/http"
	"strings"
)

const (
	// Path is where the WebSocket is opened.
	Path = "/mux"
	// offerHeader is on a server's plain answers if it would carry such calls, and has version as its value.
	offerHeader, version = "Forkyard-Mux", "1"
	// callPrefix begins the path of every call.
	callPrefix = "/forkyard.v1."

	// maxBody bounds a request's body, which therefore needs no window, and each piece of an answer's.
	maxBody = 32 << 10
	// maxMessage bounds a message of the WebSocket. One that has reached maxBody takes no more frames.
	maxMessage = 256 << 10
	// window is how much of an answer may be unread.
	window = 4 << 20
	// maxCalls is how many calls a client may have open on a connection. A server allows as many again for those that were cancelled.
	maxCalls = 1 << 16
	// maxHeld bounds what a Route's open calls make the server hold: their bodies, and callBytes each.
	// A server counts bodies, and heads beyond usualHead, and again allows twice as much.
	maxHeld, callBytes = 32 << 20, 16 << 10
	// maxHead bounds a request's head, in which each field counts for fieldBytes more than its text.
	maxHead, usualHead, fieldBytes = 64 << 10, 1 << 10, 128
)

type kind byte

const (
	// From the client.
	open kind = iota + 1
	credit
	cancel
	ping
	// From the server.
	head
	data
	end
	reset
	pong
)

var errProtocol = errors.New("the peer has broken the multiplexing protocol")

// frameHeader is a kind, a call's number and a length.
const frameHeader = 1 + 8 + 4

func appendFrame(to []byte, k kind, call uint64, payload []byte) []byte {
	to = binary.BigEndian.AppendUint64(append(to, byte(k)), call)
	return append(binary.BigEndian.AppendUint32(to, uint32(len(payload))), payload...)
}

// A receiver must copy what it keeps of payload.
type receiver func(k kind, call uint64, payload []byte) error

func eachFrame(message []byte, receive receiver) error {
	for len(message) > 0 {
		if len(message) < frameHeader {
			return errProtocol
		}
		size := frameHeader + int64(binary.BigEndian.Uint32(message[9:]))
		if size > int64(len(message)) {
			return errProtocol
		}
		if err := receive(kind(message[0]), binary.BigEndian.Uint64(message[1:]), message[frameHeader:size]); err != nil {
			return err
		}
		message = message[size:]
	}
	return nil
}

// appendHead adds a first line, a line for each field, and an empty line.
func appendHead(to []byte, first string, header http.Header) []byte {
	to = append(append(to, first...), '\n')
	for name, values := range header {
		for _, value := range values {
			to = append(append(to, name...), ':')
			to = append(append(to, strings.ReplaceAll(value, "\n", " ")...), '\n')
		}
	}
	return append(to, '\n')
}

// headCost returns about what the head of a payload takes once it is parsed.
func headCost(payload []byte) int {
	text, _, _ := bytes.Cut(payload, []byte("\n\n"))
	return len(text) + fieldBytes*bytes.Count(text, []byte("\n"))
}

func cutHead(payload []byte) (first string, header http.Header, rest []byte, err error) {
	text, rest, ok := bytes.Cut(payload, []byte("\n\n"))
	if !ok {
		return "", nil, nil, errProtocol
	}
	first, fields, _ := strings.Cut(string(text), "\n")
	header = http.Header{}
	for field := range strings.Lines(fields) {
		name, value, _ := strings.Cut(strings.TrimSuffix(field, "\n"), ":")
		header.Add(name, value)
	}
	return first, header, rest, nil
}
