//go:build ceph && slow

package faults

import (
	"testing"

	"github.com/forkyard/forkyard/test/faults/record"
	"github.com/forkyard/forkyard/test/faults/rig"
)

// A sandbox reads cold files with so many processes that each read waits long for its share of the store's links.
func TestSlowingTheStoreEarnsNoExcuse(t *testing.T) {
	hold(t, func(t *trial) {
		const write = "mkdir /cold; cd /cold; for i in $(seq 64); do head -c 1M /dev/urandom >$i; md5sum $i >$i.sum; done"
		const read = "cd /cold; ls *.sum | xargs -P 64 -n 1 md5sum --quiet -c && exit 3"
		b, _ := t.prepare(t.rig.Hosts[0], false)
		defer b.Prove()
		parent := t.create("", 1, t.rig.Hosts[0], nil)
		grade(parent, []graded{{script: write}}, func() {})
		reader := t.create(parent[0].Snapshot(0).Snapshot, 1, t.rig.Hosts[1], nil)
		t.inject(rig.SlowLink(20), t.rig.Stores[2], func() {
			t.inject(rig.SlowLink(20), t.rig.Stores[3], func() {
				grade(reader, []graded{{read, 0, record.Outcome{Exit: 3, Unaffected: true}}}, func() {})
			})
		})
	})
}
