package sandbox

import (
	"archive/tar"
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
)

// tarOf takes "dir/", "link->target", "name=first name" and files, which hold "new".
func tarOf(t testing.TB, names ...string) []byte {
	var all bytes.Buffer
	w := tar.NewWriter(&all)
	for _, name := range names {
		h, text := &tar.Header{Name: name, Mode: 0o755, ModTime: time.Unix(1e9, 5), Format: tar.FormatPAX}, ""
		if from, to, is := strings.Cut(name, "->"); is {
			h.Typeflag, h.Name, h.Linkname = tar.TypeSymlink, from, to
		} else if from, to, is := strings.Cut(name, "="); is {
			h.Typeflag, h.Name, h.Linkname = tar.TypeLink, from, to
		} else if strings.HasSuffix(name, "/") {
			h.Typeflag = tar.TypeDir
		} else {
			h.Typeflag, h.Size, text = tar.TypeReg, 3, "new"
		}
		check(t, w.WriteHeader(h))
		_, err := w.Write([]byte(text))
		check(t, err)
	}
	check(t, w.Close())
	return all.Bytes()
}

func TestArchives(t *testing.T) {
	y := newYard(t)
	const follow, replace = api.WriteArchiveRequest_FOLLOW, api.WriteArchiveRequest_REPLACE
	for name, c := range map[string]struct {
		before, path string
		links        api.WriteArchiveRequest_Links
		entries      []string
		kind         api.Failure_Kind
		// want is the agent's answer afterwards, and what the command then prints.
		then, want string
	}{
		"a link beneath is replaced":  {"ln -s /app /tests/d", "/tests", 0, []string{"d/", "d/out"}, 0, "cat /tests/d/out", "old new"},
		"a link at it is refused":     {"ln -s /app /tests/d", "/tests/d", 0, []string{"out"}, api.Invalid, "", "old "},
		"a link above it is refused":  {"ln -s /app /tests/d", "/tests/d/out", 0, []string{"."}, api.Invalid, "", "old "},
		"a link at a file":            {"ln -s /app/out /tests/f", "/tests/f", 0, []string{"."}, 0, "cat /tests/f", "old new"},
		"a hard link at a file":       {"ln /app/out /tests/f", "/tests/f", 0, []string{"."}, 0, "cat /tests/f", "old new"},
		"a link of the image":         {"", "/", 0, []string{"bin/", "bin/it"}, 0, "cat /usr/bin/it; readlink /bin", "old newusr/bin\n"},
		"one that has been moved":     {"mv /var/lock /tests/d; rm -rf /run/lock; mv /app /run/lock; mkdir /app; printf old >/app/out", "/tests", 0, []string{"d/out"}, 0, "cat /run/lock/out", "old old"},
		"one that leads to a planted": {"rm -rf /run; ln -s /app /run", "/var/run", 0, []string{"out"}, api.Invalid, "", "old "},
		"all are followed if asked":   {"ln -s /app /tests/d", "/tests", follow, []string{"d/", "d/out"}, 0, "", "new "},
		"or replaced":                 {"rmdir /tests; ln -s /app /tests", "/tests", replace, []string{"out"}, 0, "cat /tests/out", "old new"},
		"with directories":            {"mkdir -p /tests/out/in", "/tests", replace, []string{"out"}, 0, "cat /tests/out", "old new"},
		"which otherwise stay":        {"mkdir -p /tests/out/in", "/tests", 0, []string{"out"}, api.Invalid, "ls /tests/out", "old in\n"},
		"US-4: closed directories":    {"mkdir -m 0 /tests/d; chmod 0 /tests", "/tests", 0, []string{"./", "d/"}, 0, "stat -c %a /tests /tests/d", "old 700\n755\n"},
		"/tmp stays open":             {"", "/", 0, []string{"tmp/"}, 0, "stat -c %a /tmp", "old 1777\n"},
		"its own link":                {"", "/tests", 0, []string{"d->/app", "d/out"}, 0, "cat /tests/d/out", "old new"},
		"a loop":                      {"ln -s d /tests/d", "/tests", follow, []string{"d/out"}, api.Invalid, "", "old "},
		"a name outside":              {"", "/tests", 0, []string{"../app/out"}, api.Invalid, "", "old "},
		"a hard link outside":         {"", "/tests", 0, []string{"f=../app/out"}, api.Invalid, "ls /tests", "old "},
		"a file for /dev":             {"ln -s /dev /tests/d", "/tests", follow, []string{"d/f"}, api.Invalid, "ls /dev/f 2>/dev/null; :", "old "},
		"times and hard links":        {"", "/tests", 0, []string{"d/f\xff", "g=d/f\xff", "l->\xfe", "d/"}, 0, "cd /tests; stat -c %.9Y d g l | uniq; stat -c %h g", "old 1000000000.000000005\n2\n"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := y.create(t, nil)
			b.sh("mkdir /app /tests; printf old >/app/out; " + c.before)
			b = y.start(t, b.snapshot(), Options{Child: true}) // in which all that is inherited, as the image is
			wantKind(t, b.Files().WriteArchive(t.Context(), &api.WriteArchiveRequest{Path: []byte(c.path), Links: c.links, Tar: tarOf(t, c.entries...)}), c.kind)
			equal(t, b.sh("cat /app/out; printf ' '; "+c.then), c.want)
		})
	}
}

// GD-14 and GD-3.
func TestAnArchiveCannotExhaustItsHost(t *testing.T) {
	var negative bytes.Buffer
	w := tar.NewWriter(&negative)
	check(t, w.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: "d/", Size: -1 << 47, Format: tar.FormatGNU}))
	check(t, w.WriteHeader(&tar.Header{Name: "f", Size: 1 << 47, Format: tar.FormatGNU}))
	b := newYard(t).create(t, nil)
	unpack := func(archive []byte) error {
		return b.Files().WriteArchive(t.Context(), &api.WriteArchiveRequest{Path: []byte("/tmp"), Tar: archive})
	}
	wantKind(t, unpack(negative.Bytes()), api.Invalid)
	wantKind(t, unpack(tarOf(t, strings.Repeat("d/", 500_000)+"f")), api.Invalid)
	deep := strings.Repeat("d/", 200)
	wantKind(t, unpack(tarOf(t, slices.Repeat([]string{deep + "l->x"}, 1000)...)), api.LimitExceeded)
	check(t, unpack(tarOf(t, slices.Repeat([]string{deep + "f"}, 1000)...)))
}

func TestAnArchiveIsUnpackedAsItWasPacked(t *testing.T) {
	const prepare = `mkdir -p /from/d; cd /from; echo text >f; ln f d/g; ln -s $'\xff' l; mkfifo p; chown -h 7:8 f l; chmod 2750 d; chmod 4711 f
python3 -c 'import os, struct
os.setxattr("f", "security.capability", struct.pack("<5I", 0x02000001, 1 << 10, 0, 0, 0))
os.setxattr("f", "user.a", b"1")
entries = (1, 7, -1), (2, 6, 1000), (4, 5, -1), (16, 5, -1), (32, 0, -1)
os.setxattr("d", "system.posix_acl_access", b"\2\0\0\0" + b"".join(struct.pack("<HHi", *e) for e in entries))'`
	const describe = `; stat -c '%N %a %u:%g %h %F %.9Y' f d/g l p; stat -c '%a %.9Y' d; cat f
python3 -c 'import os; print([(k, os.getxattr(n, k)) for n in "fd" for k in sorted(os.listxattr(n))])'`
	for _, mapsLayers := range []string{"", "1"} {
		t.Run("mapped layers "+mapsLayers, func(t *testing.T) {
			t.Setenv(mapLayersVariable, mapsLayers)
			y := newYard(t)
			b := y.create(t, nil)
			b.sh(prepare)
			b = b.move(y)
			var packed bytes.Buffer
			check(t, b.Files().ReadArchive(t.Context(), &api.PathRequest{Path: "/from"}, func(p []byte) error { packed.Write(p); return nil }))
			req := &api.WriteArchiveRequest{Path: []byte("/to"), Tar: packed.Bytes(), KeepOwners: true}
			check(t, b.Files().WriteArchive(t.Context(), req))
			b.sh("touch -r /from/d /to/d") // a client sends directories again
			want := b.sh("cd /from" + describe)
			equal(t, b.sh("cd /to"+describe), want)
			equal(t, b.move(y).sh("cd /to"+describe), want)
		})
	}
}
