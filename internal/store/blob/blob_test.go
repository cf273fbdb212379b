package blob

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func randomBytes(n int) []byte {
	data := make([]byte, n)
	rand.Read(data)
	return data
}

func names(t *testing.T, s Store, prefix string) map[string]int64 {
	t.Helper()
	sizes := map[string]int64{}
	check(t, s.List(t.Context(), prefix, func(info Info) error {
		if _, twice := sizes[info.Name]; twice || info.Modified.IsZero() {
			t.Errorf("listed twice or without a time: %+v", info)
		}
		sizes[info.Name] = info.Size
		return nil
	}))
	return sizes
}

// conform holds a store to the contract of Store.
func conform(t *testing.T, whole Store) {
	ctx, s := t.Context(), Prefixed(whole, "one")
	data := randomBytes(5<<20 + 3)
	size := int64(len(data))
	check(t, s.Put(ctx, "packs/a", data))

	t.Run("ranges", func(t *testing.T) {
		for _, c := range []struct{ off, n, want int64 }{
			{0, ToEnd, size}, {7, ToEnd, size - 7}, {0, 1, 1}, {4097, 65536, 65536}, {9, 0, 0},
			{size - 2, 100, 2}, {size, 1, 0}, {size + 99, 1, 0}, {0, 1 << 60, size},
		} {
			got, err := s.Get(ctx, "packs/a", c.off, c.n)
			if from := min(c.off, size); err != nil || !bytes.Equal(got, data[from:from+c.want]) {
				t.Errorf("%+v: got %d bytes, %v", c, len(got), err)
			}
		}
		if _, err := s.Get(ctx, "packs/a", -1, 1); err == nil {
			t.Error("read before the start")
		}
	})
	t.Run("calls can be repeated", func(t *testing.T) {
		var g errgroup.Group
		for range 4 {
			g.Go(func() error { return s.Put(ctx, "again", data[:1000]) })
		}
		check(t, g.Wait())
		if got, err := s.Get(ctx, "again", 0, ToEnd); !bytes.Equal(got, data[:1000]) {
			t.Errorf("got %d bytes, %v", len(got), err)
		}
		check(t, s.Delete(ctx, "again"))
		check(t, s.Delete(ctx, "again"))
		if _, err := s.Get(ctx, "again", 0, 1); !errors.Is(err, ErrNotFound) {
			t.Errorf("a deleted object: %v", err)
		}
	})
	t.Run("listing", func(t *testing.T) {
		const count = listPage + 7
		var g errgroup.Group
		g.SetLimit(32)
		for i := range count {
			g.Go(func() error { return s.Put(ctx, fmt.Sprintf("many/%04d", i), data[:i%5]) })
		}
		check(t, g.Wait())
		check(t, Prefixed(whole, "one2").Put(ctx, "many/other", data[:1]))
		for prefix, want := range map[string]int{"many/": count, "many/000": 10, "": count + 1, "pa": 1, "none/": 0} {
			if got := len(names(t, s, prefix)); got != want {
				t.Errorf("%q: listed %d, want %d", prefix, got, want)
			}
		}
		if got := names(t, s, "packs/")["packs/a"]; got != size {
			t.Errorf("listed size %d, want %d", got, size)
		}
		stop := errors.New("stop")
		if err := s.List(ctx, "", func(Info) error { return stop }); !errors.Is(err, stop) {
			t.Errorf("a failing callback: %v", err)
		}
		doomed := []string{"many/never"}
		for i := range count - 1 {
			doomed = append(doomed, fmt.Sprintf("many/%04d", i))
		}
		check(t, DeleteAll(ctx, s, doomed))
		if left := names(t, s, "many/"); len(left) != 1 {
			t.Errorf("%d objects are left, and not one", len(left))
		}
	})
	t.Run("refusals", func(t *testing.T) {
		for _, name := range []string{"", "../x", "/x", "a//b", ".partial/x"} {
			if whole.Put(ctx, name, nil) == nil {
				t.Errorf("stored %q", name)
			}
		}
		cancelled, cancel := context.WithCancel(ctx)
		cancel()
		if err := s.List(cancelled, "", func(Info) error { return nil }); !errors.Is(err, context.Canceled) {
			t.Errorf("a cancelled listing: %v", err)
		}
	})
}

func TestDirectoryConforms(t *testing.T) {
	s, err := Open(t.Context(), "file://"+filepath.Join(t.TempDir(), "not", "yet"))
	check(t, err)
	if Replicated(Prefixed(s, "x")) {
		t.Error("a directory is one copy")
	}
	conform(t, s)
}
