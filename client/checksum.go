package client

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"regexp"
)

// TimesAndAddresses matches what test runners print anew at each run: durations, the rules that pytest fits around one, and objects' addresses.
const TimesAndAddresses = `\b\d+\.\d+ ?m?s\b( \(\d+:\d\d:\d\d\))?|^=+ | =+$| at 0x[0-9a-f]+`

// WithReplayIgnoring has a replay compare the output of commands that have ended without what the pattern matches in each line.
// It is off, as only a trainer knows which differences are harmless. It lets rollouts that have run their tests be replayed, and costs
// a search of all output. Turn it on if you use Recover. See journal/recover.md.
func WithReplayIgnoring(pattern *regexp.Regexp) Option {
	return func(c *Client) { c.replayIgnores = pattern }
}

// A checksum stands for an output.
type checksum struct {
	length uint64
	crc    uint32
}

func (c *checksum) add(p []byte) {
	c.length, c.crc = c.length+uint64(len(p)), crc32.Update(c.crc, crc32.IEEETable, p)
}

// longestLine is where a line is cut, to be searched in pieces.
const longestLine = 1 << 20

// WithReplayIgnoring applies to a command's output, and to a read, up to these sizes. A search is far slower than either.
const longestSearchedOutput, longestSearchedRead = 16 << 20, 4 << 20

// sums has the checksum of an output so far, and that of its whole lines without what is ignored.
type sums struct {
	exact, lines checksum
	ignored      *regexp.Regexp
	// most is the length beyond which nothing is ignored. Zero is that of an output.
	most uint64
	line []byte
}

func (s *sums) add(p []byte) {
	if s.exact.add(p); s.exact.length > cmp.Or(s.most, longestSearchedOutput) {
		s.ignored = nil
	}
	for s.ignored != nil && len(p) > 0 {
		part, _, ends := bytes.Cut(p[:min(len(p), longestLine-len(s.line))], []byte{'\n'})
		if s.line, p = append(s.line, part...), p[len(part):]; ends || len(s.line) == longestLine {
			s.lines, s.line = s.final(), s.line[:0]
		}
		if ends {
			s.lines.add(p[:1])
			p = p[1:]
		}
	}
}

// final is for an output that has ended.
func (s *sums) final() checksum {
	if s.ignored == nil {
		return s.exact
	}
	all := s.lines
	all.add(s.ignored.ReplaceAllLiteral(s.line, nil))
	return all
}
