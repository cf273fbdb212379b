package image

import (
	"archive/tar"
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
)

func layeredImage(t *testing.T) v1.Image {
	owned := file("home/app/notes", "mine")
	owned.Uid = 1234
	img, err := mutate.Config(empty.Image, v1.Config{Env: []string{"A=b=c"}, User: "app", WorkingDir: "/work/here"})
	must(t, err)
	for _, data := range [][]byte{
		archive(t, file("gone/a", "1"), file("opaque/old", "1"), file("opaque/sub/old", "1"), file("first", "old"),
			special(tar.TypeLink, "second", "first"), special(tar.TypeSymlink, "lib", "usr/lib"), owned),
		archive(t, file(".wh.gone", ""), file("opaque/sub/new", "2"), file("opaque/"+opaqueMarker, ""), file("first", "new"),
			file("lib/libc", "2"), file("same", "2"), file(".wh.same", "")),
	} {
		layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(data)), nil })
		must(t, err)
		img, err = mutate.AppendLayers(img, layer)
		must(t, err)
	}
	return img
}

func expectLayeredImage(t *testing.T, source string) {
	t.Helper()
	r, spec, err := Open(t.Context(), source, nil)
	must(t, err)
	defer r.Close()
	img := mustImport(t, r)
	img.expect(t, map[string]string{
		"gone": "", ".wh.gone": "", "opaque/old": "", "opaque/sub/old": "", "opaque/sub/new": "2",
		"first": "new", "second": "old", "usr/lib/libc": "2", "same": "2",
	})
	if spec.User != "app" || spec.Workdir != "/work/here" || img.entries["work/here"].Mode == 0 || spec.Env["A"] != "b=c" || img.entries["home/app/notes"].UID != 1234 {
		t.Errorf("the spec is %v, and the notes are %+v", spec, img.entries["home/app/notes"])
	}
}

func run(t *testing.T, argv ...string) {
	t.Helper()
	if out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", argv, err, out)
	}
}

func TestOpenRegistry(t *testing.T) {
	var tamper atomic.Bool
	blobs := registry.New(registry.Logger(log.New(io.Discard, "", 0)))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if user, password, _ := r.BasicAuth(); user != "me" || password != "secret" {
			w.Header().Set("WWW-Authenticate", `Basic realm="test"`)
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		if tamper.Load() && strings.Contains(r.URL.Path, "/blobs/") {
			got := httptest.NewRecorder()
			blobs.ServeHTTP(got, r)
			if data := got.Body.Bytes(); data[0] == 0x1f {
				data[4]++ // gzip's timestamp, so that only the digest can tell
			}
			w.Write(got.Body.Bytes())
			return
		}
		blobs.ServeHTTP(w, r)
	}))
	defer server.Close()
	host := strings.TrimPrefix(server.URL, "http://")
	ref, err := name.ParseReference(host + "/team/task:v1")
	must(t, err)
	must(t, remote.Write(ref, layeredImage(t), remote.WithAuth(&Login{Username: "me", Password: "secret"})))

	config := t.TempDir()
	t.Setenv("DOCKER_CONFIG", config)
	if _, _, err := Open(t.Context(), ref.String(), nil); err == nil {
		t.Fatal("pulled without credentials")
	}
	login := fmt.Sprintf(`{"auths": {%q: {"auth": %q}}}`, host, base64.StdEncoding.EncodeToString([]byte("me:secret")))
	must(t, os.WriteFile(filepath.Join(config, "config.json"), []byte(login), 0o600))
	expectLayeredImage(t, ref.String())

	tamper.Store(true)
	r, _, err := Open(t.Context(), ref.String(), nil)
	must(t, err)
	defer r.Close()
	if _, err := tryImport(t, t.Context(), r); err == nil {
		t.Fatal("imported a layer that does not match its digest")
	}
}

func TestOpenArchives(t *testing.T) {
	t.Chdir(t.TempDir())
	img := layeredImage(t)
	must(t, tarball.WriteToFile("docker.tar", name.MustParseReference("task:v1"), img))
	oci, err := layout.Write("oci", empty.Index)
	must(t, err)
	must(t, oci.AppendImage(empty.Image, layout.WithPlatform(v1.Platform{OS: "linux", Architecture: "s390x"})))
	must(t, oci.AppendImage(img))
	run(t, "tar", "-C", "oci", "-cf", "oci.tar", ".")
	run(t, "gzip", "-k", "docker.tar")
	for _, source := range []string{"docker.tar", "docker.tar.gz", "oci", "oci.tar"} {
		t.Run(source, func(t *testing.T) { expectLayeredImage(t, source) })
	}

	must(t, os.WriteFile("evil.tar", archive(t, file(layoutFile, "{}"), file("../escaped", "x")), 0o600))
	if _, _, err := Open(t.Context(), "evil.tar", nil); err == nil || !strings.Contains(err.Error(), "escapes") {
		t.Fatal(err)
	}
}

func TestOpenRootFileSystem(t *testing.T) {
	t.Chdir(t.TempDir())
	run(t, "sh", "-ec", "mkdir -p root/etc; echo hi >root/etc/a; ln root/etc/a root/b; ln -s /etc root/link; chown 7 root/b")
	must(t, unix.Setxattr("root/b", "user.note", []byte("kept"), 0))
	run(t, "tar", "-C", "root", "--xattrs", "-czf", "root.tgz", ".")
	for _, source := range []string{"root", "root.tgz"} {
		r, _, err := Open(t.Context(), source, nil)
		must(t, err)
		img := mustImport(t, r)
		r.Close()
		img.expect(t, map[string]string{"etc/a": "hi\n", "b": "hi\n", "link/a": ""})
		if e := img.entries["etc/a"]; e.Nlink != 2 || e.UID != 7 || string(e.Xattrs["user.note"]) != "kept" || img.entries["link"].Link != "/etc" {
			t.Errorf("%s: etc/a is %+v", source, e)
		}
	}
}

func TestBase(t *testing.T) {
	path, _, err := Base(t.Context())
	must(t, err)
	root := t.TempDir()
	run(t, "tar", "-C", root, "-xf", path)
	run(t, "chroot", root, "bash", "-ec", `
		git --version; make --version; command -v ps sudo; pip --version; test -d ~user
		echo '#include <stdio.h>
		int main() { return 0; }' | gcc -x c -o /tmp/a - && /tmp/a
		test -z "$(python3 -v -c 'import json, pip._internal.cli.main' 2>&1 | grep 'bytecode is stale\|^# created')"`)
}

func TestAPipeIsRefusedAsItCannotBeReadTwice(t *testing.T) {
	r, w, err := os.Pipe()
	must(t, err)
	defer r.Close()
	archive := tar.NewWriter(w)
	for _, name := range []string{"app/", "bin/", "etc/"} {
		must(t, archive.WriteHeader(&tar.Header{Name: name, Typeflag: tar.TypeDir}))
	}
	must(t, archive.Close())
	must(t, w.Close())
	if _, _, err := Open(t.Context(), fmt.Sprint("/dev/fd/", r.Fd()), nil); api.KindOf(err) != api.Invalid {
		t.Errorf("opening a pipe gives %v", err)
	}
}
