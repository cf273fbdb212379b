package sandbox

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

func TestACopiedFileIsCapturedBeforeItLeavesMemory(t *testing.T) {
	y := newYard(t)
	parent := y.create(t, nil)
	parent.sh("head -c 16M /dev/urandom >/data")
	root := parent.snapshot()
	const sum = "md5sum /data"
	scribble := func(page int) string {
		return fmt.Sprintf("dd if=/dev/urandom of=/data bs=4k count=1 seek=%d conv=notrunc status=none; ", page)
	}
	captureEarly := func(b box) {
		eventually(t, "an early capture", func() bool {
			b.sh(sum)
			before := b.Scratch.Bytes()
			b.Disks.WriteBack()
			return b.Scratch.Bytes() > before
		})
	}

	b := y.start(t, root, Options{Child: true})
	want := b.sh(scribble(7) + "sleep 0.05; " + sum)
	captureEarly(b)
	var steps atomic.Int64
	sink := y.env.Scratch.NewWriter()
	defer sink.Close()
	_, err := b.Disks.main.Capture(snapshot.WithProgress(t.Context(), func() { steps.Add(1) }), sink)
	check(t, err)
	if slots := int64(16 << 20 / snapshot.SlotSize); steps.Load() > slots/2 {
		t.Errorf("the next capture took %d steps, for a file of %d slots", steps.Load(), slots)
	}
	equal(t, b.move(y).sh(sum), want)

	// What is written afterwards is not missed, even through a page that was mapped and dirty before.
	b = y.start(t, root, Options{Child: true})
	b.sh(`mkfifo /told; python3 -c '
import mmap, os, signal
signal.signal(signal.SIGUSR1, lambda *_: None)
view = mmap.mmap(os.open("/data", os.O_RDWR), 0)
for _ in range(3):
    view[5] = (view[5] + 1) % 256
    open("/told", "w").close()
    while not os.path.exists("/go"):
        open("/pid", "w").write(str(os.getpid()))
        signal.pause()
    os.remove("/go")' >/dev/null 2>&1 & cat /told; until [ -s /pid ]; do sleep 0.01; done`)
	captureEarly(b)
	want = b.sh("touch /go; kill -USR1 $(cat /pid); cat /told; " + sum)
	equal(t, y.start(t, b.snapshot(), Options{Child: true}).sh(sum), want)
	b.sh(scribble(9))
	captureEarly(b)
	want = b.sh(scribble(11) + sum)
	equal(t, b.move(y).sh(sum), want)

	// A file that is all new is not stored twice.
	b = y.start(t, root, Options{Child: true})
	want = b.sh("dd if=/dev/urandom of=/data bs=1M count=16 conv=notrunc status=none; " + sum)
	b.Disks.WriteBack()
	equal(t, b.Scratch.Bytes(), 0)
	equal(t, b.move(y).sh(sum), want)
}
