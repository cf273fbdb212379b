package chunk

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"testing"
)

func TestRecordsCompressOnlyWhenItPays(t *testing.T) {
	noise := make([]byte, 64<<10)
	rand.Read(noise)
	for _, c := range []struct {
		data  []byte
		codec byte
	}{{noise, codecRaw}, {[]byte("short"), codecRaw}, {bytes.Repeat([]byte("text "), 9999), codecZstd}, {make([]byte, MaxSize), codecZstd}} {
		record := Encode(c.data)
		got, err := Decode(Sum(c.data), record)
		if record[0] != c.codec || err != nil || !bytes.Equal(got, c.data) {
			t.Errorf("%d bytes: codec %d, %v", len(c.data), record[0], err)
		}
	}
}

func TestEveryBitOfANodeIsChecked(t *testing.T) {
	hash, data := JoinNode([]byte("content"), []byte("annex"))
	if other, _ := JoinNode([]byte("content"), []byte("moved")); other != hash || Verify(hash, data) != nil {
		t.Fatal("a node's hash must cover its content alone")
	}
	for bit := range 8 * len(data) {
		damaged := bytes.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		if err := Verify(hash, damaged); !errors.Is(err, ErrCorrupt) {
			t.Errorf("bit %d: %v", bit, err)
		}
	}
}

func TestALeafCannotPassForANode(t *testing.T) {
	hash, data := JoinNode([]byte("content"), nil)
	if Sum([]byte("content")) == hash || Sum(data) == hash || Sum(data).IsNode() || !hash.IsNode() {
		t.Error("the kinds share a name")
	}
}

func TestDecodeRefusesABomb(t *testing.T) {
	data := make([]byte, MaxSize+1)
	if _, err := Decode(Sum(data), encoder().EncodeAll(data, []byte{codecZstd})); !errors.Is(err, ErrCorrupt) {
		t.Error(err)
	}
}

func FuzzDecode(f *testing.F) {
	text := bytes.Repeat([]byte("text "), 99)
	hash, node := JoinNode(text, text)
	f.Add(Encode(text))
	f.Add(Encode(node))
	f.Fuzz(func(t *testing.T, record []byte) {
		if data, err := Decode(Sum(text), record); err == nil && !bytes.Equal(data, text) || err != nil && !errors.Is(err, ErrCorrupt) {
			t.Errorf("%q, %v", data, err)
		}
		if _, err := Decode(hash, record); err != nil && !errors.Is(err, ErrCorrupt) {
			t.Error(err)
		}
	})
}

// Text that repeats little is saved only by short codes, and half noise only by its repeats.
func TestEachKindOfDataGetsItsEncoder(t *testing.T) {
	noise := make([]byte, 32<<10)
	rand.Read(noise)
	for name, data := range map[string][]byte{"text": fmt.Append(nil, noise), "half noise": append(noise, noise...)} {
		record := Encode(data)
		if got, err := Decode(Sum(data), record); err != nil || !bytes.Equal(got, data) || len(record) > len(data)*6/10 {
			t.Errorf("%s: %d bytes became %d: %v", name, len(data), len(record), err)
		}
	}
}
