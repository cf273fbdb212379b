package sandbox

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
)

// slowToLoad makes a program whose exec waits for a lease, as it would for a cold disk.
const slowToLoad = `import fcntl, os, signal, sys, time
with open(sys.argv[1], "w") as f: f.write('#!/bin/sh\nexec /sbin/mkfs.ext4 "$@"')
os.chmod(sys.argv[1], 0o755)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
fcntl.fcntl(os.open(sys.argv[1], os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_WRLCK)
print(flush=True)
signal.sigwait([signal.SIGIO])
time.sleep(0.5)`

// US-1. The script is large, so it is open for most of the time in which a new size of disk has the daemon start a child.
func TestAScriptCanBeRunAsSoonAsItIsWritten(t *testing.T) {
	y, dir := newYard(t), t.TempDir()
	b := y.create(t, nil)
	t.Setenv("PATH", dir+":"+os.Getenv("PATH"))
	script := &api.WriteFileRequest{Path: "/script", Mode: 0o755, Data: []byte("#!/bin/sh\nexit\n" + strings.Repeat("#", 7<<20))}
	for size := range uint64(4) {
		holder := exec.CommandContext(t.Context(), "python3", "-c", slowToLoad, dir+"/mkfs.ext4")
		said, err := holder.StdoutPipe()
		check(t, err)
		check(t, holder.Start())
		_, err = bufio.NewReader(said).ReadByte()
		check(t, err)
		made := make(chan struct{})
		go func() {
			defer close(made)
			y.create(t, &api.Spec{Limits: &api.Limits{DiskMb: 101 + size}})
		}()
		for making := true; making; {
			check(t, b.Files().WriteFile(t.Context(), script))
			if _, err := b.exec(&api.ExecRequest{Argv: []string{"/script"}}); err != nil {
				<-made
				t.Fatal(err)
			}
			select {
			case <-made:
				making = false
			default:
			}
		}
		check(t, holder.Wait())
		check(t, os.Remove(dir+"/mkfs.ext4"))
	}
}
