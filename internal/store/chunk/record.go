package chunk

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

// A record is a chunk as a pack holds it: a codec byte and a body. No codec is zero, so a hole is never a record.
const (
	codecRaw  = 1
	codecZstd = 2
	codecS2   = 3

	// MaxRecordSize bounds a record.
	MaxRecordSize = MaxSize + 1

	minCompressSize = 128
	minSavedShare   = 16 // compression must save one part in this many to be worth decompressing on every read
	// zstd takes ten times as long as S2, mostly to give common bytes short codes. So it is kept for data
	// where that alone would save a fifth (journal/gathered-chunks.md).
	mostBitsForZstd = 6.4
)

var encoder = sync.OnceValue(func() *zstd.Encoder {
	return must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithWindowSize(128<<10), zstd.WithSingleSegment(true), zstd.WithLowerEncoderMem(true)))
})

const mostSamples = 1024

// nLogN has n times its logarithm.
var nLogN = sync.OnceValue(func() (table []float32) {
	table = make([]float32, mostSamples+1)
	for n := 1; n <= mostSamples; n++ {
		table[n] = float32(float64(n) * math.Log2(float64(n)))
	}
	return table
})

// bitsPerByte estimates the entropy of data's bytes, each taken alone.
func bitsPerByte(data []byte) float32 {
	var counts [256]uint16
	var samples int
	// An odd step does not keep to one field of a record.
	for at, step := 0, (len(data)/mostSamples+1)|1; at < len(data); at += step {
		counts[data[at]]++
		samples++
	}
	table := nLogN()
	bits := table[samples]
	for _, n := range counts {
		bits -= table[n]
	}
	return bits / float32(samples)
}

var decoder = sync.OnceValue(func() *zstd.Decoder {
	return must(zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxSize), zstd.WithDecoderConcurrency(0)))
})

func must[T any](v T, err error) T {
	if err != nil {
		panic(err) // the options are constants
	}
	return v
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// An Effort says how hard to compress.
type Effort int

// The efforts.
const (
	None  Effort = iota
	Quick        // for what lasts minutes
	Full         // for the store
)

// Encode returns the record for data, as the store should have it.
func Encode(data []byte) []byte { return AppendRecord(nil, data) }

// AppendRecord appends the result of Encode to b.
func AppendRecord(b, data []byte) []byte {
	buf := buffers.Get().(*[]byte)
	defer buffers.Put(buf)
	*buf = EncodeInto(*buf, data, Full)
	return append(b, *buf...)
}

// EncodeInto returns the record for data, compressed if that pays and if it decompresses to data again.
// It overwrites room, which it may use.
func EncodeInto(room, data []byte, effort Effort) []byte {
	if effort == None || len(data) < minCompressSize {
		return append(append(room[:0], codecRaw), data...)
	}
	room = slices.Grow(room[:0], 1+s2.MaxEncodedLen(len(data)))
	var record []byte
	if effort == Full && bitsPerByte(data) <= mostBitsForZstd {
		record = encoder().EncodeAll(data, append(room, codecZstd))
	} else {
		record = append(room, codecS2)[:1+len(s2.Encode(room[1:cap(room)], data))]
	}
	if len(record) < len(data)-len(data)/minSavedShare {
		other := buffers.Get().(*[]byte)
		defer buffers.Put(other)
		*other = slices.Grow((*other)[:0], len(data))
		if back, err := decompress(*other, record); err == nil && bytes.Equal(back, data) {
			return record
		}
	}
	return EncodeInto(room, data, None)
}

// Decode returns the chunk in a record, checked against h. The result may share memory with record.
func Decode(h Hash, record []byte) ([]byte, error) { return DecodeInto(nil, h, record) }

// DecodeInto is Decode with an empty slice whose capacity it may use.
func DecodeInto(room []byte, h Hash, record []byte) ([]byte, error) {
	data, err := decompress(room, record)
	if err != nil {
		return nil, fmt.Errorf("%w: chunk %s: %w", ErrCorrupt, h, err)
	}
	if err := Verify(h, data); err != nil {
		return nil, err
	}
	return data, nil
}

func decompress(room, record []byte) ([]byte, error) {
	if len(record) == 0 {
		return nil, errors.New("empty record")
	}
	switch body := record[1:]; record[0] {
	case codecRaw:
		return body, nil
	case codecZstd:
		return decoder().DecodeAll(body, room)
	case codecS2:
		if size, err := s2.DecodedLen(body); err == nil && size > MaxSize {
			return nil, s2.ErrTooLarge
		}
		return s2.Decode(room[:cap(room)], body)
	default:
		return nil, fmt.Errorf("unknown codec %d", record[0])
	}
}
