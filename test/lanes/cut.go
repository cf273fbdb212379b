package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"sort"
	"strconv"
	"strings"
)

const (
	durationsFile = "test/lanes/durations.txt"
	// usualSeconds is assumed of a test that the file leaves out. It leaves out those of under twice that.
	usualSeconds = 3
)

// durations has the seconds that the slower tests take, by id. They only balance the lanes.
type durations map[string]int

func readDurations() (durations, error) {
	text, err := os.ReadFile(durationsFile)
	times := durations{}
	for line := range strings.Lines(string(text)) {
		seconds, id, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		if times[id], err = strconv.Atoi(seconds); err != nil {
			return nil, fmt.Errorf("%s: %w", durationsFile, err)
		}
	}
	return times, err
}

func (d durations) of(t test) int { return cmp.Or(d[t.id()], usualSeconds) }

func (d durations) write(results []result) error {
	for _, r := range results {
		for id, seconds := range r.seconds {
			if d[id] = int(seconds); seconds < 2*usualSeconds {
				delete(d, id)
			}
		}
	}
	var text []byte
	for _, id := range slices.Sorted(maps.Keys(d)) {
		text = fmt.Appendln(text, d[id], id)
	}
	return os.WriteFile(durationsFile, text, 0o644)
}

// cut shares each suite's tests out among its lanes, and returns the widest lanes first, and of those the longest.
// The narrow ones then fill what is left.
func cut(tests []test, times durations) (lanes []*lane) {
	for _, s := range suites {
		own := slices.DeleteFunc(slices.Clone(tests), func(t test) bool { return t.suite != s })
		parts := evenParts(own, s.lanes, times.of)
		for i, part := range parts {
			l := &lane{name: s.name, suite: s, tests: part, expected: sum(part, times.of)}
			if len(parts) > 1 {
				l.name += fmt.Sprint(".", i+1)
			}
			lanes = append(lanes, l)
		}
	}
	slices.SortStableFunc(lanes, func(a, b *lane) int { return cmp.Or(b.suite.cores-a.suite.cores, b.expected-a.expected) })
	return lanes
}

// evenParts cuts items into at most n runs, of which the heaviest is as light as can be.
// Neighbours stay together, since they share a process, and often a cluster.
func evenParts[T any](items []T, n int, weight func(T) int) [][]T {
	fill := func(limit int) (parts [][]T) {
		for rest := items; len(rest) > 0; {
			count, load := 1, weight(rest[0])
			for count < len(rest) && load+weight(rest[count]) <= limit {
				load += weight(rest[count])
				count++
			}
			parts, rest = append(parts, rest[:count]), rest[count:]
		}
		return parts
	}
	return fill(sort.Search(sum(items, weight), func(limit int) bool { return len(fill(limit)) <= n }))
}

func sum[T any](items []T, weight func(T) int) (total int) {
	for _, item := range items {
		total += weight(item)
	}
	return total
}
