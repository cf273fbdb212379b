package sandbox

import (
	_ "embed"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

//go:embed testdata/scribble.py
var scribbleScript []byte

// yardOnXFS also returns a function that tells how many MiB of that are in use.
func yardOnXFS(t testing.TB) (*yard, func() int64) {
	image, dir := t.TempDir()+"/image", t.TempDir()
	const script = `truncate -s 20G $1; mkfs.xfs -q $1; loop=$(losetup -f --show --direct-io=on $1); mount $loop $2; losetup -d $loop`
	if output, err := exec.Command("sh", "-ec", script, "sh", image, dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	t.Cleanup(func() { check(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	return newYard(t).another(t, 6<<30, Config{Dir: dir}), func() int64 {
		var st unix.Statfs_t
		check(t, unix.Statfs(dir, &st))
		return int64(st.Blocks-st.Bfree) * st.Bsize >> 20
	}
}

func TestWritersOfALargeFileShareItsBlocks(t *testing.T) {
	const size, writers = 20, 6
	y, usedMiB := yardOnXFS(t)
	parent := y.create(t, nil)
	check(t, parent.Files().WriteFile(t.Context(), &api.WriteFileRequest{Path: "/scribble.py", Data: scribbleScript}))
	const describe = "md5sum </large; stat -c '%s %a %y' /large"
	want := parent.sh(fmt.Sprintf("head -c %d /dev/urandom >/large; fallocate -p -o 5M -l 300K /large; %s", size<<20+123, describe))
	root := parent.snapshot()
	for range 2 {
		y.start(t, root, Options{Child: true}).sh(": 1<>/large")
	}
	entry, err := snapshot.Lookup(t.Context(), y.cfg.Chunks, y.start(t, root, Options{Child: true}).tree, "large")
	check(t, err)
	eventually(t, "the host has the original", func() bool { return y.disks.WillClone(entry.Data) })

	before := usedMiB()
	var boxes []box
	for range writers {
		b := y.start(t, root, Options{Child: true})
		b.sh("head -c 1M /dev/urandom >/earlier")
		b.disk.WriteBack(t.Context())
		b.sh("rm /earlier; for i in 1 2 3; do : 1<>/large & done; wait")
		b.disk.WriteBack(t.Context())
		boxes = append(boxes, b)
	}
	if grown := usedMiB() - before; grown > writers*size/2 {
		t.Errorf("%d writers of %d MiB took %d MiB of the host's disk", writers, size, grown)
	}
	for seed, b := range boxes {
		equal(t, b.sh(describe), want) // whatever its siblings have written
		sum := b.sh(fmt.Sprint("python3 /scribble.py /large ", seed))
		b.disk.WriteBack(t.Context())
		equal(t, b.sh("md5sum </large"), sum)
		equal(t, b.replaceByChild(y).sh("md5sum </large"), sum)
	}
}

// BenchmarkFirstWrite writes 4 KiB into an inherited file.
func BenchmarkFirstWrite(b *testing.B) {
	for _, host := range []string{"plain", "xfs"} {
		y := newYard(b)
		if host == "xfs" {
			y, _ = yardOnXFS(b)
		}
		for _, mib := range []int{32, 512} {
			parent := y.create(b, nil)
			parent.sh(fmt.Sprintf("head -c %dM /dev/urandom >/large", mib))
			root := parent.snapshot()
			write := func() time.Duration {
				child := y.start(b, root, Options{Child: true})
				defer child.Destroy()
				began := time.Now()
				child.sh("dd if=/dev/urandom of=/large bs=4k count=1 seek=777 conv=notrunc status=none")
				return time.Since(began)
			}
			write()
			write()
			time.Sleep(3 * time.Second)
			b.Run(fmt.Sprint(host, "/", mib), func(b *testing.B) {
				var took time.Duration
				for b.Loop() {
					took += write()
				}
				b.ReportMetric(took.Seconds()*1000/float64(b.N), "ms/write")
			})
		}
	}
}
