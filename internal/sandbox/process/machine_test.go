package process

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"
)

func TestCPUMap(t *testing.T) {
	set := func(cpus ...int) (s unix.CPUSet) {
		for _, cpu := range cpus {
			s.Set(cpu)
		}
		return s
	}
	for _, c := range []struct {
		name         string
		count        int
		host         unix.CPUSet
		wanted       []int
		actual       unix.CPUSet
		shownInstead []int
	}{
		{name: "all are all", count: 2, host: set(0, 1, 2, 3, 4), wanted: []int{0, 1}, actual: set(0, 1, 2, 3, 4)},
		{name: "one is a part", count: 2, host: set(0, 1, 2, 3, 4), wanted: []int{1}, actual: set(1, 3)},
		{name: "a host with gaps", count: 2, host: set(4, 6, 70, 71), wanted: []int{0}, actual: set(4, 70)},
		{name: "a smaller host", count: 4, host: set(5), wanted: []int{0, 1, 2, 3}, actual: set(5)},
		{name: "some share a core", count: 4, host: set(0, 1), wanted: []int{3}, actual: set(1), shownInstead: []int{1, 3}},
	} {
		m, want := newCPUMap(c.count, c.host), c.wanted
		if c.shownInstead != nil {
			want = c.shownInstead
		}
		if actual := m.actual(c.wanted); actual != c.actual || fmt.Sprint(m.shown(actual)) != fmt.Sprint(want) {
			t.Errorf("%s: got %x, shown as %v", c.name, actual[:2], m.shown(actual))
		}
	}
}
