package api

import (
	"encoding/binary"
	"math"
)

const sketchSize = 1024

// A Sketch, as in Load.Needed, estimates the stored size of a set of distinct chunks, to about 3%,
// and merges with other hosts' sketches. Each chunk draws from its hash an
// exponential variate whose rate is its length. The least of such variates has
// the sum of their rates, and a repeated chunk changes nothing. A Sketch holds
// the reciprocal of the least in each of its buckets, so that zero is empty.
type Sketch []float32

// Add counts a chunk.
func (s *Sketch) Add(hash [32]byte, length uint32) {
	if *s == nil {
		*s = make(Sketch, sketchSize)
	}
	bucket := &(*s)[binary.LittleEndian.Uint32(hash[:])%sketchSize]
	uniform := (float64(binary.LittleEndian.Uint32(hash[4:])) + 0.5) / (1 << 32)
	*bucket = max(*bucket, float32(float64(length)/-math.Log(uniform)))
}

// Merge adds the chunks of other to s.
func (s *Sketch) Merge(other Sketch) {
	if len(other) != sketchSize {
		return
	}
	if *s == nil {
		*s = make(Sketch, sketchSize)
	}
	for i, value := range other {
		(*s)[i] = max((*s)[i], value)
	}
}

// Bytes returns the estimate. It is too low for sets of under some ten thousand
// chunks, and zero if a bucket is empty.
func (s Sketch) Bytes() float64 {
	if len(s) == 0 {
		return 0
	}
	sum := 0.0
	for _, value := range s {
		sum += 1 / float64(value)
	}
	return sketchSize * (sketchSize - 1) / sum
}
