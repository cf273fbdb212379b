package wire

import (
	"encoding/base64"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
)

// jsonCodec is Connect's own, but that it writes a command's output straight into the answer. protojson
// makes a string of it first, and searches that for characters to escape.
type jsonCodec struct{}

func (jsonCodec) Name() string { return "json" }

func (c jsonCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

func (jsonCodec) MarshalAppend(to []byte, message any) ([]byte, error) {
	event, _ := message.(*api.ExecEvent)
	switch output := event.GetEvent().(type) {
	case *api.ExecEvent_Stdout:
		return appendBytesField(to, `{"stdout":"`, output.Stdout), nil
	case *api.ExecEvent_Stderr:
		return appendBytesField(to, `{"stderr":"`, output.Stderr), nil
	}
	return protojson.MarshalOptions{}.MarshalAppend(to, message.(proto.Message))
}

func appendBytesField(to []byte, opening string, value []byte) []byte {
	return append(base64.StdEncoding.AppendEncode(append(to, opening...), value), `"}`...)
}

func (jsonCodec) Unmarshal(text []byte, message any) error {
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(text, message.(proto.Message)); err != nil {
		return fmt.Errorf("unmarshal into %T: %w", message, err)
	}
	return nil
}
