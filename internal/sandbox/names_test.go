package sandbox

import (
	"testing"
	"time"
)

func TestNamesDoNotOutliveTheirSandbox(t *testing.T) {
	y := newYard(t)
	private := func() uint64 {
		memory, err := y.cfg.Ceiling.Memory()
		check(t, err)
		return memory.Private
	}
	y.create(t, nil).sh("true") // it keeps the image's directories in use
	before := private()
	b := y.create(t, nil)
	b.sh(`python3 -c '
import os
for i in range(30000): os.path.exists("/usr/lib/" + os.urandom(125).hex())'`)
	b.Destroy()
	eventually(t, "their memory is free", func() bool { return private() < before+12<<20 })
}

// The first to read a file is charged for it, and for its name. The files are read out of order, so that lazyfs warms none.
func TestASandboxLeavesWhatItHasReadToItsSiblings(t *testing.T) {
	y := newYard(t)
	parent := y.create(t, nil)
	parent.sh("mkdir /w; for n in {0..99}; do head -c 400K /dev/urandom >/w/$n; done")
	saved := parent.snapshot()
	first, second := y.start(t, saved, Options{Child: true}), y.start(t, saved, Options{Child: true})
	first.sh(`python3 -c '
import os
for i in range(15000): os.path.exists("/usr/lib/" + os.urandom(125).hex())
for n in range(100): open(f"/w/{n * 37 % 100}", "rb").read()'`)
	first.Destroy()
	time.Sleep(2 * time.Second) // by then its group would have been reclaimed
	read := func() int64 {
		stats, err := y.cfg.Files.Stats(t.Context())
		check(t, err)
		return stats.ReadBytes + stats.WarmedBytes
	}
	before := read()
	second.sh("cat /w/* >/dev/null")
	if again := read() - before; again > 20<<20 {
		t.Errorf("%d MiB of 39 were read again", again>>20)
	}
}
