package main

import (
	"context"
	"slices"

	"golang.org/x/sys/unix"
)

// schedule starts the lanes in order as cores come free. No two have a core in common.
func schedule(ctx context.Context, lanes []*lane) (results []result, err error) {
	free, err := ownCores()
	if err != nil {
		return nil, err
	}
	type ending struct {
		result
		cores []int
	}
	all, ended := len(free), make(chan ending)
	for running := 0; running > 0 || len(lanes) > 0 && ctx.Err() == nil; {
		if len(lanes) > 0 && ctx.Err() == nil {
			// A shorter lane does not go ahead, or a wide one would be left to the end.
			if l, want := lanes[0], min(lanes[0].suite.cores, all); want <= len(free) {
				cores := slices.Clone(free[:want])
				free, lanes = free[want:], lanes[1:]
				running++
				go func() { ended <- ending{l.run(ctx, cores), cores} }()
				continue
			}
		}
		end := <-ended
		running--
		free = append(free, end.cores...)
		slices.Sort(free)
		results = append(results, end.result)
	}
	return results, ctx.Err()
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
