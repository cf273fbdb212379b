package fds

import (
	"fmt"
	"math/bits"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// A Use says what a restore does with a path, beside opening it.
type Use struct {
	Maps, Writes bool
	// PagedTo is how far into the file a paged segment reaches. If the file ends sooner, the segment is copied instead.
	PagedTo uint64
}

// And returns what two uses of one path come to.
func (u Use) And(other Use) Use {
	return Use{Maps: u.Maps || other.Maps, Writes: u.Writes || other.Writes, PagedTo: max(u.PagedTo, other.PagedTo)}
}

// Magnitude is for a number that a restore only passes on, where nothing but its sign and size can matter.
func Magnitude[T ~int32 | ~int64 | ~uint64](n T) T { return T(bits.Len64(uint64(n))) }

// knownTexts are the fields of text that name no file, and the one whose files Reduce returns. Any other might make
// the restore depend on a file that the shape leaves out.
var knownTexts = map[protoreflect.FullName]bool{}

func init() {
	for _, name := range []protoreflect.FullName{
		"Path.name", "Pipe.data", "File.namespace", "Option.value", "Packet.data",
		"Terminal.termios", "Terminal.window", "Terminal.lines", "Terminal.input", "Terminal.output", "Terminal.echo",
		"TCPSocket.local", "TCPSocket.remote", "TCPSocket.Pending.local", "TCPSocket.Pending.remote", "UDPSocket.local", "UDPSocket.remote",
		"Semaphores.values", "MessageQueue.messages",
	} {
		knownTexts["forkyard.fds."+name] = true
	}
}

// Reduce takes from a State what differs among siblings and cannot fail a restore, and returns the paths that a restore opens.
// It fails if there may be others. The State is of no other use afterwards.
func (s *State) Reduce(blobs int) (map[string]Use, error) {
	if err := validate(s, blobs); err != nil {
		return nil, err
	}
	if len(s.Ghosts) > 0 {
		return nil, fmt.Errorf("it has %d unlinked files", len(s.Ghosts))
	}
	if err := protorange.Range(s.ProtoReflect(), refuseUnknown); err != nil {
		return nil, err
	}
	opened := map[string]Use{}
	for _, file := range s.Files {
		if path := file.GetPath(); path != nil {
			if path.Exhausted || path.Sparse {
				return nil, fmt.Errorf("the restore of %q goes by its contents", path.Name)
			}
			use := Use{Maps: file.Mapped, Writes: path.CopyUp || file.Flags&unix.O_ACCMODE != unix.O_RDONLY}
			opened[string(path.Name)] = use.And(opened[string(path.Name)])
			if isOnDisk(string(path.Name)) && file.Position < largestFile/2 {
				file.Position = Magnitude(file.Position)
			}
		}
		if timer := file.GetTimerfd(); timer != nil {
			timer.DeadlineNs = Magnitude(timer.DeadlineNs)
		}
	}
	for _, pipe := range s.Pipes {
		pipe.Attributes.reduce()
	}
	for _, terminal := range s.Terminals {
		terminal.Attributes.reduce()
	}
	return opened, nil
}

func refuseUnknown(at protopath.Values) error {
	step := at.Index(-1).Step
	field := step.FieldDescriptor()
	if field == nil {
		return nil
	}
	if kind := field.Kind(); (kind == protoreflect.BytesKind || kind == protoreflect.StringKind) && !knownTexts[field.FullName()] {
		return fmt.Errorf("%s may name a file", field.FullName())
	}
	return nil
}

func (a *Attributes) reduce() {
	if a != nil {
		a.AtimeNs, a.MtimeNs = Magnitude(a.AtimeNs), Magnitude(a.MtimeNs)
	}
}
