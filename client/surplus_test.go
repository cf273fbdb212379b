package client

import (
	"testing"

	"github.com/forkyard/forkyard/api"
)

func TestHandlesShareOneBoundOnWhatTheyRemember(t *testing.T) {
	shared, data := new(surplus), make([]byte, 4<<20)
	write := func(data []byte) *history {
		h, target := &history{surplus: shared}, &api.Target{Generation: 1}
		call := h.begin(&api.WriteFileRequest{Target: target, Data: data}, target, nil)
		h.noteAnswer(call, 1, 1, 0)
		_ = h.end(call, nil, nil)
		return h
	}
	small, held := write(data[:1000]), 0
	var large []*history
	for range 100 {
		large = append(large, write(data))
	}
	for _, h := range large {
		held += h.bytes
	}
	if held > mostSurplus || large[0].lossesOf(1, savedState{counted: true}).obstacle == "" {
		t.Errorf("they hold %d MiB, and the oldest has lost %v", held>>20, large[0].lossesOf(1, savedState{counted: true}).calls)
	}
	for _, h := range []*history{small, large[len(large)-1]} {
		if lost := h.lossesOf(1, savedState{counted: true}); lost.obstacle != "" || len(lost.replay) != 1 {
			t.Errorf("a small or a recent call cannot be replayed: %q", lost.obstacle)
		}
	}
}
