package client

import (
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
)

// codec is Connect's own, but for its error: a request that cannot be encoded is not to be repeated.
type codec struct{}

func (codec) Name() string { return "proto" }

func (codec) Marshal(message any) ([]byte, error) {
	data, err := proto.Marshal(message.(proto.Message))
	if err != nil {
		return nil, api.Errorf(api.Invalid, "the request cannot be encoded: %v", err)
	}
	return data, nil
}

func (codec) Unmarshal(data []byte, message any) error {
	return proto.Unmarshal(data, message.(proto.Message))
}
