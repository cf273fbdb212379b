package sandbox

import "testing"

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
