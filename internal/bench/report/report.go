// Package report holds what a benchmark saw, merges the reports of several
// drivers or seeds, and judges them against the gates of the main job.
package report

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
)

// Names of histograms. Each kind of tool call has one too.
const (
	Prepare         = "prepare task"
	Fork            = "fork 16 until answered"
	ResumeResident  = "resume resident"
	ResumeParked    = "resume parked"
	ResumeCold      = "resume cold"
	SnapshotStopped = "snapshot stopped"
	SnapshotAcked   = "snapshot acknowledged"
	Preempted       = "resume all until answered"
	StormAnswered   = "storm until answered"
	Paused          = "pause all until saved"
)

// Depth names the histogram of cold resumes at the end of a chain.
func Depth(n int) string { return fmt.Sprint("resume at depth ", n) }

// Flat names the histogram of cold resumes of the same changes in one snapshot.
func Flat(n int) string { return fmt.Sprintf("resume flat, as %d", n) }

// Names of figures. Merging keeps the worst.
const (
	IdleForkBytes    = "idle_fork_bytes"
	StormMillis      = "storm_ms"
	StormReadBytes   = "storm_read_bytes"
	StormNeededBytes = "storm_needed_bytes"
	PauseMillis      = "pause_all_ms"
	ResumeMillis     = "resume_all_ms"
	BigFetchedBytes  = "big_write_fetched_bytes"
	BigStoredBytes   = "big_write_stored_bytes"
	StoredOverLive   = "stored_over_live"
	RAMPerSandbox    = "ram_bytes_per_sandbox"
	StorePerSandbox  = "stored_bytes_per_sandbox"
	PeakLive         = "peak_live_sandboxes"
	RunMillis        = "run_ms"

	// PreemptionLateMillis is how long the preemption waited for forks that were under way.
	PreemptionLateMillis = "preemption_late_ms"
)

// Names of counts. Merging adds them.
const (
	Correct     = "correct_rollouts"
	Failed      = "failed_rollouts"
	Wrong       = "wrong_answers"
	Errors      = "other_errors"
	Checked     = "answers_checked"
	Interrupted = "interrupted_commands"
	Retries     = "retries"
	Collections = "collections"
	CPUSeconds  = "host_cpu_seconds"

	// Grades counts the grading commands, and GradesWithinBound those that lost no more time than the default bound for grading allows.
	Grades            = "grades"
	GradesWithinBound = "grades_within_max_lost"
)

// Group is the outcome of one group that counts.
type Group struct {
	Seed   uint64 `json:"seed"`
	Number int    `json:"number"`
	Wait   Number `json:"wait_ms"`
	Floor  Number `json:"floor_ms,omitempty"`
	// Hosts are those that its rollouts were forked on.
	Hosts []string `json:"hosts,omitempty"`
}

// Report is the result of a run. Its recording methods are safe for concurrent use.
type Report struct {
	Profile    string   `json:"profile"`
	Seeds      []uint64 `json:"seeds"`
	Tasks      int      `json:"tasks"`
	Hosts      int      `json:"hosts"`
	Replicated bool     `json:"replicated"`
	// Drivers is how many ran each seed, and Parts names those that this report covers.
	Drivers    int        `json:"drivers"`
	Parts      []string   `json:"parts"`
	Conditions Conditions `json:"conditions"`
	// Notes say how the run differs from the profile.
	Notes []string `json:"notes"`
	// Problems holds the first few failures and wrong answers.
	Problems []string `json:"problems"`

	// Interruptions holds the first few reasons for which commands were interrupted. Any fails the run, unless InterruptedAllowed.
	Interruptions      []string `json:"interruptions,omitempty"`
	InterruptedAllowed bool     `json:"interrupted_allowed,omitempty"`

	// OK, Summary and Gates are filled in by Conclude.
	OK      bool              `json:"ok"`
	Summary map[string]Number `json:"summary"`
	Gates   []Gate            `json:"gates"`

	Counts  map[string]Number     `json:"counts"`
	Figures map[string]Number     `json:"figures"`
	Times   map[string]*Histogram `json:"times"`
	Groups  []Group               `json:"groups"`
	Phases  map[string]*Phase     `json:"phases,omitempty"`

	mu sync.Mutex
}

// New returns an empty report.
func New(profile string) *Report {
	return &Report{Profile: profile, Counts: map[string]Number{Correct: 0, Failed: 0, Wrong: 0, Errors: 0, Interrupted: 0},
		Figures: map[string]Number{}, Times: map[string]*Histogram{}}
}

func (r *Report) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

func (r *Report) histogram(name string) *Histogram {
	if r.Times[name] == nil {
		r.Times[name] = &Histogram{Buckets: map[int]int{}}
	}
	return r.Times[name]
}

// Time adds a sample to a histogram.
func (r *Report) Time(name string, ms Number) { r.locked(func() { r.histogram(name).add(ms) }) }

// Count adds to a count.
func (r *Report) Count(name string, n Number) { r.locked(func() { r.Counts[name] += n }) }

// Counted reads a count.
func (r *Report) Counted(name string) (n int) {
	r.locked(func() { n = int(r.Counts[name]) })
	return n
}

// Figure records a figure, or keeps a higher one.
func (r *Report) Figure(name string, n Number) {
	r.locked(func() { r.Figures[name] = max(r.Figures[name], n) })
}

// Group records a group's wait.
func (r *Report) Group(g Group) { r.locked(func() { r.Groups = append(r.Groups, g) }) }

// Note records a departure from the profile, once.
func (r *Report) Note(format string, args ...any) {
	r.locked(func() {
		if note := fmt.Sprintf(format, args...); !slices.Contains(r.Notes, note) {
			r.Notes = append(r.Notes, note)
		}
	})
}

// Problem keeps the text of a failure, and reports whether there was still room for it.
func (r *Report) Problem(text string, urgent bool) (kept bool) {
	const most = 4
	r.locked(func() {
		if kept = len(r.Problems) < most || urgent && len(r.Problems) < 2*most; kept {
			r.Problems = append(r.Problems, text)
		}
	})
	return kept
}

// Interruption keeps the reason for an interrupted command, if it is among the first few that differ.
func (r *Report) Interruption(reason string) {
	const most = 4
	r.locked(func() {
		if len(r.Interruptions) < most && !slices.Contains(r.Interruptions, reason) {
			r.Interruptions = append(r.Interruptions, reason)
		}
	})
}

// Merge adds another driver's or another seed's report to r.
func (r *Report) Merge(other *Report) error {
	if other.Profile != r.Profile || other.Tasks != r.Tasks {
		return fmt.Errorf("cannot merge %s of %d tasks with %s of %d", r.Profile, r.Tasks, other.Profile, other.Tasks)
	}
	for _, part := range other.Parts {
		if slices.Contains(r.Parts, part) {
			return fmt.Errorf("the report of seed %s is given twice", part)
		}
	}
	r.Parts = append(r.Parts, other.Parts...)
	r.Seeds = slices.Compact(slices.Sorted(slices.Values(append(r.Seeds, other.Seeds...))))
	r.Replicated = r.Replicated && other.Replicated
	r.Conditions.merge(other.Conditions)
	r.Groups = append(r.Groups, other.Groups...)
	for _, note := range other.Notes {
		r.Note("%s", note)
	}
	for _, problem := range other.Problems {
		r.Problem(problem, false)
	}
	r.InterruptedAllowed = r.InterruptedAllowed && other.InterruptedAllowed
	for _, reason := range other.Interruptions {
		r.Interruption(reason)
	}
	for name, n := range other.Counts {
		r.Count(name, n)
	}
	for name, n := range other.Figures {
		r.Figure(name, n)
	}
	for name, h := range other.Times {
		r.histogram(name).merge(h)
	}
	r.mergePhases(other)
	return nil
}

// Cut describes a run in which a host and a storage node were cut off in the hold.
type Cut struct {
	Hosts []string
	// Calm is the same run without the fault.
	Calm *Report
}

// Conclude works out the percentiles, the summary and the gates. Cut may be nil.
func (r *Report) Conclude(cut *Cut) {
	slices.SortFunc(r.Groups, func(a, b Group) int { return cmp.Or(cmp.Compare(a.Seed, b.Seed), a.Number-b.Number) })
	for _, h := range r.Times {
		h.P50, h.P99, h.Max = h.quantile(0.5), h.quantile(0.99), h.quantile(1)
	}
	r.OK = r.Counts[Wrong]+r.Counts[Failed]+r.Counts[Errors] == 0 && (r.Counts[Interrupted] == 0 || r.InterruptedAllowed || cut != nil)
	r.Summary = map[string]Number{}
	if waits := r.waits(); len(waits) > 0 {
		r.Summary[waitP50], r.Summary[waitP99] = Quantile(0.5, waits), Quantile(0.99, waits)
		var floors []Number
		for _, g := range r.Groups {
			floors = append(floors, g.Floor)
		}
		if slices.Min(floors) > 0 {
			r.Summary[floorP50], r.Summary[floorP99] = Quantile(0.5, floors), Quantile(0.99, floors)
			r.Summary[overFloor] = r.Summary[waitP99] - r.Summary[floorP99]
		}
	}
	if cpu := r.Counts[CPUSeconds]; cpu > 0 {
		r.Summary[perCoreHour] = r.Counts[Correct] / cpu * 3600
	}
	r.Gates = r.judge(cut)
}

// Keys of the summary.
const (
	waitP50     = "group_wait_p50_ms"
	waitP99     = "group_wait_p99_ms"
	floorP50    = "floor_p50_ms"
	floorP99    = "floor_p99_ms"
	overFloor   = "p99_over_floor_ms"
	perCoreHour = "correct_rollouts_per_core_hour"
)

// waits returns the waits of the groups that were not on a host.
func (r *Report) waits(without ...string) (waits []Number) {
	for _, g := range r.Groups {
		if !slices.ContainsFunc(g.Hosts, func(host string) bool { return slices.Contains(without, host) }) {
			waits = append(waits, g.Wait)
		}
	}
	return waits
}
