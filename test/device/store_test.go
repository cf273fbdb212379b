// Package device_test puts the directory store on a device that fails. It needs root, which the store's own tests do not.
package device_test

import (
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/forkyard/forkyard/internal/store/blob"
)

// thinVolume mounts an ext4 whose device takes its room from a smaller pool, and runs a command. The journal and
// the tables have their room already, so only the writes of files' data fail.
const thinVolume = `set -e
cd "$FORKYARD_TEST_VOLUME"
mkdir pool store
mount -t tmpfs -o size=20M pool pool
truncate -s 128M pool/image
PATH=$PATH:/usr/sbin:/sbin mkfs.ext4 -qF -b 4096 -N 1000 -J size=4 -E packed_meta_blocks=1,nodiscard pool/image
fallocate -l 16M pool/image
mount -o loop pool/image store
exec "$@"`

func TestAWriteThatTheDeviceLosesIsNotAcknowledged(t *testing.T) {
	volume := os.Getenv("FORKYARD_TEST_VOLUME")
	if volume == "" {
		self, err := os.Executable()
		if err != nil {
			t.Fatal(err)
		}
		cmd := exec.CommandContext(t.Context(), "bash", "-c", thinVolume, "bash", self, "-test.timeout=5m", "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), "FORKYARD_TEST_VOLUME="+t.TempDir())
		cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	store, err := blob.Open(t.Context(), filepath.Join(volume, "store"))
	if err != nil {
		t.Fatal(err)
	}
	data := make([]byte, 32<<20)
	rand.Read(data)
	if err := store.Put(t.Context(), "packs/small", data[:100]); err != nil {
		t.Fatal(err)
	}
	if store.Put(t.Context(), "packs/large", data) == nil {
		t.Error("32 MiB were acknowledged by a device that has room for 20")
	}
}
