package work

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/flate"
)

const (
	packagesPerSet = 10
	// A package imports one of its modules in coreEvery when it is imported.
	coreEvery = 10
)

// File is something to put in a task's directory.
type File struct {
	Name string
	Data []byte
}

// packageSet is a set of Python packages. Each module holds text, and has a random file beside it.
type packageSet struct {
	number int
	salt   salt
	sizes  []int
	built  shared[[]File]
	// verdict is what the tests print before they come to the repository.
	verdict func() string
}

func newPackageSet(number int, s salt, files Files) *packageSet {
	p := &packageSet{number: number, salt: s, sizes: s.sizes(files)}
	p.verdict = sync.OnceValue(func() string {
		x, sum := uint64(number), uint64(0)
		for n := range uint64(testRounds) {
			x = (x*1103515245 + n) % 2147483647
		}
		for n := range len(p.sizes) / 2 {
			if isCore(n) {
				_, _, crc := p.module(n)
				sum += uint64(crc)
			}
		}
		return fmt.Sprintf("arithmetic %d\npackages %d\n", x, sum)
	})
	return p
}

// Module n belongs to package n % packagesPerSet.
func isCore(n int) bool { return n/packagesPerSet%coreEvery == 0 }

func (p *packageSet) module(n int) (text, data []byte, crc uint32) {
	text, data = p.salt.text(2*n, p.sizes[2*n]), p.salt.random(2*n+1, p.sizes[2*n+1])
	return text, data, crc32.ChecksumIEEE(slices.Concat(text, data))
}

func (p *packageSet) wheels() *[]File {
	return p.built.get(func() *[]File {
		wheels := make([]File, packagesPerSet)
		for i := range wheels {
			wheels[i] = p.wheel(i)
		}
		return &wheels
	})
}

func (p *packageSet) wheel(number int) File {
	name := fmt.Sprintf("set%d_pkg%d", p.number, number)
	var archive, record bytes.Buffer
	w := zip.NewWriter(&archive)
	deflate, _ := flate.NewWriter(nil, flate.BestSpeed)
	w.RegisterCompressor(zip.Deflate, func(out io.Writer) (io.WriteCloser, error) {
		deflate.Reset(out)
		return deflate, nil
	})
	// Writing to memory cannot fail.
	add := func(path string, data []byte) {
		entry, _ := w.Create(path)
		_, _ = entry.Write(data)
		sum := sha256.Sum256(data)
		fmt.Fprintf(&record, "%s,sha256=%s,%d\n", path, base64.RawURLEncoding.EncodeToString(sum[:]), len(data))
	}
	core := ""
	for n := number; n < len(p.sizes)/2; n += packagesPerSet {
		text, data, crc := p.module(n)
		add(fmt.Sprintf("%s/m%d.py", name, n), fmt.Appendf(nil, "CRC = %d\nTEXT = b'''%s'''\n", crc, text))
		add(fmt.Sprintf("%s/m%d.bin", name, n), data)
		if isCore(n) {
			core += fmt.Sprintf("m%d, ", n)
		}
	}
	add(name+"/__init__.py", fmt.Appendf(nil, "from . import (%s)\nCORE = [%[1]s]\n", core))
	info := name + "-1.0.dist-info/"
	add(info+"METADATA", fmt.Appendf(nil, "Metadata-Version: 2.1\nName: %s\nVersion: 1.0\n", name))
	add(info+"WHEEL", []byte("Wheel-Version: 1.0\nGenerator: forkyard\nRoot-Is-Purelib: true\nTag: py3-none-any\n"))
	add(info+"RECORD", []byte(record.String()+info+"RECORD,,\n"))
	_ = w.Close()
	return File{"wheels/" + name + "-1.0-py3-none-any.whl", archive.Bytes()}
}
