package sandbox

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
)

// The kernel fails a confined lookup that passes ".." if anything on the machine is renamed meanwhile.
func TestStrangersRenamesDoNotFillASparseFilesHoles(t *testing.T) {
	y := newYard(t)
	parent := y.create(t, nil)
	const names = "a b c d e f g h"
	parent.sh("set -- " + names + "\n" + makeSparse)
	b := y.start(t, parent.snapshot(), Options{Child: true, Spec: &api.Spec{Limits: &api.Limits{DiskMb: 96}}})

	name, done := filepath.Join(t.TempDir(), "name"), make(chan struct{})
	check(t, os.WriteFile(name, nil, 0o644))
	defer close(done)
	go func() {
		for {
			select {
			case <-done:
				return
			default:
				_, _ = os.Rename(name, name+"2"), os.Rename(name+"2", name)
			}
		}
	}()
	b.sh("set -e; for name in " + names + "; do : 1<>/" + strings.Repeat("usr/../", 4) + "w/$name; done")
	if used := b.Usage().DiskBytes >> 20; used > 64 {
		t.Errorf("copying 48 MiB of data took %d MiB", used)
	}
}
