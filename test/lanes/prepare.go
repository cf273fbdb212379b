package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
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

const (
	binaryPath     = "bin/forkyard"
	preparedScript = "test/clustertest/prepared.sh"
)

var steps = []step{
	{"binary", true, []string{"make", "build"}},
	{"linter", true, []string{"make", "linter"}},
	{"etcd", true, []string{"deploy/etcd.sh", "build"}},
	{"released", true, []string{"scripts/released.sh"}},
	{"base", false, nil},
	{"venv", false, []string{"make", "venv"}},
	{"npm", false, []string{"make", "npm"}},
	{"frameworks", false, []string{"scripts/test-frameworks.sh", "pinned", "install"}},
	{"ceph", false, []string{"deploy/ceph.sh", "fetch"}},
	{"minio", false, []string{"make", "minio"}},
	{"helm", false, []string{"make", "helm"}},
	{"guest", false, []string{"test/stock/guest.sh", "build"}},
}

// compileSteps compiles the tests' packages, once for each set of flags. `go list` does that without linking them.
func compileSteps(tests []test) (all []step) {
	for _, t := range tests {
		if t.suite.packages == nil {
			continue
		}
		name := "compile" + strings.Join(t.suite.flags, "")
		at := slices.IndexFunc(all, func(s step) bool { return s.name == name })
		if at < 0 {
			at = len(all)
			// The race detector needs a C compiler.
			early := !slices.Contains(t.suite.flags, "-race")
			all = append(all, step{name, early, slices.Concat([]string{"go", "list", "-export", "-test"}, t.suite.flags)})
		}
		if !slices.Contains(all[at].args, "./"+t.path) {
			all[at].args = append(all[at].args, "./"+t.path)
		}
	}
	return all
}

func needed(tests []test, name string) bool {
	return slices.ContainsFunc(tests, func(t test) bool { return slices.Contains(t.suite.needs, name) })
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
	chosen := slices.DeleteFunc(slices.Clone(steps), func(s step) bool { return !needed(tests, s.name) })
	for _, s := range append(chosen, compileSteps(tests)...) {
		all.Go(func() {
			if s.early || debian() == nil {
				_ = take(s) // it is among the results
			}
		})
	}
	all.Wait()
	if needed(tests, "cluster") && failures(results) == nil {
		_ = take(step{name: "cluster", args: []string{preparedScript, "prepare", binaryPath}}) // likewise
	}
	// Gigabytes that were written back later would stall the first tests.
	if os.Getenv("CI") != "" {
		_ = take(step{name: "sync", args: []string{"sync"}}) // likewise
	}
	return results
}
