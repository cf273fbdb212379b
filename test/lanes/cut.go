package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
)

// partSeconds is the length of a lane in a suite that shares cores. Shorter ones pack better, and each starts a process and a cluster.
const partSeconds = 75

// cut shares each suite's tests out among lanes, and returns the widest lanes first, and of those the longest.
// The narrow ones then fill what is left. The linters come before all, as their failures are the quickest to mend.
func cut(tests []test, costs record) (lanes []*lane) {
	tenths := func(t test) int { return int(math.Ceil(10 * costs.of(t).wall)) }
	for _, s := range suites {
		var own []*lane
		for _, k := range []kind{quiet, alone, last} {
			alike := slices.DeleteFunc(slices.Clone(tests), func(t test) bool { return t.suite != s || kindOf(t, costs.of(t)) != k })
			parts := fill(alike, 10*partSeconds, tenths)
			if !s.shares() {
				parts = evenParts(alike, s.lanes, tenths)
			}
			for _, part := range parts {
				own = append(own, newLane(part, k, costs))
			}
		}
		for i := 0; len(own) > 1 && i < len(own); i++ {
			own[i].name += fmt.Sprint(".", i+1)
		}
		lanes = append(lanes, own...)
	}
	width := func(l *lane) int {
		if l.suite.name == "lint" {
			return math.MaxInt
		}
		return l.suite.cores
	}
	slices.SortStableFunc(lanes, func(a, b *lane) int {
		return cmp.Or(cmp.Compare(width(b), width(a)), cmp.Compare(b.expected, a.expected))
	})
	return lanes
}

func newLane(tests []test, k kind, costs record) *lane {
	l := &lane{name: tests[0].suite.name, suite: tests[0].suite, tests: tests, kind: k}
	cpu := 0.0
	for _, t := range tests {
		l.expected += costs.of(t).wall
		cpu += costs.of(t).cpu
	}
	l.use = max(cpu/max(l.expected, 1)/float64(l.suite.cores), leastUse)
	return l
}

// evenParts cuts items into at most n runs, of which the heaviest is as light as can be.
func evenParts[T any](items []T, n int, weight func(T) int) [][]T {
	limit := sort.Search(sum(items, weight), func(limit int) bool { return len(fill(items, limit, weight)) <= n })
	return fill(items, limit, weight)
}

// fill cuts items into runs that weigh at most limit, or have one item.
// Neighbours stay together, since they share a process, and often a cluster.
func fill[T any](items []T, limit int, weight func(T) int) (parts [][]T) {
	for len(items) > 0 {
		count, load := 1, weight(items[0])
		for count < len(items) && load+weight(items[count]) <= limit {
			load += weight(items[count])
			count++
		}
		parts, items = append(parts, items[:count]), items[count:]
	}
	return parts
}

func sum[T any](items []T, weight func(T) int) (total int) {
	for _, item := range items {
		total += weight(item)
	}
	return total
}
