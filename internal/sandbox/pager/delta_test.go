package pager

import "testing"

func FuzzParseDeltas(f *testing.F) {
	page := make([]byte, pageSize)
	page[0], page[pageSize-1] = 1, 2
	f.Add(encodeDelta(page, zeroPage[:]))
	f.Add([]byte{14, 0, 0, 2, 1, 0, 1, 2, 3, 4, 5, 6, 7, 8}) // a word past the end
	f.Add([]byte{6, 0, 0, 0, 1, 0})
	f.Add([]byte{0, 0})
	f.Fuzz(func(_ *testing.T, data []byte) {
		deltas, _ := ParseDeltas([]Range{pageAt(0)}, data)
		for _, d := range deltas {
			d.Apply(make([]byte, pageSize))
		}
	})
}
