// Package process stands in for internal/process until that lands.
package process

import (
	"context"
	"errors"
	"github.com/forkyard/forkyard/internal/pack"
	"github.com/forkyard/forkyard/internal/snapshot"
	"math"
	"os"
	"time"
)

const Never = time.Duration(math.MaxInt64)

var ErrCorrupt = errors.New("corrupt")

type Image struct {
	State  []byte
	Memory []snapshot.Blob
	Needs  string
}
type UncapturableError struct{ Transient bool }

func (*UncapturableError) Error() string { return "processes cannot be captured yet" }

type IncompatibleError struct{ error }

func Class() string                { return "" }
func Compatible(_, _ string) error { return nil }

var ServeCure func(int)

type Sandbox struct{}
type CaptureOptions struct {
	Reader   snapshot.Reader
	Sink     pack.Sink
	External map[uint64]*os.File
	RunsOn   bool
}
type RestoreOptions struct {
	Reader snapshot.Reader
	Attach func(context.Context, snapshot.Blob) (string, error)
	Waking bool
}

func Open(int) (*Sandbox, error)                            { return &Sandbox{}, nil }
func (*Sandbox) Close()                                     {}
func (*Sandbox) Thaw()                                      {}
func (*Sandbox) Kill()                                      {}
func (*Sandbox) Idle() (bool, time.Duration, error)         { return false, 0, nil }
func (*Sandbox) NextTimer() time.Duration                   { return Never }
func (*Sandbox) Finish() (*Image, error)                    { return &Image{}, nil }
func (s *Sandbox) Freeze(context.Context) (*Sandbox, error) { return s, nil }
func (s *Sandbox) Capture(_ context.Context, o CaptureOptions) (*Sandbox, error) {
	if len(o.External) > 0 {
		return nil, &UncapturableError{}
	}
	return s, nil
}
func (s *Sandbox) Restore(context.Context, *Image, RestoreOptions) (map[uint64]*os.File, error) {
	return nil, nil
}
