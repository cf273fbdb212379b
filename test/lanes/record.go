package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

const (
	recordFile = "test/lanes/durations.txt"
	// briefSeconds is assumed of a test that the record leaves out, in a suite that shares no cores. It leaves out those of under twice that.
	briefSeconds = 1
	// unknownSeconds is assumed of one in a suite that does. There the record has every test, and a new one gets cores of its own.
	unknownSeconds = 15
)

// A cost is what a test took. Tests that ran in parallel have equal shares of that time.
type cost struct {
	// wall and cpu are in seconds, and count every process that the test has started.
	wall, cpu float64
	// peak is the most cores that it kept busy for peakSpan.
	peak float64
}

// A record has the tests' costs by id. Its lines are "WALL CPU PEAK ID". It only decides where and when tests run.
type record map[string]cost

func readRecord() (record, error) {
	text, err := os.ReadFile(recordFile)
	costs := record{}
	for line := range strings.Lines(string(text)) {
		var c cost
		fields := strings.SplitN(strings.TrimSuffix(line, "\n"), " ", 4)
		if _, err := fmt.Sscan(line, &c.wall, &c.cpu, &c.peak); err != nil || len(fields) < 4 {
			return nil, fmt.Errorf("%s: cannot read %q", recordFile, line)
		}
		costs[fields[3]] = c
	}
	return costs, err
}

// of returns a test's cost. One that is not known is taken to fill its cores.
func (r record) of(t test) cost {
	if c, known := r[t.id()]; known {
		return c
	}
	wall, cores := float64(briefSeconds), float64(t.suite.cores)
	if t.suite.shares() {
		wall = unknownSeconds
	}
	return cost{wall, wall * cores, cores}
}

// learn takes in what the lanes have measured.
func (r record) learn(results []result) {
	for _, result := range results {
		for t, c := range result.costs {
			r[t.id()] = c
			if !t.suite.shares() && c.wall < 2*briefSeconds {
				delete(r, t.id())
			}
		}
	}
}

// format returns the record's lines, each after prefix.
func (r record) format(prefix string) (text []byte) {
	for _, id := range slices.Sorted(maps.Keys(r)) {
		text = fmt.Appendf(text, "%s%.1f %.1f %.1f %s\n", prefix, r[id].wall, r[id].cpu, r[id].peak, id)
	}
	return text
}
