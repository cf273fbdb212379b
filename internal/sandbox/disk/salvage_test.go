package disk_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// salvage does as a stopping host does, with so little memory that 1 MiB of names is too much.
func (b *box) salvage() (*box, string) {
	ctx, done, err := budget.NewPool(512 << 10).Alone(b.host.t.Context())
	check(err)
	defer done()
	var again bool
	for allowance := disk.Allowance(0); ; {
		counted, account := budget.NewPool(512 << 10).Open(ctx)
		tree, leftOut, err := b.Salvage(counted, b.host.Sink, allowance)
		_ = account.Close()
		if err == nil {
			return b.host.attach(tree), leftOut
		}
		if allowance, again = allowance.After(err); !again {
			b.host.t.Fatal(err)
		}
		allowance = min(allowance, 4<<20) // the larger ones only take time
	}
}

func (b *box) link(file, dir string, count int) {
	for i := range count {
		check(os.Link(b.path(file), b.path(fmt.Sprintf("%s/%0200d", dir, i))))
	}
}

func TestWhatCannotBeSavedCostsNoOtherFile(t *testing.T) {
	for name, test := range map[string]struct {
		spoil func(*box) *box
		place string
	}{
		"nothing": {func(b *box) *box { return b }, ""},
		"deep directories": {func(b *box) *box {
			dir := must(unix.Open(b.path("work"), unix.O_PATH|unix.O_CLOEXEC, 0))
			for range disk.MaxDepth + 50 {
				check(unix.Mkdirat(dir, "d", 0o755))
				next := must(unix.Openat(dir, "d", unix.O_PATH|unix.O_CLOEXEC, 0))
				check(unix.Close(dir))
				dir = next
			}
			check(unix.Close(dir))
			return b
		}, `"/work/d/d/d/`},
		"hard links beside the work": {func(b *box) *box {
			b.write("work/linked", "x")
			b.link("work/linked", "work", 4000)
			return b
		}, `"/work"`},
		"many crowded directories": {func(b *box) *box {
			for i := range 4000 {
				b.write(fmt.Sprintf("work/junk%d/%0200d", i%4, i), "")
			}
			return b
		}, `"/work/junk0"`},
		"large attributes": {func(b *box) *box {
			for i := range 400 {
				b.write(fmt.Sprint("work/", i), "x")
				check(unix.Setxattr(b.path(fmt.Sprint("work/", i)), "user.a", make([]byte, 3500), 0))
			}
			return b
		}, `"/work"`},
		"inherited hard links": {func(b *box) *box {
			b.write("links/linked", "x")
			b.link("links/linked", "links", 17000)
			tree, _ := b.capture()
			b = b.host.attach(tree)
			b.write("links/linked", "changed")
			return b
		}, "inherited hard links"},
	} {
		t.Run(name, func(t *testing.T) {
			b := newHost(t).attach(snapshot.Tree{})
			b.write("work/before", "before")
			b = test.spoil(b)
			files := []string{"top", "work/after", "work/src/a/b/c", "home/user/notes"}
			for _, name := range files {
				b.write(name, name)
			}
			saved, leftOut := b.salvage()
			if !strings.Contains(leftOut, test.place) || (leftOut == "") != (test.place == "") {
				t.Errorf("it says %q, and not %s", leftOut, test.place)
			}
			for _, name := range append(files, "work/before") {
				if text, err := os.ReadFile(saved.path(name)); err != nil || !strings.HasSuffix(name, string(text)) || len(text) == 0 {
					t.Errorf("%s has %q, %v", name, text, err)
				}
			}
			saved.write("work/more", "")
			saved.capture()
			if _, err := b.Capture(t.Context(), b.host.Sink); err != nil && !errors.Is(err, disk.ErrTooDeep) {
				t.Errorf("a later capture: %v", err)
			}
		})
	}
}
