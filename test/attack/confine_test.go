package attack

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/image"
	"github.com/forkyard/forkyard/test/clustertest"
)

const secret = "the host's secret"

// canary returns a file of the host, which must still be alone and as it was when the test ends.
func canary(t *testing.T) string {
	dir := t.TempDir()
	file := filepath.Join(dir, "canary")
	check(t, os.WriteFile(file, []byte(secret), 0o666))
	t.Cleanup(func() {
		if string(must(os.ReadFile(file))(t)) != secret || len(must(os.ReadDir(dir))(t)) != 1 {
			t.Error("the host's files were changed")
		}
	})
	return file
}

var confinement = map[string]attack{
	"NoWayOut": func(t *testing.T, c *clustertest.Cluster) {
		box, probe := create(t, c, nil, "probe.py"), fmt.Sprint("python3 /probe.py ", canary(t), " ", os.Getpid())
		wantOutput(t, box, probe, "confined")
		launch(t, box, probe+" later")
		check(t, box.Pause(soon(t)))
		wantOutput(t, box, "touch /go; while pgrep -x python3 >/dev/null; do sleep 0.05; done; cat /log", "confined")
	},
	"SiblingsShareNothing": func(t *testing.T, c *clustertest.Cluster) {
		parent := create(t, c, nil)
		launch(t, parent, `echo old >/file; echo old >/dev/shm/file; python3 -c '
import mmap, signal
shared, private = mmap.mmap(-1, 1 << 20), bytearray(1 << 20)
def write(*_): shared[0] = private[0] = 1; open("/written", "w")
signal.signal(10, write)
signal.signal(12, lambda *_: print(shared[0], private[0], flush=True))
open("/ready", "w")
while True: signal.pause()'`)
		twins := must(must(parent.Snapshot(soon(t)))(t).Fork(soon(t), 2, client.Options{Queue: patience}))(t)
		sh(t, twins[0], `echo new | tee /file /dev/shm/file; ipcmk -M 4096; pkill -USR1 python3; until [ -e /written ]; do sleep 0.05; done
			kill -9 -1; flock /file -c 'touch /locked; sleep 1000' >/dev/null 2>&1 & until [ -e /locked ]; do sleep 0.05; done`)
		for _, box := range []*client.Sandbox{twins[1], parent} {
			wantOutput(t, box, `flock -n /file cat /file /dev/shm/file; tail -n +2 /proc/sysvipc/shm
				pkill -USR2 python3; until [ -s /log ]; do sleep 0.05; done; cat /log`, "old\nold\n0 0")
		}
	},
	"LinksLeadNoCallOutside": func(t *testing.T, c *clustertest.Cluster) {
		box, file := create(t, c, nil), canary(t)
		dir := filepath.Dir(file)
		sh(t, box, fmt.Sprintf(`ln -s %[1]s /absolute; ln -s ../../../../../../..%[1]s /relative; ln -s /proc/1/root%[1]s /magic; mkfifo /fifo
			(while :; do mkdir -p /racing; rm -rf /racing; ln -s %[1]s /racing; rm -f /racing; done) >/dev/null 2>&1 &`, dir))
		for range 20 {
			for _, link := range []string{"/absolute", "/relative", "/magic", "/racing", "/../../.." + dir} {
				if data, _ := box.Read(soon(t), link+"/canary"); string(data) == secret {
					t.Fatal("read through", link)
				}
				_ = box.Write(soon(t), link+"/canary", nil) // only the canary matters
				_ = box.MakeDir(soon(t), link+"/new")
				_ = box.Remove(soon(t), link+"/canary")
			}
		}
		_, err := box.Read(soon(t), "/fifo")
		wantKind(t, err, api.Invalid)
		check(t, box.Pause(soon(t)))
		wantOutput(t, box, "readlink /absolute", dir)
	},
	"MountPointsStayPut": func(t *testing.T, c *clustertest.Cluster) {
		box := create(t, c, nil)
		sh(t, box, "ln -s / /link")
		for _, name := range []string{"proc", "sys", "dev/shm", "dev/pts", "dev/null", "dev"} {
			wantKind(t, box.Remove(soon(t), "/link/"+name), api.Invalid)
			_, err := c.Guest.Move(soon(t), &api.MoveRequest{Target: box.Target(), From: "/link/" + name, To: "/moved"})
			wantKind(t, err, api.Invalid)
		}
		sh(t, box, "[ -e /proc/1 ] && [ -c /dev/null ]")
	},
	"ImageCannotRedirectMounts": func(t *testing.T, c *clustertest.Cluster) {
		// A bind of /proc has none of its masks. A /proc that is a link can be swapped under a restore.
		archive := baseWith(t, &tar.Header{Name: "dev/shm", Typeflag: tar.TypeSymlink, Linkname: "/proc"},
			&tar.Header{Name: "proc", Typeflag: tar.TypeSymlink, Linkname: "mnt"})
		must(c.ImportImage(soon(t), "redirected", nil, archive))(t)
		box := must(c.Create(soon(t), "redirected", client.Options{Queue: patience}))(t)
		wantOutput(t, box, "head -c 40 /dev/shm/kallsyms 2>/dev/null; stat -c %F /proc", "directory")
	},
}

// baseWith returns the base image with more entries.
func baseWith(t *testing.T, headers ...*tar.Header) io.Reader {
	path, _, err := image.Base(t.Context())
	check(t, err)
	file := must(os.Open(path))(t)
	t.Cleanup(func() { _ = file.Close() })
	var whole bytes.Buffer
	in, out := tar.NewReader(file), tar.NewWriter(&whole)
	for h, err := in.Next(); err == nil; h, err = in.Next() {
		if h.Size < 3<<20 && !strings.Contains(h.Name, "usr/share/") && !strings.Contains(h.Name, "python") && h.Typeflag != tar.TypeLink {
			check(t, out.WriteHeader(h))
			must(io.Copy(out, in))(t)
		}
	}
	for _, h := range headers {
		check(t, out.WriteHeader(h))
	}
	check(t, out.Close())
	return &whole
}
