package sandbox

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
)

// A disk that has lost a write can fail a lookup in any way.
func TestAFailedStartOnADamagedDiskIsALoss(t *testing.T) {
	y := newYard(t)
	b := y.create(t, nil)
	files, err := filepath.Glob("/sys/block/loop*/loop/backing_file")
	check(t, err)
	for _, file := range files {
		if backing, _ := os.ReadFile(file); strings.HasPrefix(string(backing), b.rt.cfg.Dir) {
			_ = os.WriteFile("/sys/fs/ext4/"+strings.Split(file, "/")[3]+"/trigger_fs_error", []byte("1"), 0) // a spare one may be unmounted
		}
	}
	err = b.commands.Exec(t.Context(), &api.ExecRequest{Argv: []string{"/missing"}}, func(*api.ExecEvent) error { return nil })
	if api.KindOf(err) != api.SandboxLost {
		t.Fatalf("got %v", err)
	}
}
