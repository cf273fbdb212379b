package lazyfs_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/lazyfs"
	"github.com/forkyard/forkyard/internal/sandbox/lazyfs/lazyfstest"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

func TestAbsentNamesAreRehearsedInTheNextTree(t *testing.T) {
	env := lazyfstest.Start(t)
	tree := func() *lazyfs.Attachment {
		etc := must(snapshot.WriteDir(t.Context(), env.Sink, []snapshot.Entry{file(t, env.Sink, "present", 20, random(100))}))
		return attach(t, env, env.Sink, snapshot.Entry{Name: "etc", Mode: unix.S_IFDIR, Dir: etc})
	}
	names := func(a *lazyfs.Attachment) (paths []string) {
		for _, hint := range must(a.Touched(t.Context())) {
			paths = append(paths, hint.Path)
		}
		slices.Sort(paths)
		return paths
	}
	want := []string{"etc", "etc/absent", "etc/lacking", "etc/present", "gone"}
	first, second := tree(), tree()
	for _, name := range want {
		_, _ = os.Lstat(first.Path + "/" + name)
	}
	second.Rehearse(append(must(first.Touched(t.Context())), snapshot.Hint{Path: "../empty"}))
	for deadline := time.Now().Add(time.Minute); !slices.Equal(names(second), want); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it has looked up %q", names(second))
		}
	}
}
