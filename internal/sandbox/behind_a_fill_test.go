//go:build known

package sandbox

import (
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/knownbug"
	"github.com/forkyard/forkyard/internal/sandbox/process"
)

func TestACaptureWaitsForAThreadBehindAFill(t *testing.T) {
	if knownbug.Shows(t, "GM-1", `with a chmod: .*did not stop in time, waiting in chmod`) {
		return
	}
	const program = "if (!fork()) _exit(truncate(\"/f\", 1 << 20)); sleep(1); "
	y := newYard(t)
	check(t, snapshotDuringAFill(t, y, program))
	if err := snapshotDuringAFill(t, y, program+`chmod("/f", 0640);`); err != nil {
		t.Fatal("with a chmod:", err)
	}
}

func TestAFillForAVforksChildIsNotBlamedOnItsSandbox(t *testing.T) {
	if knownbug.Shows(t, "GM-2", `with a vfork: .*the child of its vfork is blocked`) {
		return
	}
	const program = `fork()) _exit(open("/f", O_WRONLY) < 0);`
	y := newYard(t)
	check(t, snapshotDuringAFill(t, y, "if (!"+program))
	if err := snapshotDuringAFill(t, y, "if (!v"+program); api.KindOf(err) == api.Uncapturable {
		t.Fatal("with a vfork:", err)
	}
}

// snapshotDuringAFill runs statements of C, which must write to /f.
func snapshotDuringAFill(t *testing.T, y *yard, statements string) error {
	b := y.create(t, nil)
	source := "#include <fcntl.h>\n#include <sys/stat.h>\n#include <unistd.h>\nint main() { " + statements + " pause(); }"
	b.must(&api.ExecRequest{Stdin: []byte(source), Script: "gcc -xc -o /p - && yes | head -c 2M >/f"})
	b = b.move(y)
	b.sh("chmod 600 /f")
	slow := &slowFiller{Filler: b.Disks.main, delay: 20 * time.Second, began: make(chan struct{})}
	b.current().processes.SetDisk(process.Disk{Tree: b.Disks.tree, Reader: y.cfg.Chunks, OpenWritten: b.Disks.main.OpenWritten, Filler: slow})
	b.must(&api.ExecRequest{Background: true, Script: "exec /p"})
	<-slow.began
	time.Sleep(3 * time.Second)
	c, err := b.Snapshot(t.Context())
	if err == nil {
		c.Release()
	}
	return err
}
