package sandbox

import (
	"fmt"
	"sync"
	"testing"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

func TestSiblingsThatAreResumedTogetherShareOneFetch(t *testing.T) {
	const server = `mkfifo /ask /told
python3 -c '
import hashlib, os
heap = bytearray(os.urandom(2 << 20))
while True:
    for at in open("/ask").read().split(): heap[int(at) << 12:(int(at) + 1) << 12] = os.urandom(4096)
    with open("/told", "w") as f: f.write(hashlib.sha256(heap).hexdigest())' &>/dev/null &
echo >/ask; cat /told`
	const describe = "echo >/ask; cat /told /dev/shm/* /own 2>/dev/null; ls /dev/shm"
	y := newYard(t)
	var saved []snapshot.Root
	var want []string
	var inheritances []uint64
	for _, size := range []int{3, 1} {
		parent := y.create(t, nil)
		parent.sh(server)
		root := parent.snapshot()
		var family []box
		for i := range size {
			family = append(family, y.start(t, root, Options{Child: true}))
			family[i].sh(fmt.Sprintf("echo %d >/ask; cat /told; echo %[1]d >/own; [ %[1]d = 0 ] || echo %[1]d >/dev/shm/%[1]d", i))
			want = append(want, family[i].sh(describe))
		}
		for _, b := range family {
			c, err := b.Stop(t.Context())
			check(t, err)
			t.Cleanup(c.Release)
			b.Destroy()
			manifest, err := snapshot.Open(t.Context(), y.env.Chunks, c.Root)
			check(t, err)
			manifest.WorkingSet = nil // a trial restore may have added to that between two of them
			saved, inheritances = append(saved, c.Root), append(inheritances, inheritanceOf(c.Root, manifest))
		}
	}
	equal(t, inheritances[0], inheritances[2])
	equal(t, inheritances[0] == inheritances[3], false)

	back, errs := make([]*Sandbox, len(saved)), make([]error, len(saved))
	var starts sync.WaitGroup
	for i, root := range saved {
		starts.Go(func() { back[i], errs[i] = y.Start(t.Context(), root, Options{}) })
	}
	starts.Wait()
	for i, s := range back {
		check(t, errs[i])
		equal(t, box{s, t}.sh(describe), want[i])
	}
	equal(t, len(y.siblings.groups), 0)
}
