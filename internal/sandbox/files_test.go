package sandbox

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/forkyard/forkyard/api"
)

var fileTests = map[string]func(*testing.T, *yard){
	"FileCalls": func(t *testing.T, y *yard) {
		b, ctx := y.create(t, &api.Spec{Workdir: "/tmp"}), t.Context()
		check(t, b.Files().WriteFile(ctx, &api.WriteFileRequest{Path: "a/b/f", Data: []byte(numbers(30000)), User: "nobody", Mode: 0o750}))
		equal(t, b.sh("stat -c '%U %a' a a/b a/b/f; seq -f %099.0f 30000 | cmp - a/b/f"), "nobody 755\nnobody 755\nnobody 750\n")
		text, err := b.read("/tmp/a/b/f")
		check(t, err)
		equal(t, text, numbers(30000))

		write := &api.WriteFileRequest{Target: key("w"), Path: "/dev/shm/g", Data: []byte("hello")}
		check(t, b.Files().WriteFile(ctx, write))
		check(t, b.Files().WriteFile(ctx, &api.WriteFileRequest{Path: "/dev/shm/g", Data: []byte("E"), Offset: 1, Keep: true}))
		check(t, b.Files().WriteFile(ctx, write))
		equal(t, b.sh("cat /dev/shm/g; ln -s b a/link"), "hEllo")

		check(t, b.Files().MakeDir(ctx, &api.PathRequest{Path: "a/c/d/"}))
		for range 2 {
			check(t, b.Files().Move(ctx, &api.MoveRequest{Target: key("m"), From: "a/link/f", To: "a/c/f"}))
		}
		list, err := b.Files().ListDir(ctx, &api.PathRequest{Path: "a"})
		check(t, err)
		equal(t, list.Entries[0].Name+list.Entries[1].Name+list.Entries[2].Link, "bcb")
		stat, err := b.Files().Stat(ctx, &api.PathRequest{Path: "a/c/f"})
		check(t, err)
		equal(t, stat.Info.Uid, 65534)
		check(t, b.Files().Remove(ctx, &api.PathRequest{Path: "a"}))
		wantKind(t, b.Files().Remove(ctx, &api.PathRequest{Path: "a"}), api.NotFound)
		wantKind(t, b.Files().Remove(ctx, &api.PathRequest{Path: "/"}), api.Invalid)
	},
	"FileCallsStayInside": func(t *testing.T, y *yard) {
		b, ctx := y.create(t, nil), t.Context()
		outside := t.TempDir()
		secret := filepath.Join(outside, "secret")
		check(t, os.WriteFile(secret, []byte("host"), 0o600))
		b.sh("mkfifo /fifo; ln -s " + outside + " /abs; ln -s ../../../../.." + outside + " /rel; ln -s /proc/self/root" + outside + " /magic")
		for _, dir := range []string{"/abs", "/rel", "/magic", "/../.." + outside} {
			want := api.NotFound
			if dir == "/magic" { // which leads into /proc
				want = api.Invalid
			}
			_, err := b.read(dir + "/secret")
			wantKind(t, err, want)
			wantKind(t, b.Files().Remove(ctx, &api.PathRequest{Path: dir + "/secret"}), want)
		}
		for _, dir := range []string{"/abs", "/rel", "/magic", "/../.." + outside} {
			_ = b.Files().WriteFile(ctx, &api.WriteFileRequest{Path: dir + "/secret", Data: []byte("guest")})
		}
		text, err := os.ReadFile(secret)
		check(t, err)
		equal(t, string(text), "host")
		for _, path := range []string{"/fifo", "/dev/zero", "/proc/self/mem", "/etc", ""} {
			_, err := b.read(path)
			wantKind(t, err, api.Invalid)
			wantKind(t, b.Files().WriteFile(ctx, &api.WriteFileRequest{Path: path}), api.Invalid)
		}
	},
}
