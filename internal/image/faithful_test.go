package image

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/static"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"

	"github.com/forkyard/forkyard/api"
)

func imageOfLayers(t *testing.T, layers ...[]byte) v1.Image {
	img, err := mutate.Config(empty.Image, v1.Config{Env: []string{"MODE=strict"}})
	must(t, err)
	for _, data := range layers {
		img, err = mutate.AppendLayers(img, static.NewLayer(data, types.OCIUncompressedLayer))
		must(t, err)
	}
	return img
}

func importFrom(t *testing.T, source string) (imported, error) {
	r, _, err := Open(t.Context(), source, nil)
	if err != nil {
		return imported{}, err
	}
	defer r.Close()
	return tryImport(t, t.Context(), r)
}

func TestADamagedArchiveIsInvalid(t *testing.T) {
	data := archive(t, file("etc", "answer == 42"))
	var docker, root bytes.Buffer
	must(t, tarball.Write(name.MustParseReference("it"), imageOfLayers(t, data), &docker))
	stored, err := gzip.NewWriterLevel(&root, gzip.NoCompression)
	must(t, err)
	_, err = stored.Write(append(data, make([]byte, 1<<20)...)) // tar pads its last record
	must(t, err)
	must(t, stored.Close())
	for what, c := range map[string]struct{ sound, from, to string }{
		"a docker archive's setting":    {docker.String(), "strict", "sloppy"},
		"a docker archive's file":       {docker.String(), "== 42", "!= 42"},
		"a docker archive's header":     {docker.String(), "etc\x00", "etd\x00"},
		"a docker archive's manifest":   {docker.String(), `"Layers":[`, `"Layers":{`},
		"a compressed root file system": {root.String(), "== 42", "!= 42"},
	} {
		path := filepath.Join(t.TempDir(), "it.tar")
		must(t, os.WriteFile(path, []byte(c.sound), 0o600))
		_, err := importFrom(t, path)
		must(t, err)
		must(t, os.WriteFile(path, []byte(strings.Replace(c.sound, c.from, c.to, 1)), 0o600))
		if _, err := importFrom(t, path); api.KindOf(err) != api.Invalid {
			t.Errorf("damage to %s gives %v", what, err)
		}
	}
}

func TestALayoutMustSayWhichImageIsMeant(t *testing.T) {
	one, two := imageOfLayers(t, archive(t, file("which", "one"))), imageOfLayers(t, archive(t, file("which", "two")))
	variant := func(name string) layout.Option {
		return layout.WithPlatform(v1.Platform{OS: platform.OS, Architecture: platform.Architecture, Variant: name})
	}
	nothing := layout.WithAnnotations(nil)
	for what, c := range map[string]struct {
		second  v1.Image
		options [2]layout.Option
		refused bool
	}{
		"two images":             {two, [2]layout.Option{nothing, nothing}, true},
		"two for this platform":  {two, [2]layout.Option{variant(""), variant("")}, true},
		"one with two names":     {one, [2]layout.Option{nothing, nothing}, false},
		"a variant":              {two, [2]layout.Option{variant(""), variant("v3")}, false},
		"another platform's":     {two, [2]layout.Option{nothing, layout.WithPlatform(v1.Platform{OS: "unknown"})}, false},
		"a statement of its own": {two, [2]layout.Option{nothing, layout.WithAnnotations(map[string]string{"io.containerd.manifest.subject": "sha256:0"})}, false},
	} {
		dir := t.TempDir()
		oci, err := layout.Write(dir, empty.Index)
		must(t, err)
		must(t, oci.AppendImage(one, c.options[0]))
		must(t, oci.AppendImage(c.second, c.options[1]))
		if img, err := importFrom(t, dir); c.refused != (api.KindOf(err) == api.Invalid) || !c.refused && err != nil {
			t.Errorf("%s: %v", what, err)
		} else if err == nil {
			img.expect(t, map[string]string{"which": "one"})
		}
	}
}

func TestADeviceTakesItsNameAway(t *testing.T) {
	dir := t.TempDir()
	oci, err := layout.Write(dir, empty.Index)
	must(t, err)
	upper := archive(t, special(tar.TypeChar, "log", ""), special(tar.TypeLink, "link", "log"), special(tar.TypeBlock, "dir", ""))
	must(t, oci.AppendImage(imageOfLayers(t, archive(t, file("log", "old"), file("dir/file", "old"), file("kept", "old")), upper)))
	img, err := importFrom(t, dir)
	must(t, err)
	img.expect(t, map[string]string{"log": "", "link": "", "dir/file": "", "kept": "old"})
}

func TestAttributesAreKeptOrRefused(t *testing.T) {
	acl := func(entries ...[3]uint32) string {
		data := binary.LittleEndian.AppendUint32(nil, 2)
		for _, e := range entries {
			data = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(data, e[0]|e[1]<<16), e[2])
		}
		return string(data)
	}
	owner, group, mask, others := [3]uint32{1, 6}, [3]uint32{4, 4}, [3]uint32{16, 6}, [3]uint32{32, 0}
	for what, c := range map[string]struct {
		key, value string
		kept       bool
	}{
		"an ACL":                 {"system.posix_acl_access", acl(owner, [3]uint32{2, 6, 1000}, group, mask, others), true},
		"one with no mask":       {"system.posix_acl_access", acl(owner, [3]uint32{2, 6, 1000}, group, others), false},
		"one for an unknown id":  {"system.posix_acl_access", acl(owner, [3]uint32{2, 6, maxID + 1}, group, mask, others), false},
		"one that is cut short":  {"system.posix_acl_access", acl(owner, group, others)[:27], false},
		"a file's default ACL":   {"system.posix_acl_default", acl(owner, group, others), false},
		"a large attribute":      {"user.a", strings.Repeat("x", 3000), true},
		"one that fills a block": {"user.a", strings.Repeat("x", 4000), false},
	} {
		e := file("f", "1")
		e.PAXRecords = map[string]string{xattrRecord + c.key: c.value}
		img, err := tryImport(t, t.Context(), bytes.NewReader(archive(t, e)))
		if kept := string(img.entries["f"].Xattrs[c.key]) == c.value; kept != c.kept || !kept && api.KindOf(err) != api.Invalid {
			t.Errorf("%s: kept is %t, and the error %v", what, kept, err)
		}
	}
}

func TestOnlyZerosMayFollowAnArchive(t *testing.T) {
	data := archive(t, file("etc", "1"), file("lost", ""), file("lost too", ""), file("last", "2"))
	var zipped bytes.Buffer
	for _, member := range [][]byte{data[:700], data[700:]} {
		w := gzip.NewWriter(&zipped)
		_, err := w.Write(member)
		must(t, errors.Join(err, w.Close()))
	}
	padding := make([]byte, 10<<10)
	for what, c := range map[string]struct {
		bytes []byte
		sound bool
	}{
		"a padded tar":    {slices.Concat(data, padding), true},
		"a padded gzip":   {slices.Concat(zipped.Bytes(), padding), true},
		"a zeroed header": {slices.Concat(data[:1024], padding[:1024], data[2048:]), false},
		"more after gzip": {slices.Concat(zipped.Bytes(), padding, []byte("more")), false},
	} {
		path := filepath.Join(t.TempDir(), "it.tar")
		must(t, os.WriteFile(path, c.bytes, 0o600))
		if _, err := importFrom(t, path); (err == nil) != c.sound || err != nil && api.KindOf(err) != api.Invalid {
			t.Errorf("%s gives %v", what, err)
		}
	}
}

func TestAttributesThatLinuxCannotHaveAreLeftOut(t *testing.T) {
	entries := []entry{file("nameless", ""), special(tar.TypeSymlink, "link", "to"), special(tar.TypeFifo, "fifo", "")}
	for i, key := range []string{"user.", "user.a", "user.a"} {
		entries[i].PAXRecords = map[string]string{xattrRecord + key: "x"}
	}
	for name, e := range mustImport(t, bytes.NewReader(archive(t, entries...))).entries {
		if len(e.Xattrs) > 0 {
			t.Errorf("%s has %q, and so could not be changed", name, e.Xattrs)
		}
	}
}

func TestAttributesLeaveRoomForALongPath(t *testing.T) {
	e := file(strings.Repeat(strings.Repeat("d", 99)+"/", 8)+"f", "1")
	e.PAXRecords = map[string]string{xattrRecord + "user.a": strings.Repeat("x", 3470)}
	if _, err := tryImport(t, t.Context(), bytes.NewReader(archive(t, e))); api.KindOf(err) != api.Invalid {
		t.Errorf("got %v", err)
	}
}

func TestACLsAsTextAreKeptOrRefused(t *testing.T) {
	const kept = "02000000" + "01000600ffffffff" + "02000500e8030000" + "04000400ffffffff" + "0800060004000000" + "10000700ffffffff" + "20000000ffffffff"
	for text, want := range map[string]string{
		"user::rw-\nuser:ann:r-x\ngroup::r--\ngroup:adm:rw-\nmask::rwx\nother::---\n": kept, // as GNU tar writes it
		"user::rw-,group::r--,other::---,user:bob:r-x:1000,group:4:rw-,mask::rwx":     kept,
		"user::rw-\ngroup::r--\nother::---\n":                                         "",
		"user::rw-\nuser:bob:r-x\ngroup::r--\nmask::rwx\nother::---\n":                "refused",
		"user::rw-\nuser:ann:r-x\ngroup::r--\nother::---\n":                           "refused",
	} {
		e := file("a", "1")
		e.PAXRecords = map[string]string{"SCHILY.acl.access": text}
		img, err := tryImport(t, t.Context(), bytes.NewReader(archive(t, e, file("./etc/passwd", "ann:x:1000:1000::/:\n"), file("etc/group", "adm:x:4:\n"))))
		got := hex.EncodeToString(img.entries["a"].Xattrs["system.posix_acl_access"])
		if api.KindOf(err) == api.Invalid {
			got = "refused"
		}
		if got != want {
			t.Errorf("%q gave %q: %v", text, got, err)
		}
	}
}
