package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// String lays out a concluded report for people.
func (r *Report) String() string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 3, ' ', 0)
	line := func(format string, args ...any) { _, _ = fmt.Fprintf(w, format+"\n", args...) }

	store := "a store of one copy"
	if r.Replicated {
		store = "replicated storage"
	}
	line("forkyard bench %s: %d tasks, %d hosts, %s, seed %s, %s", r.Profile, r.Tasks, r.Hosts, store,
		strings.Trim(fmt.Sprint(r.Seeds), "[]"), r.Figures[RunMillis].in("ms"))
	for _, note := range r.Notes {
		line("  note: %s", note)
	}

	line("")
	if p99, ok := r.Summary[waitP99]; ok {
		line("Group wait\tp99 %s, p50 %s, of %d groups", p99.in("ms"), r.Summary[waitP50].in("ms"), len(r.Groups))
		if floor, ok := r.Summary[floorP99]; ok {
			line("Floor\tp99 %s, p50 %s; the difference at p99 is %s", floor.in("ms"), r.Summary[floorP50].in("ms"), r.Summary[overFloor].in("ms"))
		} else {
			line("Floor\t%s", NotMeasured)
		}
		line("Rollouts\t%.0f correct, %.0f failed", r.Counts[Correct], r.Counts[Failed])
		line("Per core-hour\t%.0f correct rollouts, from %.0f s of the hosts' CPU", r.Summary[perCoreHour], r.Counts[CPUSeconds])
		line("Per sandbox\t%s of RAM with %.0f live, %s stored when paused",
			r.Figures[RAMPerSandbox].in("bytes"), r.Figures[PeakLive], r.Figures[StorePerSandbox].in("bytes"))
	}
	line("%s", r.Conditions)
	if read, ok := r.Figures[StormReadBytes]; ok {
		line("Storm\t%s read from storage", read.in("bytes"))
	}
	line("Answers\t%.0f checked, %.0f wrong, %.0f interrupted; %.0f calls retried, %.0f garbage collections",
		r.Counts[Checked], r.Counts[Wrong], r.Counts[Interrupted], r.Counts[Retries], r.Counts[Collections])
	if grades := r.Counts[Grades]; grades > 0 {
		line("Grades\t%.0f of %.0f stayed within the default max_lost, without its higher CPU weight", r.Counts[GradesWithinBound], grades)
	}

	line("\nTime\tsamples\tp50\tp99\tmax")
	for _, name := range slices.Sorted(maps.Keys(r.Times)) {
		h := r.Times[name]
		line("%s\t%d\t%s\t%s\t%s", name, h.Count, h.P50.in("ms"), h.P99.in("ms"), h.Max.in("ms"))
	}

	line("\nGate\tvalue\tbar\tverdict")
	for _, g := range r.Gates {
		value, verdict := "-", g.Verdict
		if g.Value != nil {
			value = g.Value.in(g.Unit)
		}
		if g.Samples > 0 {
			value += fmt.Sprintf(" (n=%d)", g.Samples)
		}
		if g.Why != "" {
			verdict += ": " + g.Why
		}
		line("%s\t%s\t%s\t%s", g.Name, value, g.Bar.in(g.Unit), verdict)
	}

	line("")
	for _, problem := range r.Problems {
		line("problem: %s", problem)
	}
	for _, reason := range r.Interruptions {
		line("interrupted: %s", reason)
	}
	line("%s", r.Outcome())
	_ = w.Flush()
	return text.String()
}

// Outcome says in one line whether the run stands.
func (r *Report) Outcome() string {
	switch {
	case r.Counts[Wrong] > 0:
		return fmt.Sprintf("VOID: %.0f wrong answers", r.Counts[Wrong])
	case !r.OK && r.Counts[Failed]+r.Counts[Errors] == 0:
		return fmt.Sprintf("FAILED: %.0f commands were interrupted, but no answer was wrong", r.Counts[Interrupted])
	case !r.OK:
		return fmt.Sprintf("FAILED: %.0f failed rollouts and %.0f other errors, but no wrong answer", r.Counts[Failed], r.Counts[Errors])
	}
	return "PASSED: every answer was right"
}
