package chunk

import (
	"crypto/sha256"
	"fmt"
	"testing"
)

func BenchmarkHash(b *testing.B) {
	for _, size := range []int{4 << 10, 64 << 10} {
		data := make([]byte, size)
		for name, sum := range map[string]func(){"blake3": func() { Sum(data) }, "sha256": func() { sha256.Sum256(data) }} {
			b.Run(fmt.Sprintf("%s/%d", name, size), func(b *testing.B) {
				b.SetBytes(int64(size))
				for b.Loop() {
					sum()
				}
			})
		}
	}
}
