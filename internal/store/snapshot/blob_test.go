package snapshot

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/iotest"

	"pgregory.net/rapid"

	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot/snapshottest"
)

// model is a blob as plain bytes. Only windows around the edges of nodes are ever written.
type model struct {
	size    int64
	windows map[int64][]byte
}

const window = 3 * SlotSize

var windowStarts = []int64{0, span(0) - SlotSize, 5 * span(0), span(1) - SlotSize, span(2) - 2*SlotSize, MaxBlobSize - window}

func (m model) clone() model {
	windows := map[int64][]byte{}
	for _, start := range windowStarts {
		windows[start] = make([]byte, window)
		copy(windows[start], m.windows[start])
	}
	return model{m.size, windows}
}

func (m model) copyFrom(src model, from, to int64) {
	for start, data := range m.windows {
		if a, b := max(from-start, 0), min(to-start, window); a < b {
			copy(data[a:b], src.windows[start][a:b])
		}
	}
}

func drawOffset(t *rapid.T) (start, within int64) {
	grain := rapid.SampledFrom([]int64{1, PageSize, SlotSize}).Draw(t, "grain")
	return rapid.SampledFrom(windowStarts).Draw(t, "window"), grain * rapid.Int64Range(0, window/grain).Draw(t, "offset")
}

func drawRange(t *rapid.T) (from, to int64) {
	a, i := drawOffset(t)
	b, j := drawOffset(t)
	return min(a+i, b+j), max(a+i, b+j)
}

func (m model) compare(t *rapid.T, r Reader, b Blob) {
	if b.Size() != m.size {
		t.Fatalf("size %d, want %d", b.Size(), m.size)
	}
	ranges := must(b.DataRanges(ctx, r, 0, MaxBlobSize))
	var total, at int64
	for _, x := range ranges {
		if must(b.NextData(ctx, r, at)) != x.Offset || must(b.NextHole(ctx, r, x.Offset)) != x.End() {
			t.Fatalf("seeking disagrees with %v", x)
		}
		total, at = total+x.Length, x.End()
	}
	if total != b.DataBytes() || must(b.NextData(ctx, r, at)) != b.Size() {
		t.Fatalf("%d bytes of data, reported as %d", total, b.DataBytes())
	}
	for start, want := range m.windows {
		got := bytes.Repeat([]byte{1}, window)
		n, err := b.ReadAt(ctx, r, got, start)
		if want = want[:min(max(m.size-start, 0), window)]; !bytes.Equal(got[:n], want) || (n < window) != errors.Is(err, io.EOF) {
			t.Fatalf("wrong bytes at %d: read %d, %v", start, n, err)
		}
	}
}

func TestBlobMatchesPlainBytes(t *testing.T) {
	noise := generate(1, 2*window)
	rapid.Check(t, func(t *rapid.T) {
		chunks := new(snapshottest.Memory)
		empty := model{}.clone()
		m, e := empty.clone(), Edit(chunks, chunks, Blob{})
		blobs, models := []Blob{{}}, []model{empty}
		earlier := func(t *rapid.T) int { return rapid.IntRange(0, len(blobs)-1).Draw(t, "earlier") }
		write := func(t *rapid.T) {
			start, i := drawOffset(t)
			_, j := drawOffset(t)
			data := m.windows[start][min(i, j):max(i, j)]
			_, k := drawOffset(t)
			_, l := drawOffset(t)
			// What is not changed is written again as it was.
			part := m.windows[start][min(max(k, min(i, j)), max(i, j)):max(i, j)]
			if part = part[:min(int(l), len(part))]; rapid.IntRange(0, 3).Draw(t, "zeros") == 3 {
				clear(part)
			} else {
				copy(part, noise[rapid.IntRange(0, 3).Draw(t, "text"):])
			}
			if len(data) > 0 {
				m.size = max(m.size, start+max(i, j))
			}
			check(e.write(ctx, start+min(i, j), data, rapid.Bool().Draw(t, "compare")))
		}
		finish := func(t *rapid.T) {
			var b Blob
			check(b.Unmarshal(must(e.Finish(ctx)).Marshal()))
			m.compare(t, chunks, b)
			i := earlier(t)
			patched := models[i].clone()
			for _, r := range must(Diff(ctx, chunks, blobs[i], b)) {
				patched.copyFrom(m, r.Offset, r.End())
			}
			if !maps.EqualFunc(patched.windows, m.windows, bytes.Equal) {
				t.Fatal("Diff missed a change")
			}
			blobs, models = append(blobs, b), append(models, m.clone())
			if chunks.NextPack(); rapid.Bool().Draw(t, "reopen") {
				e = Edit(chunks, chunks, b)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": write, "write more": write, "finish": finish,
			"gather": func(t *rapid.T) {
				start := rapid.SampledFrom(windowStarts).Draw(t, "window")
				var runs []Range
				var data []byte
				for i, kind := range rapid.SliceOfN(rapid.SampledFrom([]string{"skip", "new", "new", "new", "same", "zeros"}), 0, window/PageSize).Draw(t, "pages") {
					page := m.windows[start][i*PageSize:][:PageSize]
					switch kind {
					case "skip":
						continue
					case "new":
						copy(page, noise[i*PageSize+rapid.IntRange(0, 3).Draw(t, "text"):])
					case "zeros":
						clear(page)
					}
					at := start + int64(i)*PageSize
					runs, data, m.size = appendRange(runs, Range{at, PageSize}), append(data, page...), max(m.size, at+PageSize)
				}
				check(e.Gather(ctx, runs, data))
			},
			"zero": func(t *rapid.T) {
				from, to := drawRange(t)
				m.copyFrom(empty, from, to)
				check(e.Zero(ctx, from, to-from))
			},
			"copy": func(t *rapid.T) {
				i := earlier(t)
				from, to := drawRange(t)
				if m.copyFrom(models[i], from, to); from < min(to, models[i].size) {
					m.size = max(m.size, min(to, models[i].size))
				}
				check(e.Copy(ctx, blobs[i], from, to-from))
			},
			"truncate": func(t *rapid.T) {
				start, i := drawOffset(t)
				m.size = start + i
				m.copyFrom(empty, m.size, MaxBlobSize)
				check(e.Truncate(ctx, m.size))
			},
		})
		finish(t)

		// Every version survives being moved out of any choice of packs, with any earlier one known.
		root := must(Write(ctx, chunks, &Manifest{Memory: blobs}))
		chunks.NextPack()
		known := must(Write(ctx, chunks, &Manifest{Memory: blobs[:earlier(t)]}))
		moved := map[pack.ID]bool{}
		for _, id := range root.Packs {
			moved[id] = rapid.Bool().Draw(t, "move")
		}
		chunks.NextPack()
		got := must(NewRewriter(chunks, chunks, func(id pack.ID) bool { return moved[id] }).Rewrite(ctx, root, known))
		if audit(chunks, got); got.Digest() != root.Digest() || slices.ContainsFunc(got.Packs, func(id pack.ID) bool { return moved[id] }) {
			t.Fatalf("moving %v out of %v gave %v", root, moved, got)
		}
		i := earlier(t)
		models[i].compare(t, chunks, must(Open(ctx, chunks, got)).Memory[i])
	})
}

func TestEditsStoreOnlyWhatChanged(t *testing.T) {
	chunks, data := new(snapshottest.Memory), generate(1, 9<<20+123)
	base := must(WriteBlob(ctx, chunks, iotest.HalfReader(bytes.NewReader(data))))
	changed := bytes.Clone(data)
	changed[5<<20]++
	for name, c := range map[string]struct {
		edit             func(*BlobEditor) error
		maxAdded, maxGot int64
	}{
		"the same bytes":  {func(e *BlobEditor) error { return e.Write(ctx, 0, data) }, 0, 16 << 10},
		"a page":          {func(e *BlobEditor) error { return e.Write(ctx, 5<<20, changed[5<<20:][:PageSize]) }, 8 << 10, 8 << 10},
		"a page, unknown": {func(e *BlobEditor) error { return e.Update(ctx, 0, changed) }, 8 << 10, 80 << 10},
		"far away":        {func(e *BlobEditor) error { return e.Write(ctx, 1<<47, data[:PageSize]) }, 5 << 10, 0},
		"cut and pasted": {func(e *BlobEditor) error {
			return errors.Join(e.Zero(ctx, 777, 8<<20), e.Copy(ctx, base, 0, 5000), e.Copy(ctx, base, 5000, 1<<40))
		}, 0, 32 << 10},
	} {
		added, read := chunks.Added(), chunks.Read()
		e := Edit(chunks, chunks, base)
		check(c.edit(e))
		b := must(e.Finish(ctx))
		if added, read = chunks.Added()-added, chunks.Read()-read; added > c.maxAdded || read > c.maxGot {
			t.Errorf("%s: stored %d bytes and read %d", name, added, read)
		}
		if diff := must(Diff(ctx, chunks, base, b)); len(diff) != int(min(c.maxAdded, 1)) || len(diff) > 0 && diff[0].Length != PageSize {
			t.Errorf("%s: differs in %v", name, diff)
		}
	}
}

func TestALogDoesNotCrumble(t *testing.T) {
	chunks, data := new(snapshottest.Memory), generate(1, 10_000)
	var b Blob
	for n := 10; n <= len(data); n += 10 {
		e := Edit(chunks, chunks, b)
		check(e.Update(ctx, 0, data[:n]))
		b = must(e.Finish(ctx))
	}
	if refs := must(b.Refs(ctx, chunks, 0, b.Size())); len(refs) > 3 || !bytes.Equal(contents(chunks, b), data) {
		t.Errorf("%d extents", len(refs))
	}
}

func TestWritesMayRunAtOnce(t *testing.T) {
	chunks, data := new(snapshottest.Memory), generate(1, 9<<20)
	e := Edit(chunks, chunks, Blob{})
	var wg sync.WaitGroup
	for off := 0; off < len(data); off += 300_001 {
		wg.Go(func() { check(e.Write(ctx, int64(off), data[off:min(off+300_001, len(data))])) })
	}
	if wg.Wait(); !bytes.Equal(contents(chunks, must(e.Finish(ctx))), data) {
		t.Error("wrong bytes")
	}
}

func TestAFailedEditCannotBeFinished(t *testing.T) {
	chunks := new(snapshottest.Memory)
	for name, edit := range map[string]func(*BlobEditor) error{
		"too far":  func(e *BlobEditor) error { return e.Write(ctx, MaxBlobSize, []byte{1}) },
		"negative": func(e *BlobEditor) error { return e.Truncate(ctx, -1) },
		"a short source": func(e *BlobEditor) error {
			_, err := e.WriteFrom(ctx, 0, iotest.ErrReader(io.ErrUnexpectedEOF))
			return err
		},
	} {
		e := Edit(chunks, chunks, Blob{})
		failed := edit(e)
		if _, err := e.Finish(ctx); failed == nil || err == nil {
			t.Errorf("%s: %v, then %v", name, failed, err)
		}
	}
}
