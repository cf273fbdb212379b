package bugs

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

func TestAHostWithTheWrongStoreSavesNothingThere(t *testing.T) {
	c, ctx := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB"), t.Context()
	store, aside := filepath.Join(c.Dir, "store"), filepath.Join(c.Dir, "aside")
	box := must(c.Create(ctx, "base"))(t)
	sh(t, box, "echo 1 >/step")
	must(c.Collect(ctx))(t)
	c.Stop()
	check(t, os.Rename(store, aside))

	c.Start()
	briefly, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if err := c.Sandbox(box.ID).Resume(briefly); err == nil {
		t.Fatal("it was resumed from the cache, and its next save would go to the wrong store")
	}
	status := must(client.Call(ctx, c.Client, c.Yard.Status, &api.StatusRequest{}))(t)
	if !strings.Contains(strings.Join(status.Problems, ""), "its store is not the one") {
		t.Errorf("the problems are %q", status.Problems)
	}
	check(t, os.Rename(store, store+".wrong"))
	check(t, os.Rename(aside, store))
	if step := sh(t, c.Sandbox(box.ID), "cat /step"); step != "1" {
		t.Errorf("with its store back it reads %q", step)
	}
}

func packsOf(t *testing.T, c *clustertest.Cluster) (packs []string) {
	check(t, filepath.WalkDir(filepath.Join(c.Dir, "store"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.Contains(path, "/packs/") {
			packs = append(packs, path)
		}
		return nil // the collector may be at work
	}))
	return packs
}

// packsFrom returns the packs that save writes, by path. A late save is written again, and the copy that has lost may be collected at any moment.
func packsFrom(t *testing.T, c *clustertest.Cluster, save func()) map[string][]byte {
	before, packs := packsOf(t, c), map[string][]byte{}
	save()
	for _, path := range packsOf(t, c) {
		if slices.Contains(before, path) {
			continue
		}
		if data, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) {
			packs[path] = must(data, err)(t)
		}
	}
	return packs
}

// rot damages the large packs that save writes.
func rot(t *testing.T, c *clustertest.Cluster, save func()) {
	for path, data := range packsFrom(t, c, save) {
		if len(data) > 400<<10 {
			data[len(data)/4] ^= 1
			check(t, os.WriteFile(path, data, 0o600))
		}
	}
}

func TestGoodBytesAreNotGivenUpForAStrangersDamagedCopy(t *testing.T) {
	c, ctx := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB"), t.Context()
	library := func() []byte {
		data := make([]byte, 6<<20)
		_, _ = rand.Read(data)
		return data
	}
	t.Run("snapshot", func(t *testing.T) {
		data := library()
		task := func() *client.Snapshot {
			box := must(c.Create(ctx, "base"))(t)
			defer func() { check(t, box.Destroy(ctx)) }()
			check(t, box.Write(ctx, "/lib.bin", data))
			return must(box.Snapshot(ctx))(t)
		}
		rot(t, c, func() { task() })
		second := task()
		must(client.Call(ctx, c.Client, c.Yard.Evict, &api.EvictRequest{}))(t)
		if got := must(must(second.Fork(ctx, 1))(t)[0].Read(ctx, "/lib.bin"))(t); !slices.Equal(got, data) {
			t.Error("its fork has other bytes")
		}
		if third := task(); third.Info.NewBytes > 1<<20 {
			t.Errorf("beside a sound copy, %d bytes were stored", third.Info.NewBytes)
		}
	})
	t.Run("second snapshot", func(t *testing.T) { // the first borrows the sound part of the same pack
		sound, rotten := library()[:2<<20], library()[:1<<20]
		first, second := must(c.Create(ctx, "base"))(t), must(c.Create(ctx, "base"))(t)
		check(t, errors.Join(first.Write(ctx, "/b", sound), first.Write(ctx, "/a", rotten), second.Write(ctx, "/b", sound)))
		check(t, first.Write(ctx, "/c", library()[:2<<20])) // so that its packs are not cut small
		for path, data := range packsFrom(t, c, func() { must(first.Snapshot(ctx))(t) }) {
			if at := bytes.Index(data, rotten[500<<10:][:64]); at >= 0 {
				data[at] ^= 1
				check(t, os.WriteFile(path, data, 0o600))
			}
		}
		must(second.Snapshot(ctx))(t)
		check(t, second.Write(ctx, "/a", rotten))
		snap := must(second.Snapshot(ctx))(t)
		if report := must(client.Call(ctx, c.Client, c.Yard.Fsck, &api.FsckRequest{}))(t); len(report.Damaged) == 0 {
			t.Fatal("nothing was damaged")
		}
		check(t, errors.Join(first.Destroy(ctx), second.Destroy(ctx), c.Evict(ctx, "")))
		if got := must(must(snap.Fork(ctx, 1))(t)[0].Read(ctx, "/a"))(t); !slices.Equal(got, rotten) {
			t.Error("its fork has other bytes")
		}
	})
	t.Run("import", func(t *testing.T) {
		data := library()
		low, top := tarOf(t, map[string][]byte{"lib.bin": data}), tarOf(t, map[string][]byte{"top": nil})
		config := fmt.Appendf(nil, `{"architecture":"amd64","os":"linux","rootfs":{"type":"layers","diff_ids":["sha256:%x","sha256:%x"]}}`, sha256.Sum256(low), sha256.Sum256(top))
		manifest := []byte(`[{"Config":"config.json","Layers":["low.tar","top.tar"]}]`)
		archive := filepath.Join(t.TempDir(), "image.tar")
		check(t, os.WriteFile(archive, tarOf(t, map[string][]byte{"manifest.json": manifest, "config.json": config, "low.tar": low, "top.tar": top}), 0o600))
		load := func() ([]byte, error) { return c.Command(ctx, "image", "import", archive, "mine").CombinedOutput() }
		rot(t, c, func() { must(load())(t) })
		if said, err := load(); err != nil { // its first try is Unavailable
			t.Fatalf("%v: %s", err, said)
		}
		if report := must(client.Call(ctx, c.Client, c.Yard.Fsck, &api.FsckRequest{}))(t); strings.Contains(strings.Join(report.Damaged, ""), "image mine") {
			t.Errorf("after it was imported again: %q", report.Damaged)
		}
	})
}

func tarOf(t *testing.T, files map[string][]byte) []byte {
	var all bytes.Buffer
	w := tar.NewWriter(&all)
	for name, data := range files {
		check(t, w.WriteHeader(&tar.Header{Name: name, Mode: 0o644, Size: int64(len(data))}))
		must(w.Write(data))(t)
	}
	check(t, w.Close())
	return all.Bytes()
}
