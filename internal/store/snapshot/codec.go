package snapshot

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
)

func corrupt(format string, args ...any) error {
	return fmt.Errorf("%w: %s", chunk.ErrCorrupt, fmt.Sprintf(format, args...))
}

func appendUints(b []byte, values ...uint64) []byte {
	for _, v := range values {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

func appendString(b []byte, s string) []byte { return append(appendUints(b, uint64(len(s))), s...) }

// encoder builds one node. Equal content always gives equal bytes, which is what lets snapshots share nodes.
type encoder struct {
	kind  kind
	links []link
	body  []byte
	hints []Hint
}

func (e *encoder) uint(values ...uint64) { e.body = appendUints(e.body, values...) }

func (e *encoder) string(s string) { e.body = appendString(e.body, s) }

func (e *encoder) optionalLink(l link) {
	if l.isZero() {
		e.uint(0)
		return
	}
	e.uint(1)
	e.links = append(e.links, l)
}

func (e *encoder) blob(b Blob) {
	e.uint(uint64(b.size))
	e.optionalLink(b.root)
}

// store writes the node, unless old has the same content.
func (e *encoder) store(ctx context.Context, sink pack.Sink, old link, dataBytes int64) (link, error) {
	content := make([]byte, 0, 16+40*len(e.links)+len(e.body))
	content = append(appendHeader(content, e.kind, e.links), e.body...)
	// Sizes are only ever reported, so a sum that has overflowed needs only to stay encodable.
	l, data := joinNode(content, e.links, e.hints, max(dataBytes, 0))
	if l.Hash == old.Hash {
		return old, nil
	}
	loc, err := sink.Add(ctx, l.Hash, data)
	if err != nil {
		return link{}, err
	}
	return l.at(loc), nil
}

// decoder reads untrusted bytes. After its first failure it returns zeros, so callers check once, at the end.
type decoder struct {
	rest  []byte
	links []link // not yet claimed by the body
	err   error
}

func (d *decoder) fail(why string) {
	if d.err == nil {
		d.err, d.rest = corrupt("%s", why), nil
	}
}

func (d *decoder) finish() error {
	if len(d.rest) > 0 || len(d.links) > 0 {
		d.fail("bytes or links left over")
	}
	return d.err
}

func (d *decoder) uint(limit uint64) uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 || v > limit {
		d.fail("a number is missing or out of range")
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

// count reads how many items follow, each of at least itemSize bytes, so that no count can outgrow the input.
func (d *decoder) count(itemSize int) int {
	n := int(d.uint(uint64(len(d.rest) / itemSize)))
	if n*itemSize > len(d.rest) {
		d.fail("truncated")
		return 0
	}
	return n
}

// index reads a number in [from, to), stored as its distance from from.
func (d *decoder) index(from, to int) int {
	if from >= to {
		d.fail("an index is out of range")
		return 0
	}
	return from + int(d.uint(uint64(to-from-1)))
}

func (d *decoder) take(n int) []byte {
	if n > len(d.rest) {
		d.fail("truncated")
		return nil
	}
	b := d.rest[:n:n]
	d.rest = d.rest[n:]
	return b
}

func (d *decoder) string() string { return string(d.take(d.count(1))) }

func (d *decoder) link() link {
	if len(d.links) == 0 {
		d.fail("too few links")
		return link{}
	}
	l := d.links[0]
	d.links = d.links[1:]
	return l
}

func (d *decoder) optionalLink() link {
	if d.uint(1) == 0 {
		return link{}
	}
	return d.link()
}

func (d *decoder) blob() Blob { return Blob{size: int64(d.uint(MaxBlobSize)), root: d.optionalLink()} }
