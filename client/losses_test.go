package client

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
)

// A lossCase is one of testdata/losses.json, which sdk/python/tests/test_losses.py runs too.
type lossCase struct {
	Name string
	// ByID says that the handle was made from an id, and not by a fork.
	ByID   bool `json:"by_id"`
	Events []lossEvent
	Save   struct {
		Count     *uint64
		Running   []string
		FilesOnly bool `json:"files_only"`
		Harmed    bool
	}
	// Lost has a part of each description. Replay has the calls to make again, and Compared the commands whose ends are awaited.
	Lost, Replay, Compared []string
	// Diverged is a part of the obstacle, if there is one.
	Diverged string
}

// A lossEvent is a call, the end of a command that a caller sees, or a save. A call succeeds unless Ends says otherwise.
type lossEvent struct {
	Exec, Write, Input, Read, End, Save string
	Number, First                       uint64
	Bytes                               int
	Ends                                string
}

func (e lossEvent) happen(s *Sandbox) {
	h, target := s.history, &api.Target{Generation: 1, Key: cmp.Or(e.Exec, e.Write, "input to "+e.Input)}
	send := func(context.Context, *Sandbox, change) error { return nil }
	var call *pastCall
	h.noteCall()
	switch {
	case e.Exec != "":
		call = h.begin(&api.ExecRequest{Script: e.Exec}, target, nil)
	case e.Write != "":
		call = h.begin(&api.WriteFileRequest{Path: e.Write, Data: make([]byte, e.Bytes)}, target, send)
	case e.Input != "":
		call = h.begin(&api.InputRequest{Command: e.Input}, target, send)
	case e.Read != "":
		s.noteRead(e.Read, checksum{}, nil, func(context.Context, *Sandbox) error { return nil })
	case e.Save == "snapshot":
		h.saving()("")
	case e.Save == "pause":
		s.paused(&api.Outcome{Generation: 1}, s.history.now())
	}
	err := map[string]error{
		"lost": api.Errorf(api.SandboxLost, ""), "interrupted": api.Errorf(api.Interrupted, ""),
		"not found": api.Errorf(api.NotFound, ""), "cancelled": context.Canceled,
	}[e.Ends]
	if e.Number != 0 || err == nil && e.Ends != "never" {
		h.noteAnswer(call, 1, e.Number, e.First)
	}
	var seen *progress
	if command := cmp.Or(e.Exec, e.End); command != "" && (e.Ends == "" || e.Ends == "interrupted") {
		seen = &progress{command: command, generation: 1}
	}
	if e.Ends != "never" {
		_ = h.end(call, seen, err)
	}
}

func TestWhatASavedStateLacks(t *testing.T) {
	text, err := os.ReadFile("testdata/losses.json")
	var cases []lossCase
	if err = cmp.Or(err, json.Unmarshal(text, &cases)); err != nil {
		t.Fatal(err)
	}
	for _, c := range cases {
		t.Run(c.Name, func(t *testing.T) {
			s := new(Client).SandboxAt("a", 1)
			if !c.ByID {
				s.history.noteCount("")
			}
			for _, event := range c.Events {
				event.happen(s)
			}
			state := savedState{running: c.Save.Running, filesOnly: c.Save.FilesOnly, harmed: c.Save.Harmed}
			if c.Save.Count != nil {
				state.count, state.counted = *c.Save.Count, true
			}
			found := s.history.lossesOf(1, state)
			if !slices.EqualFunc(found.calls, c.Lost, func(got LostCall, part string) bool { return strings.Contains(got.Description, part) }) {
				t.Errorf("it has lost %v, and not %q", found.calls, c.Lost)
			}
			if !strings.Contains(found.obstacle, c.Diverged) || (found.obstacle == "") != (c.Diverged == "") {
				t.Fatalf("its obstacle is %q, and not %q", found.obstacle, c.Diverged)
			}
			var replay, compared []string
			for _, call := range found.replay {
				replay = append(replay, call.key)
			}
			for _, p := range found.seen {
				compared = append(compared, p.command)
			}
			if c.Diverged == "" && (!slices.Equal(replay, c.Replay) || !slices.Equal(compared, c.Compared)) {
				t.Errorf("it replays %q and compares %q, and not %q and %q", replay, compared, c.Replay, c.Compared)
			}
		})
	}
}
