package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it never happened that %s", what)
		}
	}
}

// fill is a script that prints that many MiB, which differ between sandboxes but take little of the store.
func fill(i, mib int) string { return fmt.Sprintf("yes sandbox%08d | head -c %dM", i, mib) }

func TestHostDisk(t *testing.T) {
	t.Parallel()
	c := clustertest.StartOnSmallDisk(t, 2400, "--hosts", "1", "--host-memory", "1GiB").AcceptInterrupted()
	ctx := t.Context()
	create := func(n int) (boxes []*client.Sandbox) {
		for range n {
			boxes = append(boxes, must(c.Create(ctx, "base", client.Options{Queue: time.Minute}))(t))
		}
		return boxes
	}
	verify := func(t *testing.T, boxes []*client.Sandbox, mib int) {
		for i, box := range boxes {
			wantOutput(t, box, fill(i, mib)+" | cmp - /data && echo intact", "intact")
			check(t, box.Destroy(ctx))
		}
	}

	t.Run("writers within their limits want more than there is", func(t *testing.T) {
		boxes := create(4)
		each(boxes, func(i int, box *client.Sandbox) {
			sh(t, box, fill(i, 640)+" >/data")
			if err := box.Pause(ctx); err != nil {
				t.Error(err)
			}
		})
		verify(t, boxes, 640)
	})

	t.Run("there is room to pause only one at a time", func(t *testing.T) {
		boxes := create(4)
		each(boxes, func(i int, box *client.Sandbox) { sh(t, box, fill(i, 60)+" >/data") })
		ballast := must(os.Create(filepath.Join(c.HostsDir(), "ballast")))(t)
		defer ballast.Close()
		// This leaves less than 200 MiB beside the four.
		check(t, c.Evict(ctx, ""))
		var fs unix.Statfs_t
		check(t, unix.Fstatfs(int(ballast.Fd()), &fs))
		check(t, unix.Fallocate(int(ballast.Fd()), 0, 0, int64(fs.Blocks)*fs.Bsize-(4*60+200)*mib))

		eventually(t, "the host has seen that", func() bool {
			return must(c.Status(ctx, false))(t).Hosts[0].Load.DiskFree < 1024*mib
		})
		_, err := boxes[0].Snapshot(ctx)
		wantKind(t, "a snapshot", err, api.Refused)
		wantKind(t, "parking", boxes[0].Park(ctx), api.Refused)
		soon, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		must(boxes[0].Run(soon, "echo it runs on"))(t)
		_, err = c.Create(ctx, "base")
		wantKind(t, "a new sandbox", err, api.Refused)
		must(c.Pause(ctx, client.Batch{Sandboxes: boxes}))(t)
		check(t, ballast.Truncate(0))
		verify(t, boxes, 60)
	})
}

// writeBack returns once a sandbox's file is all on its disk. On a volatile overlay fsync does nothing, but advice
// to drop pages starts their writing, and drops them once that is over.
func writeBack(t *testing.T, file *os.File) {
	t.Helper()
	size := int(must(file.Stat())(t).Size())
	mapped := must(unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED))(t)
	defer func() { check(t, unix.Munmap(mapped)) }()
	cached := make([]byte, (size+os.Getpagesize()-1)/os.Getpagesize())
	eventually(t, "the file is written back", func() bool {
		check(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), uintptr(size), uintptr(unsafe.Pointer(&cached[0])))
		return errno == 0 && !slices.Contains(cached, 1)
	})
}

func TestWritersAreHeldWhileStorageIsSpent(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--capacity", "600MiB")
	ctx := t.Context()
	// A store that is measured before the host has reported the import counts it twice, until the next measure.
	// A writer would be held early for that, and then rightly let go.
	eventually(t, "only the least that a host keeps is reserved", func() bool {
		status := must(c.Status(ctx, false))(t)
		return status.StoredBytes > 0 && status.ReservedBytes == 128*mib
	})
	writer, other, idle := must(c.Create(ctx, "base"))(t), must(c.Create(ctx, "base"))(t), counting(t, c)
	sh(t, other, "head -c 150M /dev/urandom >/data")
	// 64 MiB a second at most, up to more than there is beside the other.
	const pieces = 70
	// Who is to blame depends on who has the most by then. A command that idles through the hold learns that.
	witness := must(writer.Exec(ctx, &api.ExecRequest{Script: "until [ -e /over ]; do sleep 0.1; done", Background: true}, client.Output{}))(t)
	sh(t, writer, fmt.Sprintf("(for i in $(seq %d); do head -c 4M /dev/urandom >>/data; sleep 0.06; done; touch /done) >/dev/null 2>&1 &", pieces))
	usage := func() *api.Usage { return usageOf(t, writer) }
	eventually(t, "the writer is held", func() bool { return strings.Contains(usage().Held, "storage") })
	time.Sleep(200 * time.Millisecond) // for a write that was under way
	written := func() uint64 { return must(writer.Stat(ctx, "/data"))(t).Size }
	size, unsettled := written(), usage().DiskBytes
	// Writing the file back may take blocks for its extents, whenever the kernel does that. So that is done first.
	found := false
	for _, pid := range c.Processes() {
		if file, err := os.Open(fmt.Sprintf("/proc/%d/root/data", pid)); err == nil {
			found = found || uint64(must(file.Stat())(t).Size()) == size
			writeBack(t, file)
			check(t, file.Close())
		}
	}
	if !found {
		t.Error("no process has the writer's file, at the size that it had when it was held")
	}
	blocks := usage().DiskBytes
	const mostForExtents = 32 << 10
	if blocks > unsettled+mostForExtents {
		t.Errorf("its disk had %d bytes when it was held, and %d once they were written back", unsettled, blocks)
	}

	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if err := writer.Write(brief, "/more", make([]byte, 4*mib)); err == nil {
		t.Error("a file call wrote to a sandbox that is held")
	}
	if now := written(); now != size || size >= pieces*4*mib {
		t.Errorf("it had written %d bytes when it was held, and then %d", size, now)
	}
	if now := usage().DiskBytes; now != blocks {
		t.Errorf("its disk had %d bytes when it was held, and then %d", blocks, now)
	}
	_, err := writer.Stat(ctx, "/more")
	wantKind(t, "the file that a held sandbox was sent", err, api.NotFound)
	_, err = c.Create(ctx, "base")
	wantKind(t, "a new sandbox", err, api.Refused)
	if usage := usageOf(t, idle); usage.Held != "" {
		t.Errorf("a sandbox that does not grow is held: %v", usage)
	}

	check(t, other.Destroy(ctx))
	eventually(t, "the writer goes on", func() bool { return usage().Held == "" })
	const reason = "storage is short"
	told := wantOutputOfHeldJob(t, writer, "until [ -e /done ]; do sleep 0.1; done; stat -c %s /data", fmt.Sprint(pieces*4*mib), reason)
	check(t, writer.Write(ctx, "/over", nil))
	res, err := writer.Attach(ctx, witness.Command, client.Output{})
	check(t, api.Uninterrupted(err))
	if stalled := res.Exit.Stalled; told != (stalled.GetReason() == reason) {
		t.Errorf("a command that was held with the job lost %v, and it is %t that the job's loss was reported", stalled, told)
	}
}
