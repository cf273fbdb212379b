package cgroup

import (
	"crypto/rand"
	"errors"
	"os"
	"testing"
)

func TestKeepingTheFreezerOnFreezesNothingElseAndIsCleared(t *testing.T) {
	parent := newGroup(t, 64<<20)
	sibling, err := parent.Child("sibling")
	check(t, err)
	check(t, parent.KeepFreezerOn())
	check(t, parent.Freeze())
	check(t, parent.Thaw())
	if parent.Frozen() || sibling.Frozen() || !parent.v2 && !parent.at("frozen").Frozen() {
		t.Error("the wrong groups are frozen")
	}
	check(t, parent.Clear(t.Context()))
	check(t, os.Remove(parent.dirs["freezer"]))
}

// BenchmarkSignalKill shows a difference only on cgroup v1, and only while no other group of the machine is frozen.
func BenchmarkSignalKill(b *testing.B) {
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	own, err := Own()
	must(err)
	parent, err := own.Child("forkyard-test-" + rand.Text()[:10])
	must(err)
	defer func() { must(errors.Join(parent.Clear(b.Context()), parent.Remove())) }()
	group, err := parent.Child("empty")
	must(err)
	kill := func(b *testing.B) {
		for b.Loop() {
			_, err := group.SignalKill()
			must(err)
		}
	}
	b.Run("alone", kill)
	must(parent.KeepFreezerOn())
	b.Run("freezer-on", kill)
}
