package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/forkyard/forkyard/internal/image"
)

// A step installs or builds something, unless that is there already.
type step struct {
	name string
	// early is for one that needs none of Debian's packages.
	early bool
	args  []string
}

var steps = []step{
	{"binary", true, []string{"make", "build"}},
	{"linter", true, []string{"make", "linter"}},
	{"etcd", true, []string{"deploy/etcd.sh", "build"}},
	{"released", true, []string{"scripts/released.sh"}},
	{"compile", true, []string{"go", "test", "-c", "-o", os.DevNull, "-vet=off", "-tags", "ceph,known", "./..."}},
	{"race", false, []string{"go", "test", "-c", "-o", os.DevNull, "-vet=off", "-race", "./..."}},
	{"base", false, nil},
	{"venv", false, []string{"make", "venv"}},
	{"npm", false, []string{"make", "npm"}},
	{"frameworks", false, []string{"scripts/test-frameworks.sh", "pinned", "install"}},
	{"ceph", false, []string{"deploy/ceph.sh", "fetch"}},
	{"minio", false, []string{"make", "minio"}},
	{"helm", false, []string{"make", "helm"}},
	{"guest", false, []string{"test/stock/guest.sh", "build"}},
}

// prepare takes all the steps that the tests need at once, on every core.
func prepare(ctx context.Context, tests []test) (results []result) {
	var mu sync.Mutex
	take := func(s step) error {
		r := result{name: "prepare." + s.name}
		r.finish(func(log *os.File) error {
			ctx, cancel := context.WithTimeoutCause(ctx, laneLimit, fmt.Errorf("it has passed its limit of %v", laneLimit))
			defer cancel()
			if s.args == nil {
				_, _, err := image.Base(ctx)
				return err
			}
			return command(ctx, log, s.args...).Run()
		})
		mu.Lock()
		defer mu.Unlock()
		results = append(results, r)
		return r.err
	}
	debian := sync.OnceValue(func() error { return take(step{name: "debian", args: []string{"make", "test-deps"}}) })
	var all sync.WaitGroup
	for _, s := range steps {
		if slices.ContainsFunc(tests, func(t test) bool { return slices.Contains(t.suite.needs, s.name) }) {
			all.Go(func() {
				if s.early || debian() == nil {
					_ = take(s) // it is among the results
				}
			})
		}
	}
	all.Wait()
	return results
}
