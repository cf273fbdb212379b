package sandbox

import (
	"runtime"
	"testing"

	"github.com/forkyard/forkyard/api"
)

func TestLongListsOfAccountsCostTheDaemonLittleMemory(t *testing.T) {
	b := newYard(t).create(t, &api.Spec{User: "1000"})
	b.must(&api.ExecRequest{User: "root", Script: "yes ::::: | head -c 1000000 | tee -a /etc/passwd >>/etc/group"})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	equal(t, b.sh("for i in $(seq 16); do grep -ac HOME= /proc/1/environ & done | grep -c 1"), "16\n")
	runtime.ReadMemStats(&after)
	if allocated := (after.TotalAlloc - before.TotalAlloc) >> 20; allocated > 32 {
		t.Errorf("a command with 16 reads of /proc/1/environ allocated %d MiB", allocated)
	}
}
