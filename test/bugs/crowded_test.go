//go:build known

package bugs

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
	"github.com/forkyard/forkyard/test/clustertest"
)

func peakMiB(t *testing.T, pid int) (mib int) {
	_, rest, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)))(t)), "VmHWM:")
	must(fmt.Sscan(rest, &mib))(t)
	return mib >> 10
}

// HS-6. A lazyfs that stands still holds writes up just as an absent store does.
func TestWritesThatWaitDoNotPileUpInTheDaemon(t *testing.T) {
	c, ctx := clustertest.Start(t, "--hosts", "1", "--host-memory", "4GiB", "--host-cache", "256MiB"), t.Context()
	var boxes []*client.Sandbox
	for range 8 {
		boxes = append(boxes, must(c.Create(ctx, "base"))(t))
	}
	files, daemon, data := c.Part("host0", "lazyfs"), c.Part("host0", "daemon"), make([]byte, 4<<20)
	check(t, syscall.Kill(files, syscall.SIGSTOP))
	var writes errgroup.Group
	for i := range 256 {
		writes.Go(func() error { return boxes[i%len(boxes)].Write(ctx, "/usr/share/misc/new", data) })
	}
	time.Sleep(10 * time.Second)
	check(t, errors.Join(syscall.Kill(files, syscall.SIGCONT), writes.Wait()))
	if peak := peakMiB(t, daemon); peak > 1024 {
		t.Errorf("for 1,024 MiB of writes the daemon took %d", peak)
	}
}

// HS-4
func TestAHostLeavesRoomForItsMachinesOtherUsers(t *testing.T) {
	own, ctx := must(cgroup.Own())(t), t.Context()
	machine := must(own.Child("forkyard-test-" + rand.Text()[:10]))(t)
	t.Cleanup(func() { check(t, errors.Join(machine.Kill(context.Background()), machine.Remove())) })
	check(t, machine.SetMemory(2304<<20))
	// What the test starts meanwhile is in that group.
	check(t, must(machine.Child("users"))(t).Add(os.Getpid()))
	c := func() *clustertest.Cluster {
		defer func() { check(t, own.Add(os.Getpid())) }()
		c := clustertest.Start(t, "--hosts", "1", "--host-memory", "2GiB", "--host-cache", "256MiB")
		neighbour := exec.Command("fallocate", "-l", "1100M", "/dev/fd/3")
		neighbour.ExtraFiles = []*os.File{os.NewFile(uintptr(must(unix.MemfdCreate("neighbour", unix.MFD_CLOEXEC))(t)), "")}
		t.Cleanup(func() { neighbour.ExtraFiles[0].Close() })
		check(t, neighbour.Run())
		return c.AcceptInterrupted()
	}()
	var boxes []*client.Sandbox
	for range 12 {
		boxes = append(boxes, must(c.Create(ctx, "base"))(t))
	}
	var all errgroup.Group
	for _, box := range boxes {
		all.Go(func() error {
			_, err := box.Run(ctx, `python3 -c "import time; b = [(b'x' * (1 << 20), time.sleep(.03)) for _ in range(110)]; time.sleep(3)" && touch /done`)
			if api.KindOf(err) == api.Interrupted {
				return nil
			}
			return err
		})
	}
	check(t, all.Wait())
	for _, box := range boxes {
		sh(t, box, "test -e /done")
	}
}

// LD-6
func TestWritesThatWaitDoNotPileUpInTheGateway(t *testing.T) {
	c, ctx := clustertest.Start(t, "--hosts", "1", "--host-memory", "2GiB", "--host-cache", "256MiB"), t.Context()
	box, data := must(c.Create(ctx, "base"))(t), make([]byte, 8<<20)
	var writes errgroup.Group
	for range 160 {
		writes.Go(func() error { return box.Write(ctx, "/new", data) })
	}
	check(t, writes.Wait())
	if peak := peakMiB(t, c.PID("gateway")); peak > 2048 {
		t.Errorf("for 1,280 MiB of writes the gateway took %d", peak)
	}
	t.Log(peakMiB(t, c.PID("gateway")))
}
