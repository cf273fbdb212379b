package disk_test

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

func TestRereadHasWhatAnotherProgramRead(t *testing.T) {
	h := newHost(t)
	b, twin := h.attach(snapshot.Tree{}), h.attach(snapshot.Tree{})
	const setUp = `mkdir d; for f in read unread readback; do echo $f >d/$f; done; read line <d/readback; head -c 2000000 /dev/urandom >d/large; head -c 33M /dev/urandom >d/huge`
	for box, script := range map[*box]string{b: setUp + `; cat d/read d/large d/huge`, twin: setUp + "; cat d/unread"} {
		sh := exec.CommandContext(t.Context(), "sh", "-c", script)
		sh.Dir = box.path("")
		check(sh.Run())
	}
	b.capture()
	got := b.Reread()
	for name, want := range map[string]bool{"read": true, "unread": false, "readback": false, "large": true, "huge": false} {
		if got.Has("d", must(os.Stat(b.path("d/"+name))).Sys().(*syscall.Stat_t).Ino) != want {
			t.Errorf("%s: want %v in %v", name, want, got)
		}
	}
}
