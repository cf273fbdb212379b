package work

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha3"
	"encoding/binary"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"strings"
	"sync"
	"weak"
)

// Text is made of lines of one length, each a phrase chosen by one random byte.
const lineSize = 32

var words = strings.Fields(`the of and to in is for with as on if else return value error state page file tree task
	node list index cache read write open close start stop parent child memory disk hash chunk host fork self none`)

// phrases holds 256 lines. Sandboxes get a copy, to generate the same pages.
var phrases = func() []byte {
	rng := rand.New(rand.NewPCG(1, 2))
	var all []byte
	for range 256 {
		var line []byte
		for len(line) < lineSize {
			line = append(append(line, words[rng.IntN(len(words))]...), ' ')
		}
		all = append(append(all, line[:lineSize-2]...), ".\n"...)
	}
	return all
}()

// salt names an endless supply of bytes and choices.
type salt uint64

// of derives an unrelated salt.
func (s salt) of(what string, n int) salt {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %s %d", s, what, n))
	return salt(binary.LittleEndian.Uint64(sum[:]))
}

func (s salt) rng() *rand.Rand { return rand.New(rand.NewPCG(uint64(s), 0)) }

// random returns the nth stream of s. SHAKE is the one fast generator in both standard libraries.
func (s salt) random(n, size int) []byte {
	return sha3.SumSHAKE128(fmt.Appendf(nil, "%d %d", s, n), size)
}

func appendText(dst, picks []byte) []byte {
	for _, pick := range picks {
		dst = append(dst, phrases[int(pick)*lineSize:][:lineSize]...)
	}
	return dst
}

func (s salt) text(n, size int) []byte {
	return appendText(make([]byte, 0, size), s.random(n, size/lineSize))
}

// appendPage adds the nth page of s: half random, half text. guest/server.py has its twin.
func (s salt) appendPage(dst []byte, n int) []byte {
	const half = PageSize / 2
	random := s.random(n, half+half/lineSize)
	return appendText(append(dst, random[:half]...), random[half:])
}

func (s salt) pages(size int) []byte {
	all := make([]byte, 0, size)
	for n := range size / PageSize {
		all = s.appendPage(all, n)
	}
	return all
}

// scatter is a permutation of a power of two of pages. guest/server.py has its twin.
func (s salt) scatter(n, pages int) int {
	mask, shift := uint64(pages-1), bits.Len(uint(pages))/2
	x := uint64(n)
	for round := range 3 {
		x = (x + uint64(s)>>(20*round)) & mask * 40503 & mask
		x ^= x >> shift
	}
	return int(x)
}

// sizes splits total into pairs of equal, uneven, whole-line sizes: a text file and a random one.
func (s salt) sizes(files Files) []int {
	rng, sizes := s.rng(), make([]int, 0, files.Count)
	left := files.Bytes / lineSize / 2
	for pairs := files.Count / 2; pairs > 0; pairs-- {
		lines := left
		if pairs > 1 {
			lines = max(1, int(float64(left/pairs)*(0.25+1.5*rng.Float64())))
		}
		left -= lines
		sizes = append(sizes, lines*lineSize, lines*lineSize)
	}
	return sizes
}

// shared builds a large value when it is needed, and keeps it only while somebody uses it.
type shared[T any] struct {
	mu    sync.Mutex
	value weak.Pointer[T]
}

func (s *shared[T]) get(build func() *T) *T {
	s.mu.Lock()
	defer s.mu.Unlock()
	value := s.value.Value()
	if value == nil {
		value = build()
		s.value = weak.Make(value)
	}
	return value
}

func line(file []byte, n int) []byte {
	return bytes.TrimSuffix(file[n*lineSize:][:lineSize], []byte("\n"))
}
