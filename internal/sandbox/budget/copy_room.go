package budget

import "context"

// A CopyRoom lets the copy of a sparse file take room on the host's disk. The daemon makes such a copy, so no freeze of the sandbox stops it.
// A clone takes no room, and does not ask.
type CopyRoom interface {
	// Admit waits until a copy of that size may begin. done follows its end.
	Admit(bytes uint64) (done func(), err error)
	// GoOn waits until its next part may be written.
	GoOn() error
}

type copyRoomKey struct{}

// WithCopyRoom returns a context under which a disk asks room before it copies a file.
func WithCopyRoom(ctx context.Context, room CopyRoom) context.Context {
	return context.WithValue(ctx, copyRoomKey{}, room)
}

// CopyRoomOf admits any copy if ctx has none.
func CopyRoomOf(ctx context.Context) CopyRoom {
	if room, ok := ctx.Value(copyRoomKey{}).(CopyRoom); ok {
		return room
	}
	return anyRoom{}
}

type anyRoom struct{}

func (anyRoom) Admit(uint64) (func(), error) { return func() {}, nil }
func (anyRoom) GoOn() error                  { return nil }
