package snapshot

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

const benchHeap = 128 << 20

func BenchmarkFirstSave(b *testing.B) {
	heap := generate(1, benchHeap)
	var capturing time.Duration
	b.SetBytes(benchHeap)
	for b.Loop() {
		r, began := newRig(b), time.Now()
		e := Edit(nil, r.sink, Blob{})
		check(e.Write(ctx, 0, heap))
		m := &Manifest{Memory: []Blob{must(e.Finish(ctx))}}
		capturing += time.Since(began)
		r.save(m)
		check(r.sink.Close())
	}
	b.ReportMetric(capturing.Seconds()*1000/float64(b.N), "capture-ms")
}

// BenchmarkShape compares ways to cut memory into chunks, on a heap of which 256 scattered pages change between
// snapshots. The fixed sizes are had by writing in pieces of that size.
func BenchmarkShape(b *testing.B) {
	for _, shape := range []struct {
		name         string
		first, later int64
	}{{"fixed4K", PageSize, PageSize}, {"fixed64K", SlotSize, SlotSize}, {"extents", SlotSize, PageSize}} {
		b.Run(shape.name, func(b *testing.B) {
			r, heap := newRig(b), generate(1, benchHeap)
			e := Edit(r.cache, r.sink, Blob{})
			for off := int64(0); off < benchHeap; off += shape.first {
				check(e.Write(ctx, off, heap[off:off+shape.first]))
			}
			root, whole := r.save(&Manifest{Memory: []Blob{must(e.Finish(ctx))}})
			var capturing, saving time.Duration
			var stored int64
			for b.Loop() {
				m, fresh := must(Open(ctx, r.cache, root)), generate(rand.Uint64(), 256*PageSize)
				began := time.Now()
				e := Edit(r.cache, r.sink, m.Memory[0])
				for i := range 256 {
					off := rand.Int64N(benchHeap/PageSize) * PageSize
					copy(heap[off:off+PageSize], fresh[i*PageSize:])
					off -= off % shape.later
					check(e.Write(ctx, off, heap[off:off+shape.later]))
				}
				m.Memory[0] = must(e.Finish(ctx))
				captured := time.Now()
				var n int64
				root, n = r.save(m, root)
				capturing, saving, stored = capturing+captured.Sub(began), saving+time.Since(captured), stored+n
			}
			cold, began := r.cold(), time.Now()
			if !bytes.Equal(contents(cold, must(Open(ctx, cold, root)).Memory[0]), heap) {
				b.Fatal("wrong bytes")
			}
			b.ReportMetric(time.Since(began).Seconds()*1000, "read-all-ms")
			cold = r.cold()
			memory := must(Open(ctx, cold, root)).Memory[0]
			for range 4 {
				must(memory.ReadAt(ctx, cold, make([]byte, PageSize), rand.Int64N(benchHeap/PageSize)*PageSize))
			}
			b.ReportMetric(float64(r.store.reads.Load()), "4-pages-requests")
			b.ReportMetric(float64(r.store.bytes.Load()>>10), "4-pages-KiB")
			b.ReportMetric(float64(whole>>10), "first-KiB")
			b.ReportMetric(float64(stored>>10)/float64(b.N), "stored-KiB")
			b.ReportMetric(capturing.Seconds()*1000/float64(b.N), "capture-ms")
			b.ReportMetric(saving.Seconds()*1000/float64(b.N), "save-ms")
		})
	}
}

// BenchmarkDepth opens a snapshot cold and reads four pages, after 1,000 pages have changed in so many snapshots.
func BenchmarkDepth(b *testing.B) {
	for _, depth := range []int{1, 1000} {
		b.Run(fmt.Sprint(depth), func(b *testing.B) {
			r, heap := newRig(b), generate(1, benchHeap)
			root, _ := r.save(&Manifest{Memory: []Blob{r.blob(heap)}})
			var stored int64
			for i := range depth {
				m := must(Open(ctx, r.cache, root))
				m.Memory[0] = r.scatter(m.Memory[0], heap, uint64(2+i), 1000/depth)
				root, stored = r.save(m, root)
			}
			var requests int64
			for b.Loop() {
				cold := r.cold()
				memory := must(Open(ctx, cold, root)).Memory[0]
				for range 4 {
					must(memory.ReadAt(ctx, cold, make([]byte, PageSize), rand.Int64N(benchHeap/PageSize)*PageSize))
				}
				requests += r.store.reads.Load()
			}
			b.ReportMetric(float64(requests)/float64(b.N), "requests")
			b.ReportMetric(float64(len(root.Marshal())), "root-bytes")
			b.ReportMetric(float64(stored), "last-save-bytes")
		})
	}
}

// BenchmarkSaveAgain saves a sandbox that runs on, and so builds on its own capture and not on what was saved.
func BenchmarkSaveAgain(b *testing.B) {
	r, heap := newRig(b), generate(1, benchHeap)
	memory := r.scatter(r.blob(heap), heap, 2, 12_000)
	root, _ := r.save(&Manifest{Memory: []Blob{memory}})
	var capturing time.Duration
	for b.Loop() {
		began := time.Now()
		memory = r.scatter(memory, heap, rand.Uint64(), 256)
		capturing += time.Since(began)
		root, _ = r.save(&Manifest{Memory: []Blob{memory}}, root)
	}
	b.ReportMetric(capturing.Seconds()*1000/float64(b.N), "capture-ms")
}
