// Lanes runs the test suites side by side. It prepares everything once, cuts each suite into lanes, and gives each lane
// cores, a directory, a log and a time limit of its own. Where cores are short, lanes take turns.
//
//	go run ./test/lanes [flags] [test | all | SUITE]...
//
// Invariants: every test of the checkout belongs to a suite, or the run fails. A lane passes only if each of its tests
// has reported. Nothing is tried twice.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"syscall"
	"time"
)

const logs = ".cache/lanes"

func main() {
	since := flag.String("since", "", "run only what the changes since this commit can affect")
	only := flag.String("run", "", "run only the tests whose names match this regular expression")
	record := flag.Bool("record", false, "write the tests' times to "+durationsFile+", by which suites are cut")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := run(ctx, flag.Args(), *since, *only, *record)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(ctx context.Context, names []string, since, only string, record bool) error {
	began := time.Now()
	chosen, err := choose(names)
	if err != nil {
		return err
	}
	pattern, err := regexp.Compile(only)
	if err != nil {
		return err
	}
	tests, err := findTests(ctx)
	if err != nil {
		return err
	}
	tests = slices.DeleteFunc(tests, func(t test) bool { return !slices.Contains(chosen, t.suite) })
	if since != "" {
		if tests, err = affected(ctx, tests, since); err != nil {
			return err
		}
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
	tests = slices.DeleteFunc(tests, func(t test) bool { return !pattern.MatchString(t.id()) })
	if len(tests) == 0 && since == "" {
		return errors.New("no test was chosen")
	}
	times, err := readDurations()
	if err != nil {
		return err
	}
	results, err := schedule(ctx, cut(tests, times))
	report(append(prepared, results...), began)
	if record {
		err = errors.Join(err, times.write(results))
	}
	return errors.Join(err, failures(results))
}
