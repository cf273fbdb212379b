package sandbox

import "testing"

// The kernel takes a file's capabilities away before it truncates it, and so copies its attributes up first within that call.
func TestATruncatedFileWithCapabilitiesKeepsItsData(t *testing.T) {
	y := newYard(t)
	parent := y.create(t, nil)
	parent.sh(`head -c 12M /dev/urandom >/large; head -c 1M /dev/urandom | tee /sparse /holes >/dev/null; truncate -s 40M /sparse; truncate -s 12M /holes
python3 -c 'import os, struct
for name in "/large", "/sparse", "/holes": os.setxattr(name, "security.capability", struct.pack("<5I", 0x2000001, 1 << 10, 0, 0, 0))'`)
	const show = "for name in /large /sparse /holes; do head -c 11M $name | sha256sum; done"
	want := parent.sh(show)
	child := y.start(t, parent.snapshot(), Options{Child: true})
	child.sh(`python3 -c 'import os
for name in "/large", "/sparse", "/holes": os.truncate(name, 11 << 20)'`)
	equal(t, child.sh(show), want)
	equal(t, child.replaceByChild(y).sh(show), want)
}
