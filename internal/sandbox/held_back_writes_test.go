package sandbox

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/health"
)

// writeUntilTheEnd keeps the disk that has dir busy with small writes.
func writeUntilTheEnd(t *testing.T, dir string) {
	file, err := os.OpenFile(filepath.Join(dir, "neighbour"), os.O_WRONLY|os.O_CREATE|unix.O_DIRECT, 0o600)
	check(t, err)
	block, err := unix.Mmap(-1, 0, 4096, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	check(t, err)
	var writing sync.WaitGroup
	writing.Go(func() {
		for err := error(nil); err == nil && t.Context().Err() == nil; {
			_, err = file.WriteAt(block, 0)
		}
	})
	t.Cleanup(func() {
		writing.Wait()
		check(t, unix.Munmap(block))
		check(t, file.Close())
	})
}

// holdBackWriters has the kernel throttle a sandbox's writers at once, as cgroup v2 does near its limit on memory.
func (b box) holdBackWriters() {
	b.sh("echo >/written")
	file, err := b.Disks.main.OpenWritten("/written")
	check(b.t, err)
	defer file.Close()
	var st unix.Stat_t
	check(b.t, unix.Fstat(int(file.Fd()), &st))
	set := func(knob, value string) {
		check(b.t, os.WriteFile(fmt.Sprintf("/sys/class/bdi/%d:%d/%s", unix.Major(st.Dev), unix.Minor(st.Dev), knob), []byte(value), 0))
	}
	set("strict_limit", "1")
	set("max_bytes", "1048576")
	b.t.Cleanup(func() {
		set("max_ratio", "100")
		set("strict_limit", "0")
	})
}

// The disk is never probed, so it does not count as slow. The waits for cores, which a crowded machine has, are left out.
func TestAWriterThatIsHeldBackLosesItsNeighboursShareOfTheDisk(t *testing.T) {
	dir := t.TempDir()
	b := newYard(t).another(t, 1<<30, Config{Dir: dir, Disk: health.NewDisk(dir)}).create(t, nil)
	b.holdBackWriters()
	writeUntilTheEnd(t, t.TempDir())
	b.sh("python3 -c ''")
	stalled := b.must(&api.ExecRequest{Script: `python3 -c 'import os, time
file, end = os.open("/written", os.O_WRONLY), time.monotonic() + 4
while time.monotonic() < end:
    for at in range(0, 16 << 20, 1 << 20): time.monotonic() < end and os.pwrite(file, bytes(1 << 20), at)'`}).exit.Stalled
	t.Log(stalled)
	wantAtLeast(t, stalled.SinceStartUs-stalled.CpuUs, 500*time.Millisecond)
}
