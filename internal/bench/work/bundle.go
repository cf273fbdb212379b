package work

import (
	"bytes"
	"crypto/sha1"
	"encoding/binary"
	"fmt"

	"github.com/klauspost/compress/zlib"
)

// gitPack builds a git packfile with no deltas.
type gitPack struct {
	body    bytes.Buffer
	count   uint32
	deflate *zlib.Writer
}

// add appends an object and returns its id.
func (p *gitPack) add(kind string, data []byte) []byte {
	size := len(data)
	head := map[string]byte{"commit": 1, "tree": 2, "blob": 3}[kind]<<4 | byte(size&15)
	for size >>= 4; size > 0; size >>= 7 {
		p.body.WriteByte(head | 0x80)
		head = byte(size & 0x7f)
	}
	p.body.WriteByte(head)
	p.deflate.Reset(&p.body)
	_, _ = p.deflate.Write(data)
	_ = p.deflate.Close()
	p.count++
	id := sha1.Sum(append(fmt.Appendf(nil, "%s %d\x00", kind, len(data)), data...))
	return id[:]
}

// bundle returns the repository as one commit in a file that git can clone.
func bundle(files [][]byte) []byte {
	p := &gitPack{}
	p.deflate, _ = zlib.NewWriterLevel(nil, zlib.BestSpeed)
	var src, dir []byte
	for n, data := range files {
		dir = fmt.Appendf(dir, "100644 %s\x00%s", fileName(n), p.add("blob", data))
		if (n+1)%filesPerDir == 0 || n+1 == len(files) {
			src, dir = fmt.Appendf(src, "40000 %s\x00%s", dirName(n), p.add("tree", dir)), nil
		}
	}
	root := fmt.Appendf(nil, "100644 run_tests.py\x00%s40000 src\x00%s", p.add("blob", testsSource), p.add("tree", src))
	const who = "Bench <bench@example.com> 1700000000 +0000"
	commit := p.add("commit", fmt.Appendf(nil, "tree %x\nauthor %s\ncommitter %[2]s\n\nThe task\n", p.add("tree", root), who))

	out := fmt.Appendf(nil, "# v2 git bundle\n%x HEAD\n%[1]x refs/heads/main\n\n", commit)
	start := len(out)
	out = append(binary.BigEndian.AppendUint32(append(out, "PACK\x00\x00\x00\x02"...), p.count), p.body.Bytes()...)
	sum := sha1.Sum(out[start:])
	return append(out, sum[:]...)
}
