package disk_test

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// timed reports the median and the worst of run's parts that it puts between start and stop.
func timed(b *testing.B, run func(start, stop func())) {
	var times []time.Duration
	var began time.Time
	for b.Loop() {
		run(func() { began = time.Now() }, func() { times = append(times, time.Since(began)) })
	}
	slices.Sort(times)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(times[len(times)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(times[len(times)-1].Seconds()*1e3, "max-ms")
}

// populate writes files of 10 KiB, 40 to a directory.
func (b *box) populate(dir string, files int) {
	for i := range files {
		b.write(fmt.Sprintf("%s/d%d/f%d", dir, i/40, i), random(10<<10))
	}
}

// place mounts b until the test ends, for programs that need a path to where they are.
func (b *box) place() string {
	dir, mount := b.host.t.TempDir(), must(b.Mount())
	check(unix.MoveMount(int(mount.Fd()), "", unix.AT_FDCWD, dir, unix.MOVE_MOUNT_F_EMPTY_PATH), mount.Close())
	b.host.t.Cleanup(func() { check(unix.Unmount(dir, unix.MNT_DETACH)) })
	return dir
}

func (b *box) run(script string) {
	cmd := exec.Command("sh", "-ec", script)
	cmd.Dir = b.place()
	if output, err := cmd.CombinedOutput(); err != nil {
		b.host.t.Fatalf("%s: %v: %s", script, err, output)
	}
}

func BenchmarkAttach(b *testing.B) {
	h := newHost(b)
	parent := h.attach(snapshot.Tree{})
	parent.populate("repo", 100)
	tree, _ := parent.capture()
	timed(b, func(start, stop func()) {
		time.Sleep(20 * time.Millisecond) // for the pool
		start()
		child := h.attach(tree)
		stop()
		child.close()
	})
}

func BenchmarkCapture(b *testing.B) {
	h := newHost(b)
	parent := h.attach(snapshot.Tree{})
	parent.populate("repo", 5000)
	tree, _ := parent.capture()
	h.Scratch.Retain(tree.Packs())
	for name, box := range map[string]*box{"one edit beside 5000 written": parent, "one edit in a child": h.attach(tree)} {
		b.Run(name, func(b *testing.B) {
			timed(b, func(start, stop func()) {
				box.write("repo/d7/f280", random(100))
				start()
				box.capture()
				stop()
			})
		})
	}
	b.Run("5000 new files", func(b *testing.B) {
		timed(b, func(start, stop func()) {
			box := h.attach(snapshot.Tree{})
			defer box.close()
			box.populate("repo", 5000)
			start()
			box.capture()
			stop()
		})
	})
}

func BenchmarkGitStatus(b *testing.B) {
	h := newHost(b)
	parent := h.attach(snapshot.Tree{})
	parent.populate("repo", 2000)
	parent.run("cd repo; git init -q; git add .; git -c user.name=a -c user.email=a@b commit -qm a; sleep 1.1; git status")
	tree, _ := parent.capture()
	h.Scratch.Retain(tree.Packs())
	for _, own := range []bool{false, true} {
		b.Run(fmt.Sprint("own tree=", own), func(b *testing.B) {
			timed(b, func(start, stop func()) {
				box := h.attach(tree)
				defer box.close()
				if own {
					box.write("repo/edit", random(10))
					edited, _ := box.capture()
					box = h.attach(edited)
					defer box.close()
				}
				start()
				box.run("git -C repo status")
				stop()
			})
		})
	}
}

func BenchmarkLargeFile(b *testing.B) {
	h := newHost(b)
	parent := h.attach(snapshot.Tree{})
	parent.write("data", random(32<<20))
	tree, _ := parent.capture()
	write := func(box *box) {
		f := must(os.OpenFile(box.path("data"), os.O_RDWR, 0))
		must(f.WriteAt([]byte(random(4096)), 9<<20))
		check(f.Close())
	}
	b.Run("first write", func(b *testing.B) {
		timed(b, func(start, stop func()) {
			box := h.attach(tree)
			defer box.close()
			start()
			write(box)
			stop()
		})
	})
	b.Run("capture", func(b *testing.B) {
		timed(b, func(start, stop func()) {
			box := h.attach(tree)
			defer box.close()
			write(box)
			start()
			box.capture()
			stop()
		})
	})
}
