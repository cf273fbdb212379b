package disk_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// repository is a directory that monkeys leave alone.
const repository = "repo"

// newTask returns a disk whose children have enough directories to be a base, once they have been listed.
func newTask(t *testing.T) *box {
	b := newHost(t).attach(snapshot.Tree{})
	for _, name := range []string{"usr/local/a", "usr/a/a", "etc/a", "a/a/a/a", "a/b/a", "a/etc", "b/a/b", "b/b"} {
		b.write(name, name)
	}
	b.write(repository+"/large", random(1<<20))
	for i := range 260 {
		b.write(fmt.Sprintf("%s/%d/%d/file", repository, i%10, i), "old")
	}
	return b
}

// inTurn has a scratch writer make one pack, as an upload of that size would.
type inTurn struct {
	sync.Mutex
	pack.Sink
}

func (s *inTurn) Add(ctx context.Context, hash chunk.Hash, data []byte) (pack.Location, error) {
	s.Lock()
	defer s.Unlock()
	return s.Sink.Add(ctx, hash, data)
}

// save returns a child, with all that is new in one pack.
func (b *box) save() *box {
	sink := b.host.Scratch.NewWriter()
	tree := must(b.Capture(b.host.t.Context(), &inTurn{Sink: sink}))
	b.host.Scratch.Retain(tree.Packs())
	check(sink.Close())
	return b.host.attach(tree)
}

func (b *box) hasBase(base *box) bool { return slices.Contains(b.Lower().Below, base.Lower().Path) }

func TestABranchLooksUpOnlyWhatHasChanged(t *testing.T) {
	b := newTask(t).save()
	b.list()
	requests := func() int64 {
		stats := must(b.host.Files.Stats(t.Context()))
		return stats.Lookups + stats.Listings
	}
	for generation := range 3 {
		b.write(fmt.Sprintf("%s/1/%d1/file", repository, generation+1), "new")
		check(os.RemoveAll(b.path(fmt.Sprintf("%s/2/%d2", repository, generation+1))))
		want := b.list()
		tree, _ := b.capture()
		b.host.Scratch.Retain(tree.Packs())
		before := requests()
		b = b.host.attach(tree)
		compare(t, want, b.list())
		if made := requests() - before; made > 150 {
			t.Errorf("listing generation %d took %d requests", generation, made)
		}
	}
}

// stepKeepingUsr leaves a /usr, without which a tree is not cut into layers.
func (m *monkey) stepKeepingUsr(steps int) {
	for range steps {
		m.step()
	}
	unix.Unlink(m.box.path("usr")) // unless it is a directory
	check(os.MkdirAll(m.box.path("usr"), 0o755))
}

// This is TestRandomGenerations, with each child shown as its difference from a warm ancestor.
func TestRandomGenerationsOnABase(t *testing.T) {
	for _, withXattrs := range []bool{false, true} {
		t.Run(fmt.Sprint("xattrs=", withXattrs), func(t *testing.T) {
			t.Parallel()
			seed := rand.Uint64()
			t.Log("seed", seed)
			m := &monkey{rand.New(rand.NewPCG(seed, 0)), newTask(t), withXattrs}
			if withXattrs {
				check(unix.Setxattr(m.box.path(repository), "user.a", []byte("b"), 0))
			}
			m.stepKeepingUsr(100)
			// Whatever has been written, this is a good part of it.
			tree, _ := m.box.capture()
			m.box.write(repository+"/large", random(int(tree.DataBytes()/4)))
			m.box.Retain(func(int64) bool { return false }) // so that the next capture has one pack
			base := m.box.save()
			base.list()
			base.write("first", "change")
			if m.box = base.fork(); !m.box.hasBase(base) {
				t.Fatal("the first branch has no base")
			}
			for range 8 {
				m.stepKeepingUsr(1 + m.IntN(40))
				if m.IntN(3) == 0 {
					before := m.box.list()
					m.box.dropInodes()
					compare(t, before, m.box.list())
				}
				parent := m.box
				m.box = parent.fork()
				parent.close()
			}
		})
	}
}

func TestATreeWithAPackThatTheBranchDoesNotHoldIsNoBase(t *testing.T) {
	parent := newTask(t).save()
	parent.write("note", "in a pack of its own")
	base := parent.save()
	base.list()
	base.write("other", "")
	if !base.fork().hasBase(base) {
		t.Error("a branch that holds all its packs does without it")
	}
	check(os.Remove(base.path("note")))
	if base.fork().hasBase(base) {
		t.Error("a branch reads through a tree that may have been collected")
	}
}
