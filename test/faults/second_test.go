//go:build ceph && slow

package faults

import (
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/faults/rig"
)

// A host dies under a large sandbox while something else is broken too, for 40 s or until the sandbox is back.
func TestFailoverBesideASecondFault(t *testing.T) {
	r := shared()
	for _, second := range []struct {
		name  string
		fault rig.Fault
		nodes []*rig.Node
	}{
		{"GatewayWithoutEtcd", rig.NoEtcd, r.Gateways[:1]},
		{"GatewayWithoutHosts", rig.NoHosts, r.Gateways[:1]},
		{"HostsWithoutStore", rig.NoStore, r.Hosts[1:3]},
		{"HostsWithoutGateways", rig.NoGateways, r.Hosts[2:]},
		{"SilentStorageNode", rig.CutOff, r.Stores[2:3]},
		{"SilentEtcdMember", rig.CutOff, r.Etcd[:1]},
	} {
		t.Run(second.name, func(t *testing.T) {
			hold(t, func(t *trial) {
				b := t.PrepareLarge(true, 128, client.Options{Host: r.Hosts[0].Name, Queue: time.Minute})
				if b == nil || b.Snapshot(0).Error != "" {
					t.tb.Fatal("no sandbox could be prepared")
				}
				back := make(chan struct{})
				var wg sync.WaitGroup
				for _, n := range second.nodes {
					wg.Go(func() {
						t.inject(second.fault, n, func() {
							select {
							case <-back:
							case <-time.After(40 * time.Second):
							}
						})
					})
				}
				t.failoverOf(b, rig.Crash, r.Hosts[0])
				close(back)
				wg.Wait()
				r.Settle()
			})
		})
	}
}
