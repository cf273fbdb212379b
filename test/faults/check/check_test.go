package check

import (
	"testing"
	"time"

	"github.com/forkyard/forkyard/test/faults/record"
)

// story returns a sound record, a second for each line, and the place of each named line.
func story() ([]record.Op, map[string]int) {
	l := lineage{links: map[chain]link{}}
	first := l.after("", "t1+1")
	second := l.after(first, "t2")
	third := l.after(second, "t3")
	l.after(third, "t3")
	says := l.answers()
	var ops []record.Op
	places := map[string]int{}
	add := func(name string, op record.Op) {
		op.Start = time.Unix(int64(len(ops)+1), 0)
		op.End = op.Start.Add(time.Second / 2)
		places[name], ops = len(ops), append(ops, op)
	}
	add("begin", record.Op{Kind: record.Begin, Bytes: 100})
	add("create", record.Op{Kind: record.Fork, Token: "f1", Count: 1, IDs: []string{"parent"}, Hosts: map[string]string{"parent": "g"}})
	add("prepare", record.Op{Kind: record.Step, Sandbox: "parent", Generation: 1, Token: "t1+1", Output: says[first].step})
	add("snapshot", record.Op{Kind: record.Snapshot, Sandbox: "parent", Generation: 1, Token: "s1", State: first, Snapshot: "snap"})
	add("step", record.Op{Kind: record.Step, Sandbox: "parent", Generation: 1, Token: "t2", Output: says[second].step})
	add("fork", record.Op{Kind: record.Fork, Token: "f2", Snapshot: "snap", Count: 1, IDs: []string{"child"}})
	add("child", record.Op{Kind: record.Look, Sandbox: "child", Generation: 1, Output: says[first].look})
	add("pause", record.Op{Kind: record.Pause, Sandbox: "parent", Answered: 1})
	add("wake", record.Op{Kind: record.Resume, Sandbox: "parent", Answered: 1, Host: "g"})
	add("unsaved", record.Op{Kind: record.Step, Sandbox: "parent", Generation: 1, Token: "t3", Output: says[third].step})
	add("fault", record.Op{Kind: record.Fault, Host: "g", Lossy: true, Timed: true})
	add("lost", record.Op{Kind: record.Look, Sandbox: "parent", Generation: 1, Error: record.Lost})
	add("resume", record.Op{Kind: record.Resume, Sandbox: "parent", Answered: 2})
	add("recovered", record.Op{Kind: record.Look, Sandbox: "parent", Generation: 2, Output: says[second].look})
	add("refused", record.Op{Kind: record.Fork, Token: "f3", Snapshot: "snap", Count: 1, Error: record.Refused, Message: "full"})
	add("given up", record.Op{Kind: record.Abandon, Token: "f4", Snapshot: "snap", Count: 1})
	add("census", record.Op{Kind: record.Census, Listed: map[string]string{"parent": "f1", "child": "f2", "snap": "s1"}})
	add("old copy", record.Op{Kind: record.Instance, Sandbox: "parent"})
	add("new copy", record.Op{Kind: record.Instance, Sandbox: "parent"})
	add("job's fork", record.Op{Kind: record.Fork, Token: "f5", Count: 1, IDs: []string{"r"}, Hosts: map[string]string{"r": "h"}, Followed: true})
	add("command", record.Op{Kind: record.Command, Sandbox: "r", Generation: 1, Answered: 1})
	add("its host fails", record.Op{Kind: record.Fault, Host: "h", Lossy: true})
	add("told", record.Op{Kind: record.Pause, Sandbox: "r", Error: record.Lost})
	add("told again", record.Op{Kind: record.Command, Sandbox: "r", Generation: 1, Error: record.Lost})
	add("verdict", record.Op{Kind: record.Verdict, Error: record.Lost})
	add("job", record.Op{Kind: record.Job, Count: 1})
	add("finish", record.Op{Kind: record.Finish, Bytes: 100})
	return ops, places
}

func TestCheck(t *testing.T) {
	type lines func(name string) *record.Op
	ops, places := story()
	if report := Check(ops); len(report.Violations) > 0 || len(report.Failovers) != 1 || report.Resumed[0] <= 0 || report.Resumed[0] > report.Failovers[0] {
		t.Fatal(report)
	}
	for _, c := range []struct {
		name   string
		breaks Promise
		edit   func(lines)
	}{
		{"a pause is forgotten", Saved, func(at lines) { at("recovered").Output = at("child").Output }},
		{"a byte differs after a resume", Saved, func(at lines) { at("recovered").Output += "0" }},
		{"a child sees its parent's later write", Isolated, func(at lines) { at("child").Output = at("recovered").Output }},
		{"a command runs twice", Saved, func(at lines) {
			l := lineage{links: map[chain]link{}}
			at("unsaved").Output = l.after(stateIn(*at("unsaved")), "t3")
		}},
		{"a silent rollback", Isolated, func(at lines) { at("lost").Error, at("lost").Output = "", at("recovered").Output }},
		{"a lost generation answers", OnePlace, func(at lines) { at("resume").Answered = 1 }},
		{"two copies overlap", OnePlace, func(at lines) { at("old copy").End = at("finish").End }},
		{"a snapshot vanishes", Kept, func(at lines) { delete(at("census").Listed, "snap") }},
		{"a host's absence passes for a snapshot's", Kept, func(at lines) {
			at("refused").Error, at("refused").Host, at("refused").Message = record.NotFound, "h", `no host "h"`
		}},
		{"a fork on a host is invalid for no reason", Explicit, func(at lines) { at("refused").Error, at("refused").Host = record.Invalid, "h" }},
		{"copies overlap for 0.6 s", OnePlace, func(at lines) { at("old copy").End = at("new copy").Start.Add(600 * time.Millisecond) }},
		{"a snapshot is not found", Kept, func(at lines) { at("refused").Error = record.NotFound }},
		{"a refusal leaves a sandbox", Explicit, func(at lines) { at("census").Listed["stray"] = "f3" }},
		{"a retry forks twice", Explicit, func(at lines) { at("census").Listed["twin"] = "f2" }},
		{"a look leaves some bulk out", Isolated, func(at lines) { at("child").Output = at("prepare").Output }},
		{"a fork that was given up stays", NoLeak, func(at lines) {
			at("census").Listed["stray"], at("given up").End = "f4", at("census").Start.Add(-3*time.Minute)
		}},
		{"a kill passes for a result", Explicit, func(at lines) { at("child").Exit = 137 }},
		{"a loss has no cause", Progress, func(at lines) { at("fault").Lossy = false }},
		{"another host's fault passes for the cause", Progress, func(at lines) { at("its host fails").Host = "other" }},
		{"a rollout answers after its loss", OnePlace, func(at lines) { at("told again").Error = "" }},
		{"the main job gets a wrong answer", Isolated, func(at lines) { at("verdict").Error = record.Wrong }},
		{"the main job is refused to the end", Progress, func(at lines) { at("verdict").Error = record.Refused }},
		{"a command goes unrecorded", Progress, func(at lines) { at("job").Count++ }},
		{"a lost sandbox answers late", Progress, func(at lines) { at("recovered").End = at("fault").Start.Add(21 * time.Second) }},
		{"a failed host is waited for", Progress, func(at lines) {
			fault, step := at("its host fails"), at("unsaved")
			at("create").Followed, fault.Host, fault.Timed = true, "g", true
			at("job's fork").Hosts["r"], at("fault").Timed = "g", false
			fault.End, step.End = fault.Start.Add(30*time.Second), fault.Start.Add(25*time.Second)
		}},
		{"a paused sandbox is lost", Saved, func(at lines) { at("wake").Generation, at("wake").Error = 1, record.Lost }},
		{"packs are left", NoLeak, func(at lines) { at("finish").Bytes++ }},
	} {
		ops, _ := story()
		c.edit(func(name string) *record.Op { return &ops[places[name]] })
		if report := Check(ops); !report.Broke(c.breaks) {
			t.Errorf("%s: want %q broken, got %v", c.name, c.breaks, report)
		}
	}
}
