package sandbox

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
)

// The files have a page in each MiB of 512, so copying them by the MiB would not fit on the child's disk.
const makeSparse = `mkdir /w; cd /w; python3 -c '
import os, sys
for name in sys.argv[1:]:
    with open(name, "wb") as file:
        for mib in range(512):
            file.seek(mib << 20 | mib << 9)
            file.write(os.urandom(3000))
        file.write(os.urandom(3 << 20))
        file.truncate(520 << 20)' "$@"`

const sumData = `python3 -c '
import hashlib, os, sys
for name in sys.argv[1:]:
    fd, digest = os.open(name, os.O_RDONLY), hashlib.sha256()
    for mib in range(512): digest.update(os.pread(fd, 8192, mib << 20 | mib << 9))
    digest.update(os.pread(fd, 9 << 20, 511 << 20))
    print(digest.hexdigest(), os.fstat(fd).st_size, oct(os.fstat(fd).st_mode), os.fstat(fd).st_mtime_ns)' `

func TestOnlyTheDataOfASparseFileIsCopied(t *testing.T) {
	y := newYard(t)
	parent := y.create(t, nil)
	const names = "plain relative chmodded moved mapped raced"
	parent.sh("set -- " + names + "\n" + makeSparse + "; chmod 4750 plain")
	want := parent.sh("cd /w; " + sumData + names)
	root := parent.snapshot()
	b := y.start(t, root, Options{Child: true, Spec: &api.Spec{Limits: &api.Limits{DiskMb: 96}}})
	b.sh(`set -e
		: 1<>/w/plain
		ln -s w /link; (cd /usr; : 1<>../link/relative)
		cd /w
		chmod 644 chmodded; : 1<>chmodded
		mv moved away; : 1<>away; mv away moved
		for i in 1 2 3 4; do : 1<>raced & done; wait
		python3 -c '
import mmap, os
view = mmap.mmap(os.open("mapped", os.O_RDONLY), 0, mmap.MAP_SHARED, mmap.PROT_READ)
first, before = view[0], os.stat("mapped")
writer = os.open("mapped", os.O_WRONLY)
os.pwrite(writer, bytes([first ^ 1]), 0)
assert view[0] == first ^ 1
os.pwrite(writer, bytes([first]), 0)
os.utime("mapped", ns=(before.st_atime_ns, before.st_mtime_ns))'`)
	equal(t, b.sh("cd /w; "+sumData+names), want)
	if used := b.Usage().DiskBytes >> 20; used < 30 || used > 50 {
		t.Errorf("copying 36 MiB of data took %d MiB", used)
	}
	equal(t, b.replaceByChild(y).sh("cd /w; "+sumData+names), want)

	// A restore copies up the files that are open for writing.
	parent.sh("sleep 999 3<>/w/plain >/dev/null 2>&1 & until [ -e /proc/$!/fd/3 ]; do sleep 0.01; done")
	b = y.start(t, parent.snapshot(), Options{Child: true, Spec: &api.Spec{Limits: &api.Limits{DiskMb: 64}}})
	changed := b.sh("stat -c %z /w/plain")
	check(t, b.Park(t.Context()))
	equal(t, b.sh("stat -c %z /w/plain; cd /w; "+sumData+names), changed+want)

	// With no room even for the data, the open fails and the file is as it was.
	b = y.start(t, root, Options{Child: true, Spec: &api.Spec{Limits: &api.Limits{DiskMb: 64}}})
	free, err := strconv.Atoi(strings.TrimSpace(b.sh("df --output=avail -BM / | tr -dc 0-9")))
	check(t, err)
	b.sh(fmt.Sprintf("head -c %dM /dev/zero >/filler", free-3))
	equal(t, b.sh("(: 1<>/w/plain) 2>&1 | grep -c 'No space'; rm /filler; cd /w; "+sumData+names), "1\n"+want)
	equal(t, b.sh(": 1<>/w/plain; cd /w; "+sumData+names), want)
}
