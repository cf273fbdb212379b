package sandbox

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/pack"
)

func testADamagedCaptureIsNotBuiltOn(t *testing.T, y *yard) {
	for _, rewritten := range []string{"file", "memory"} {
		b := y.create(t, nil)
		b.must(&api.ExecRequest{Target: key("k"), Background: true, Script: `python3 -c '
import os, time
def file(): os.pwrite(os.open("/f", os.O_CREAT | os.O_RDWR), os.urandom(8 << 20), 0)
def memory(): heap[:] = os.urandom(len(heap))
def wait(step):
    os.mkdir(f"/ready{step}")
    while not os.path.exists(f"/go{step}"): time.sleep(0.01)
heap = bytearray(8 << 20); open("/f", "w")
` + rewritten + `(); wait(1); ` + rewritten + `()
before = hash(bytes(heap)), hash(open("/f", "rb").read())
wait(2)
print(before == (hash(bytes(heap)), hash(open("/f", "rb").read())))'`})
		b.sh("until [ -e /ready1 ]; do sleep 0.01; done")
		for _, id := range b.snapshot().Packs {
			if b.Scratch.wrote(id) {
				eventually(t, "the pack reaches the disk", func() bool {
					_, staged := y.env.Scratch.AppendStaged(nil, pack.Location{Pack: id})
					return !staged
				})
				path := filepath.Join(y.env.Scratch.Dir(), id.FileName())
				check(t, os.WriteFile(path, make([]byte, y.env.Scratch.Size([]pack.ID{id})), 0))
				check(t, y.env.Chunks.Evict(cache.Eviction{Only: []pack.ID{id}}))
			}
		}
		b.sh("mkdir /go1; until [ -e /ready2 ]; do sleep 0.01; done")
		b = b.move(y)
		b.sh("mkdir /go2")
		equal(t, b.attach("k").out(), "True\n")
	}
}
