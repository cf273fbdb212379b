package level

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/descriptorpb"
)

func TestUnmarshalNamesWhatItWouldDrop(t *testing.T) {
	// FileOptions has reserved the number 38, and has nothing at 77.
	for number, want := range map[protowire.Number]string{10: "", 38: "", 77: "field 77 of google.protobuf.FileOptions"} {
		options := new(descriptorpb.FileOptions)
		options.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), 1))
		data, err := proto.Marshal(&descriptorpb.FileDescriptorSet{File: []*descriptorpb.FileDescriptorProto{{}, {Options: options}}})
		if err != nil {
			t.Fatal(err)
		}
		got := new(descriptorpb.FileDescriptorSet)
		if unknown, err := Unmarshal(data, got); unknown != want || err != nil || len(got.File) != 2 {
			t.Errorf("with field %d it gives %q, %v and %v", number, unknown, err, got)
		}
	}
	if _, err := Unmarshal([]byte{0x0a, 5}, new(descriptorpb.FileDescriptorSet)); err == nil {
		t.Error("half a message was decoded")
	}
}
