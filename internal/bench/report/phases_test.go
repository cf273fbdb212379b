package report

import (
	"encoding/json"
	"testing"
	"time"
)

func TestDriversPoolWhenEachHostFinished(t *testing.T) {
	a, b := New("breadth"), New("breadth")
	a.Finished("pause", "host0", time.UnixMilli(30), false)
	a.Finished("pause", "host0", time.UnixMilli(20), true)
	a.Span("pause", time.UnixMilli(11), time.UnixMilli(31))
	b.Finished("pause", "host0", time.UnixMilli(50), false)
	b.Finished("pause", "host1", time.UnixMilli(15), false)
	b.Span("pause", time.UnixMilli(10), time.UnixMilli(51))

	data, err := b.SoFar()
	if err != nil {
		t.Fatal(err)
	}
	read := New("")
	if err := json.Unmarshal(data, read); err != nil {
		t.Fatal(err)
	}
	if err := a.Merge(read); err != nil {
		t.Fatal(err)
	}
	pause := a.Phases["pause"]
	if pause.Began != 10 || pause.Ended != 51 {
		t.Errorf("the pause went from %d to %d, want 10 to 51", pause.Began, pause.Ended)
	}
	for host, want := range map[string]Part{"host0": {3, 1, 20, 50}, "host1": {1, 0, 15, 15}} {
		if got := *pause.Hosts[host]; got != want {
			t.Errorf("%s has %+v, want %+v", host, got, want)
		}
	}
}
