package level

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
)

// Unmarshal decodes saved state. unknown names a field that this build would drop, if there is one. A number that its message
// has reserved is known, and is dropped on purpose.
func Unmarshal(data []byte, m proto.Message) (unknown string, err error) {
	// We wrote data, so its size is the message's unless something was left out. That is far cheaper than a walk.
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, m); err != nil || proto.Size(m) == len(data) {
		return "", err
	}
	whole := m.ProtoReflect().New()
	if err := proto.Unmarshal(data, whole.Interface()); err != nil {
		return "", err
	}
	err = protorange.Range(whole, func(path protopath.Values) error {
		last := path.Index(-1)
		if last.Step.Kind() != protopath.UnknownAccessStep {
			return nil
		}
		message := path.Index(-2).Value.Message().Descriptor()
		for fields := last.Value.Bytes(); len(fields) > 0; {
			number, _, size := protowire.ConsumeField(fields) // they have just been parsed
			if !message.ReservedRanges().Has(number) {
				unknown = fmt.Sprintf("field %d of %s", number, message.FullName())
				return protorange.Terminate
			}
			fields = fields[size:]
		}
		return nil
	})
	return unknown, err
}
