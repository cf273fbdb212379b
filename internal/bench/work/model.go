package work

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
)

// pageID names generated content.
type pageID struct {
	salt salt
	n    int
}

// model is what a rollout has changed in its task. Each method that adds to a
// script also applies the change, and works out what the script must print.
type model struct {
	task       *Task
	heap, data map[int]pageID
	lines      map[int]map[int]string // by file, then by line
	writes     int                    // requests that dirtied the heap
}

func (m *model) clone() model {
	c := model{m.task, maps.Clone(m.heap), maps.Clone(m.data), map[int]map[int]string{}, m.writes}
	for n, lines := range m.lines {
		c.lines[n] = maps.Clone(lines)
	}
	return c
}

func (m *model) heapPages() int { return m.task.job.Heap / PageSize }

func (m *model) file(n int) []byte {
	text := m.task.file(n)
	for i, edited := range m.lines[n] {
		copy(text[i*lineSize:], edited)
	}
	return text
}

func (m *model) pageSum(pages []int) [sha256.Size]byte {
	var all []byte
	for _, n := range pages {
		id, dirty := m.heap[n]
		if !dirty {
			id = pageID{m.task.heap, n}
		}
		all = id.salt.appendPage(all, id.n)
	}
	return sha256.Sum256(all)
}

func numbers(pages []int) string { return strings.Trim(fmt.Sprint(pages), "[]") }

func (m *model) answer(s *script, pages []int, file int) {
	s.ask("sum %s", numbers(pages))
	s.prints("%x\n", m.pageSum(pages))
	m.read(s, file)
}

func (m *model) read(s *script, n int) {
	s.run("cat repo/%s", filePath(n))
	s.prints("%s", m.file(n))
}

func (m *model) grep(s *script, needle string) {
	count := 0
	for n, file := range m.task.contents().files {
		if m.lines[n] != nil {
			file = m.file(n)
		}
		count += bytes.Count(file, []byte(needle))
	}
	s.run("{ grep -raFo '%s' repo/src || [ $? = 1 ]; } | wc -l", needle)
	s.prints("%d\n", count)
}

func (m *model) edit(s *script, n, at int, mark uint64) {
	if m.lines[n] == nil {
		m.lines[n] = map[int]string{}
	}
	m.lines[n][at] = fmt.Sprintf("%04d edited to %016x", at, mark)
	s.run("sed -i '%ds/.*/%s/' repo/%s; sha256sum <repo/%[3]s", at+1, m.lines[n][at], filePath(n))
	s.prints("%x  -\n", sha256.Sum256(m.file(n)))
}

func (m *model) writeData(s *script, at int, id pageID) {
	m.data[at] = id
	s.writePage("data.bin", at, id.salt.appendPage(nil, id.n))
}

// dirty writes pages first to first+count of a salt, scattered, and then sums some.
func (m *model) dirty(s *script, from salt, first, count int, pages []int) {
	for n := first; n < first+count; n++ {
		m.heap[from.scatter(n, m.heapPages())] = pageID{from, n}
	}
	m.writes++
	s.ask("dirty %d %d %d %s", from, first, count, numbers(pages))
	s.prints("%d %x\n", m.writes, m.pageSum(pages))
}

func (m *model) git(s *script) {
	s.run("git -C repo status --porcelain; git -C repo diff -U0 | sed -n '/^[-+][0-9]/p'")
	files := slices.Sorted(maps.Keys(m.lines))
	for _, n := range files {
		s.prints(" M %s\n", filePath(n))
	}
	for _, n := range files {
		old, added := m.task.file(n), ""
		for _, i := range slices.Sorted(maps.Keys(m.lines[n])) {
			s.prints("-%s\n", line(old, i))
			// Neighbouring lines make one hunk, with its removals first.
			if added += "+" + m.lines[n][i] + "\n"; m.lines[n][i+1] == "" {
				s.prints("%s", added)
				added = ""
			}
		}
	}
}

func (m *model) tests(s *script) {
	crc := crc32.NewIEEE()
	for n := 0; n < min(filesPerDir, len(m.task.sizes)); n += 2 {
		crc.Write(m.file(n))
	}
	s.run("(cd repo; python3 run_tests.py %d %d %d)", m.task.packages.number, packagesPerSet, testRounds)
	s.prints("%ssources %d\n", m.task.packages.verdict(), crc.Sum32())
}

// digests takes the SHA-256 of the heap, the repository and the data file.
func (m *model) digests(s *script) {
	base := m.task.contents()
	s.ask("all")
	s.prints("%d %x\n", m.writes, overlaySum(base.heap, m.heap))
	listing := sha256.New()
	for n, sum := range base.sums {
		if m.lines[n] != nil {
			sum = sha256.Sum256(m.file(n))
		}
		_, _ = fmt.Fprintf(listing, "%x  repo/%s\n", sum, filePath(n))
	}
	s.run("find repo/src -type f | sort | xargs sha256sum | sha256sum; sha256sum <data.bin")
	s.prints("%x  -\n%x  -\n", listing.Sum(nil), overlaySum(base.data, m.data))
}

func overlaySum(base []byte, changed map[int]pageID) []byte {
	digest, done := sha256.New(), 0
	var page []byte
	for _, n := range slices.Sorted(maps.Keys(changed)) {
		page = changed[n].salt.appendPage(page[:0], changed[n].n)
		digest.Write(base[done : n*PageSize])
		digest.Write(page)
		done = (n + 1) * PageSize
	}
	digest.Write(base[done:])
	return digest.Sum(nil)
}
