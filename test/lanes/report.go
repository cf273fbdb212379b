package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// A result is how a lane, or a step of the preparation, went.
type result struct {
	name, cores string
	tests       int
	began       time.Time
	took        time.Duration
	err         error
	costs       map[test]cost
	// machine is its state at the end. stuck is what a lane was doing if it came near its limit.
	machine, stuck string
}

func (r *result) log() string { return filepath.Join(logs, r.name+".log") }

func (r *result) verdict() string {
	if r.err != nil {
		return "FAIL"
	}
	return "ok"
}

func (r *result) cpu() (seconds float64) {
	for _, c := range r.costs {
		seconds += c.cpu
	}
	return seconds
}

// finish does the work, and prints a line on it.
func (r *result) finish(work func(log *os.File) error) {
	r.began = time.Now()
	before := readCPUTime()
	log, err := os.OpenFile(r.log(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err == nil {
		err = errors.Join(work(log), log.Close())
	}
	r.err, r.took, r.machine = err, time.Since(r.began), machineSince(before)
	text := fmt.Sprintf("%-4s %s in %v\n", r.verdict(), r.name, r.took.Round(time.Second))
	if err != nil {
		output, _ := os.ReadFile(r.log())
		text += excerpt(string(output))
	}
	fmt.Print(text)
}

var (
	noise   = regexp.MustCompile(`^(=== |\s*--- PASS|[0-9.]+s (setup|call|teardown) )| (PASSED|XFAIL).*%\]$`)
	failure = regexp.MustCompile(`^(\s*--- FAIL|FAILED |ERROR |panic: |WARNING: DATA RACE|_+ .*test_.* _+$)`)
)

// excerpt returns the lines around each failure in a log, and its end.
func excerpt(log string) string {
	const before, after, end, most = 40, 60, 30, 1500
	lines := slices.DeleteFunc(strings.Split(log, "\n"), noise.MatchString)
	keep := make([]bool, len(lines))
	for i, line := range lines {
		if failure.MatchString(line) {
			for j := max(i-before, 0); j < min(i+after, len(lines)); j++ {
				keep[j] = true
			}
		}
	}
	var text strings.Builder
	shown := 0
	for i, line := range lines {
		if keep[i] && shown < most || i >= len(lines)-end {
			fmt.Fprintf(&text, "    %.500s\n", line)
			shown++
		}
	}
	return text.String()
}

func report(results []result, began time.Time) {
	slices.SortFunc(results, func(a, b result) int { return a.began.Compare(b.began) })
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprint(table, "\nLANE\tCORES\tTESTS\tBEGAN\tTOOK\tCPU\tRESULT\n")
	for _, r := range results {
		_, _ = fmt.Fprintf(table, "%s\t%s\t%d\t%v\t%v\t%.0fs\t%s\n", r.name, r.cores, r.tests,
			r.began.Sub(began).Round(time.Second), r.took.Round(time.Second), r.cpu(), r.verdict())
	}
	_ = table.Flush()
	fmt.Printf("In all %v. The logs are in %s.\n", time.Since(began).Round(time.Second), logs)
}

// failures names each lane that failed, and says why, and under what conditions.
func failures(results []result) error {
	var failed []error
	for _, r := range results {
		if r.err != nil {
			output, _ := os.ReadFile(r.log())
			failed = append(failed, fmt.Errorf("%s failed: %w\n%.20000s%.20000s%s", r.name, r.err, r.stuck, summary(string(output)), conditions(r, string(output), results)))
		}
	}
	return errors.Join(failed...)
}
