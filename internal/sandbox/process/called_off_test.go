package process

import (
	"context"
	"errors"
	"testing"

	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
)

// There is no such process, so any read would fail in another way.
func TestACaptureThatIsCalledOffReadsNoMoreMemory(t *testing.T) {
	ctx, callOff := context.WithCancel(t.Context())
	s := newStore(ctx, nil, CaptureOptions{})
	callOff()
	s.start()
	space := &addressSpace{pid: -1, content: &content{}, out: &state.Memory{}}
	if err := s.add(space, nil, pages{{Start: 1 << 30, End: 2 << 30}}, &pager.View{}); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
	_ = s.group.Wait() // it was called off
}
