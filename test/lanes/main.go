// Lanes runs the test suites side by side. It prepares everything once, cuts each suite into lanes, and gives each lane
// cores, a directory, a log and a time limit. Lanes that mostly wait share their cores, as sharing.go decides from the
// record of an earlier run. Where cores are short, lanes take turns.
//
//	go run ./test/lanes [flags] [test | all | SUITE]...
//
// Invariants: every test of the checkout belongs to a suite, or the run fails. A lane passes only if each of its tests
// has reported. Nothing is tried again because it failed.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"regexp"
	"slices"
	"syscall"
	"time"
)

const logs = ".cache/lanes"

var (
	since  = flag.String("since", "", "run only what the changes since this commit can affect")
	only   = flag.String("run", "", "run only the tests whose names match this regular expression")
	stress = flag.Int("stress", 0, "run the tests this many times on crowded cores; with -since, only those that are new or changed")
	learn  = flag.Bool("record", false, "write the tests' costs to "+recordFile+", by which they are scheduled")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := run(ctx, flag.Args())
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(ctx context.Context, names []string) error {
	began := time.Now()
	tests, narrow, err := chooseTests(ctx, names)
	if err != nil {
		return err
	}
	costs, err := readRecord()
	if err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(logs), os.MkdirAll(logs, 0o755)); err != nil {
		return err
	}
	prepared := prepare(ctx, tests)
	if err := failures(prepared); err != nil {
		report(prepared, began)
		return err
	}
	if tests, err = collect(ctx, tests); err != nil {
		return err
	}
	if tests, err = narrow(tests); err != nil {
		return err
	}
	if len(tests) == 0 && *since == "" {
		return errors.New("no test was chosen")
	}
	lanes := cut(tests, costs)
	if *stress > 0 {
		for _, t := range tests {
			fmt.Printf("%d times: %s\n", *stress, t.id())
		}
		lanes = stressLanes(tests, *stress, costs)
		if err := spin(ctx); err != nil {
			return err
		}
	}
	results, err := schedule(ctx, lanes)
	err = errors.Join(err, keepCosts(results), removePrepared(tests))
	report(append(prepared, results...), began)
	return errors.Join(err, failures(results))
}

// chooseTests returns the tests to prepare for, and a function that chooses among them once Python's have been collected.
func chooseTests(ctx context.Context, names []string) (tests []test, narrow func([]test) ([]test, error), err error) {
	chosen, err := choose(names)
	if err != nil {
		return nil, nil, err
	}
	pattern, err := regexp.Compile(*only)
	if err != nil {
		return nil, nil, err
	}
	if tests, err = findTests(ctx); err != nil {
		return nil, nil, err
	}
	tests = slices.DeleteFunc(tests, func(t test) bool {
		return !slices.Contains(chosen, t.suite) || t.suite.python == "" && !pattern.MatchString(t.id())
	})
	narrow = func(tests []test) ([]test, error) {
		return slices.DeleteFunc(tests, func(t test) bool { return !pattern.MatchString(t.id()) }), nil
	}
	switch {
	case *since != "" && *stress > 0:
		edits, err := readEdits(ctx, *since)
		tests = slices.DeleteFunc(tests, func(t test) bool { return !slices.ContainsFunc(edits, func(e edit) bool { return e.holds(t) }) })
		byName := narrow
		narrow = func(tests []test) ([]test, error) {
			tests, _ = byName(tests)
			return editedTests(tests, edits)
		}
		return tests, narrow, err
	case *since != "":
		tests, err = affected(ctx, tests, *since)
	}
	return tests, narrow, err
}

// keepCosts leaves what was measured among the logs. CI keeps no files, so there it is printed too, for `make record`.
func keepCosts(results []result) error {
	measured := record{}
	measured.learn(results)
	if os.Getenv("CI") != "" {
		fmt.Printf("%s", measured.format("cost "))
	}
	err := os.WriteFile(logs+"/durations.txt", measured.format(""), 0o644)
	if err != nil || !*learn {
		return err
	}
	costs, err := readRecord()
	if err != nil {
		return err
	}
	costs.learn(results)
	return os.WriteFile(recordFile, costs.format(""), 0o644)
}

// removePrepared fails if a test has damaged the cluster that all have copied.
func removePrepared(tests []test) error {
	if !needed(tests, "cluster") {
		return nil
	}
	out, err := exec.Command(preparedScript, "remove", binaryPath).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s: %w\n%s", preparedScript, err, out)
	}
	return nil
}
