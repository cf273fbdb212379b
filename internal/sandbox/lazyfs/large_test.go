package lazyfs_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/lazyfs/lazyfstest"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// linksDir stores a directory of symbolic links, each to its own number, and returns their names too.
func linksDir(t *testing.T, env *lazyfstest.Env, count int) (snapshot.Tree, []string) {
	entries, names := make([]snapshot.Entry, count), make([]string, count)
	for i := range entries {
		names[i] = fmt.Sprintf("%06d", i)
		entries[i] = snapshot.Entry{Name: names[i], Mode: unix.S_IFLNK | 0o777, Ino: uint64(i + 100), Nlink: 1, Link: strconv.Itoa(i)}
	}
	return must(snapshot.WriteDir(t.Context(), env.Sink, entries)), names
}

func peakMiB(pid int) int {
	_, rest, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)))), "VmHWM:")
	return must(strconv.Atoi(strings.Fields(rest)[0])) >> 10
}

func TestThreadsInALargeDirectoryTakeLittleMemory(t *testing.T) {
	const count, threads = 100_000, 24
	env := lazyfstest.Start(t)
	tree, names := linksDir(t, env, count)
	top := must(env.Files.AttachTree(t.Context(), tree)).Path
	before := peakMiB(env.ServerPID)
	var group sync.WaitGroup
	for thread := range threads {
		group.Go(func() {
			i := thread * count / threads
			if got, err := os.Readlink(top + "/" + names[i]); got != strconv.Itoa(i) {
				t.Errorf("%s leads to %q: %v", names[i], got, err)
			}
			for _, missing := range []string{"!", names[i] + "x", "~"} {
				if _, err := os.Lstat(top + "/" + missing); !os.IsNotExist(err) {
					t.Errorf("%s: %v", missing, err)
				}
			}
		})
	}
	group.Wait()
	// The directory takes 40 MiB when it is decoded once, and the race detector multiplies that.
	if grown := peakMiB(env.ServerPID) - before; grown > 200 {
		t.Errorf("the server grew by %d MiB", grown)
	}
}

func TestListingsCrossPages(t *testing.T) {
	env := lazyfstest.Start(t)
	for _, count := range []int{5000, 9000} { // of which the second is listed from a table
		testListing(t, env, count)
	}
}

func testListing(t *testing.T, env *lazyfstest.Env, count int) {
	byName, names := linksDir(t, env, count)
	shuffled := slices.Clone(names)
	rand.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	entries := slices.Clone(must(snapshot.ReadDir(t.Context(), env.Chunks, byName)))
	for rank, name := range shuffled {
		entries[must(strconv.Atoi(name))].Rank = uint32(rank + 1)
	}
	ranked := must(snapshot.WriteDir(t.Context(), env.Sink, entries))
	for _, c := range []struct {
		tree snapshot.Tree
		want []string
	}{{byName, names}, {ranked, shuffled}} {
		top := must(env.Files.AttachTree(t.Context(), c.tree)).Path
		for _, from := range []int{3001, 0, 1, count - 1, count} {
			dir := must(os.Open(top))
			must(unix.Seek(int(dir.Fd()), int64(2+from), io.SeekStart)) // past the dots
			if got := must(dir.Readdirnames(0)); !slices.Equal(got, c.want[from:]) {
				t.Errorf("from %d it lists %d names, or in another order", from, len(got))
			}
			_ = dir.Close()
		}
		for i := 0; i < len(names); i += 97 {
			if got := must(os.Readlink(top + "/" + names[i])); got != strconv.Itoa(i) {
				t.Errorf("%s leads to %q", names[i], got)
			}
		}
	}
}
