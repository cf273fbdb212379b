package pager

import (
	"bytes"
	"errors"
	"slices"
)

// A delta says how a page differs from the base's. It is its own length, and then runs of changed words: the index
// of the first, their number, and the words. Those three numbers take two bytes each.
const (
	// maxDelta is the largest that stays in memory: a sixteenth of a page.
	maxDelta    = 256
	wordSize    = 8
	deltaHeader = 2
	runHeader   = 4
)

// A Delta is that of the page at an address.
type Delta struct {
	Addr  uint64
	bytes []byte
}

// Apply turns the page that the Delta was made against into the one that it stands for.
func (d Delta) Apply(page []byte) { applyDelta(page, d.bytes) }

var errBadDelta = errors.New("a malformed delta")

// ParseDeltas takes the Patched and Deltas of some Contents, and does not trust them.
func ParseDeltas(patched []Range, data []byte) (deltas []Delta, err error) {
	var pages uint64
	for _, r := range patched {
		pages += r.Size() / pageSize
	}
	deltas = slices.Grow(deltas, int(min(pages, uint64(len(data)/deltaHeader))))
	for _, r := range patched {
		for addr := r.Start; addr < r.End; addr += pageSize {
			if len(data) < deltaHeader {
				return nil, errBadDelta
			}
			size := int(le.Uint16(data))
			if size < deltaHeader || size > min(maxDelta, len(data)) || !validRuns(data[deltaHeader:size]) {
				return nil, errBadDelta
			}
			deltas, data = append(deltas, Delta{addr, data[:size]}), data[size:]
		}
	}
	if len(data) > 0 {
		return nil, errBadDelta
	}
	return deltas, nil
}

func validRuns(runs []byte) bool {
	for len(runs) >= runHeader {
		at, size := int(le.Uint16(runs))*wordSize, int(le.Uint16(runs[2:]))*wordSize
		if at+size > pageSize || runHeader+size > len(runs) {
			return false
		}
		runs = runs[runHeader+size:]
	}
	return len(runs) == 0
}

// encodeDelta returns nil if the pages differ too much.
func encodeDelta(page, base []byte) []byte {
	const line = 64
	var room [maxDelta]byte
	delta := room[:deltaHeader]
	differs := func(at int) bool { return le.Uint64(page[at:]) != le.Uint64(base[at:]) }
	for at := 0; at < pageSize; {
		if at%line == 0 && bytes.Equal(page[at:at+line], base[at:at+line]) {
			at += line
			continue
		}
		if !differs(at) {
			at += wordSize
			continue
		}
		end := at
		for end < pageSize && end-at < maxDelta && differs(end) {
			end += wordSize
		}
		if len(delta)+runHeader+end-at > maxDelta {
			return nil
		}
		delta = le.AppendUint16(delta, uint16(at/wordSize))
		delta = le.AppendUint16(delta, uint16((end-at)/wordSize))
		delta = append(delta, page[at:end]...)
		at = end
	}
	le.PutUint16(delta, uint16(len(delta)))
	return bytes.Clone(delta)
}

// applyDelta turns the base's page into the one that a delta was made from.
func applyDelta(page, delta []byte) {
	for runs := delta[deltaHeader:]; len(runs) > 0; {
		at := int(le.Uint16(runs)) * wordSize
		size := int(le.Uint16(runs[2:])) * wordSize
		copy(page[at:], runs[runHeader:][:size])
		runs = runs[runHeader+size:]
	}
}

// delta returns that of an entry of the kind asDelta.
func (l *leaf) delta(e entry) []byte {
	rest := l.deltas[e.value():]
	return rest[:le.Uint16(rest)]
}
