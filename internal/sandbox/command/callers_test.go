package command

import (
	"testing"
	"time"
)

func TestOnlyAStuckCallerIsLeftBehind(t *testing.T) {
	for range 20 { // they are at one offset, and in no order
		stuck, retry := &reader{heard: time.Now().Add(-stuckCaller)}, &reader{heard: time.Now().Add(time.Hour)}
		c := &command{readers: map[*reader]bool{stuck: true}}
		c.outputs[0].OutputState = &OutputState{Start: window}
		if c.leaveStuckBehind(&c.outputs[0]) {
			t.Fatal("the only caller was left behind")
		}
		c.readers[retry] = true
		if !c.leaveStuckBehind(&c.outputs[0]) || !c.readers[retry] || c.readers[stuck] {
			t.Fatalf("the retry is kept: %v; the stuck caller: %v", c.readers[retry], c.readers[stuck])
		}
	}
}
