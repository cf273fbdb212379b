package builder

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
)

func allocatedMiB(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return (after.TotalAlloc - before.TotalAlloc) >> 20
}

// contextOf streams an archive of empty files.
func contextOf(count int, name func(int) string) (*Files, error) {
	r, w := io.Pipe()
	defer r.Close()
	go func() {
		archive := tar.NewWriter(w)
		var err error
		for i := 0; i < count && err == nil; i++ {
			err = archive.WriteHeader(&tar.Header{Typeflag: tar.TypeReg, Name: name(i)})
		}
		w.CloseWithError(archive.Close())
	}()
	return ContextFromTar(context.Background(), r, "")
}

// parsed carries out the global arguments, which needs no cluster.
func parsed(t *testing.T, dockerfile string) (*dockerBuild, error) {
	files, err := contextOf(0, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer files.Close()
	d := &dockerBuild{Request: Request{Dockerfile: dockerfile + "\nFROM base\n", Context: files}}
	defer func() { files.account.giveBack(d.held) }()
	return d, d.parse()
}

func TestVariablesCannotGrowWithoutBound(t *testing.T) {
	large := "ARG A=0123456789abcdef\n" + strings.Repeat("ARG A=$A$A\n", 10)
	for name, dockerfile := range map[string]string{
		"doubling":            large + strings.Repeat("ARG A=$A$A\n", 12),
		"one word":            large + "ARG B=" + strings.Repeat("$A", 5000),
		"many words":          large + strings.Repeat("ARG B=$A$A$A$A\n", 1000),
		"a long replacement":  large + "ARG B=${A//?/" + strings.Repeat("x", 5000) + "}",
		"nested replacements": "ARG A=0123456789\nARG B=" + strings.Repeat("${A//?/", 8) + "x" + strings.Repeat("}", 8),
		"nested defaults":     "ARG B=" + strings.Repeat("${a:-", 10_000) + strings.Repeat("}", 10_000),
		"split defaults":      "ARG B=" + strings.Repeat("$\\\n{a:-", 10_000) + strings.Repeat("}", 10_000),
		"a long Dockerfile":   strings.Repeat("ARG A=b\n", 200_000),
	} {
		var err error
		if took := allocatedMiB(func() { _, err = parsed(t, dockerfile) }); api.KindOf(err) != api.LimitExceeded || took > 200 {
			t.Errorf("%s: allocated %d MiB, and gave %.200v", name, took, err)
		}
	}
	if _, err := parsed(t, "FROM base\nRUN <<'END'\n"+strings.Repeat("grep 'a$' ${file}\n", 5000)+"END"); err != nil {
		t.Error("a long script: ", err)
	}
	d, err := parsed(t, `ARG V=1.2.3 BRANCH=a/b`+"\nARG W="+strings.Repeat("${V//./_}", 50)+`${BRANCH//\//-}${UNSET:-$V}`)
	if want := strings.Repeat("1_2_3", 50) + "a-b1.2.3"; err != nil || d.globalArgs["W"] != want {
		t.Errorf("ordinary substitutions gave %q, %v", d.globalArgs["W"], err)
	}
}

func TestAnArchivesNamesAreBounded(t *testing.T) {
	for name, c := range map[string]struct {
		count int
		tail  string
	}{
		"one long name":       {1, strings.Repeat("n", 100_000)},
		"implied directories": {100, strings.Repeat("/d", 2000)},
	} {
		if _, err := contextOf(c.count, func(i int) string { return fmt.Sprint(i, c.tail) }); api.KindOf(err) != api.LimitExceeded {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestRecordsBeforeTheFirstEntryAreNotKept(t *testing.T) {
	var plain, record, end bytes.Buffer
	archive := tar.NewWriter(&plain)
	if err := archive.WriteHeader(&tar.Header{Typeflag: tar.TypeReg, Name: strings.Repeat("n", 1000), Format: tar.FormatGNU}); err != nil {
		t.Fatal(err)
	}
	const longName = 3 * 512 // its header, and two blocks
	compress := func(to *bytes.Buffer, data []byte) {
		w := gzip.NewWriter(to)
		_, _ = w.Write(data)
		_ = w.Close()
	}
	_ = archive.Close()
	compress(&record, bytes.Repeat(plain.Bytes()[:longName], 16_000))
	compress(&end, plain.Bytes())
	live := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	before, grown := live(), int64(0)
	between := readerFunc(func([]byte) (int, error) {
		grown = max(grown, live()-before)
		return 0, io.EOF
	})
	file := &entry{open: func() (io.ReadCloser, error) {
		return io.NopCloser(io.MultiReader(bytes.NewReader(record.Bytes()), between, bytes.NewReader(end.Bytes()))), nil
	}}
	files, err := file.unpack(newAccount())
	if err != nil || files == nil || len(files.entries) != 2 || grown > 10<<20 {
		t.Fatalf("got %v and %v, and held %d MiB", files, err, grown>>20)
	}
	files.Close()
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }
