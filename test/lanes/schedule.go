package main

import (
	"context"
	"slices"

	"golang.org/x/sys/unix"
)

// A seat is a set of cores, with the lanes that run on them. No two seats have a core in common.
type seat struct {
	cores []int
	lanes []*lane
}

// use returns the part of its cores that its lanes take. A lane that is not quiet takes them all.
func (s *seat) use() (total float64) {
	for _, l := range s.lanes {
		if l.kind != quiet {
			return 1
		}
		total += l.use
	}
	return total
}

// A pool hands out cores.
type pool struct {
	size  int
	free  []int
	seats []*seat
}

func newPool(cores []int) *pool { return &pool{size: len(cores), free: cores} }

// place seats the first of the waiting lanes that can start now, and returns its index, or -1.
// Free cores go only to the first of all, or a wide lane would be left to the end.
func (p *pool) place(waiting []*lane) (int, *seat) {
	if len(waiting) == 0 {
		return -1, nil
	}
	if want := min(waiting[0].suite.cores, p.size); want <= len(p.free) {
		s := &seat{cores: slices.Clone(p.free[:want]), lanes: []*lane{waiting[0]}}
		p.free, p.seats = p.free[want:], append(p.seats, s)
		return 0, s
	}
	for i, l := range waiting {
		var emptiest *seat
		for _, s := range p.seats {
			const rounding = 1e-9
			fits := l.kind == quiet && len(s.cores) == min(l.suite.cores, p.size) && s.use()+l.use <= mostUse+rounding
			if fits && (emptiest == nil || s.use() < emptiest.use()) {
				emptiest = s
			}
		}
		if emptiest != nil {
			emptiest.lanes = append(emptiest.lanes, l)
			return i, emptiest
		}
	}
	return -1, nil
}

func (p *pool) leave(s *seat, l *lane) {
	s.lanes = slices.DeleteFunc(s.lanes, func(other *lane) bool { return other == l })
	if len(s.lanes) == 0 {
		p.seats = slices.DeleteFunc(p.seats, func(other *seat) bool { return other == s })
		p.free = slices.Sorted(slices.Values(slices.Concat(p.free, s.cores)))
	}
}

// schedule runs the lanes in order as there is room for them, and those of the kind last once all others have ended.
func schedule(ctx context.Context, lanes []*lane) (results []result, err error) {
	cores, err := ownCores()
	if err != nil {
		return nil, err
	}
	for _, late := range []bool{false, true} {
		waiting := slices.DeleteFunc(slices.Clone(lanes), func(l *lane) bool { return (l.kind == last) != late })
		results = append(results, runAll(ctx, newPool(cores), waiting)...)
	}
	return results, ctx.Err()
}

func runAll(ctx context.Context, p *pool, waiting []*lane) (results []result) {
	ended := make(chan func())
	for {
		if ctx.Err() != nil {
			waiting = nil
		}
		i, s := p.place(waiting)
		switch {
		case s != nil:
			l := waiting[i]
			waiting = slices.Delete(waiting, i, i+1)
			go func() {
				r := l.run(ctx, s.cores)
				ended <- func() {
					p.leave(s, l)
					results = append(results, r)
				}
			}()
		case len(p.seats) > 0:
			(<-ended)()
		default:
			return results
		}
	}
}

func ownCores() (cores []int, err error) {
	var set unix.CPUSet
	err = unix.SchedGetaffinity(0, &set)
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, err
}
