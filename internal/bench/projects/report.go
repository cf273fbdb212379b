package projects

import (
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/forkyard/forkyard/internal/bench/report"
)

const turns = 3

// turnNames says what comes before each turn.
var turnNames = [turns]string{"fork", "branch", "resume"}

// bar is the most that a project's Ratio should be.
const bar = 1.2

// Report is a run in which every answer was right.
type Report struct {
	Seed     uint64    `json:"seed"`
	Group    int       `json:"group"`
	Projects []*Result `json:"projects"`
	// Conditions are for the caller of Run to fill in.
	Conditions report.Conditions `json:"conditions"`
}

// Result has one project's times, in ms. They are means over its rollouts.
type Result struct {
	Name    string      `json:"name"`
	Answers int         `json:"answers"`
	Calls   []CallTimes `json:"calls"`

	Fork     float64 `json:"fork_ms"`
	Snapshot float64 `json:"snapshot_ms"`
	Branch   float64 `json:"branch_ms"`
	Pause    float64 `json:"pause_ms"`
	Resume   float64 `json:"resume_ms"`

	// CallsRatio is the calls' time over the container's. Ratio also counts the fork, the snapshot, the branch and the resume.
	CallsRatio float64 `json:"calls_ratio"`
	Ratio      float64 `json:"ratio"`
}

// CallTimes has one call's time in each turn.
type CallTimes struct {
	Name      string         `json:"name"`
	Container [turns]float64 `json:"container_ms"`
	Sandbox   [turns]float64 `json:"sandbox_ms"`
}

func newResult(p project) *Result {
	r := &Result{Name: p.name}
	for _, call := range p.turn {
		r.Calls = append(r.Calls, CallTimes{Name: call.name})
	}
	return r
}

func (r *Result) concluded() *Result {
	var container, sandbox float64
	for _, call := range r.Calls {
		for turn := range turns {
			container, sandbox = container+call.Container[turn], sandbox+call.Sandbox[turn]
		}
	}
	r.CallsRatio, r.Ratio = sandbox/container, (sandbox+r.Fork+r.Snapshot+r.Branch+r.Resume)/container
	return r
}

func (r *Report) String() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 3, ' ', 0)
	fmt.Fprintf(table, "Real projects, seed %d, in groups of %d. Mean times in ms, with the container's in brackets.\n", r.Seed, r.Group)
	for _, p := range r.Projects {
		verdict := "met"
		if p.Ratio > bar {
			verdict = "missed"
		}
		fmt.Fprintf(table, "\n%s: %.2f times the container (bar %.1f: %s); the calls alone %.2f. All %d answers are right.\n", p.Name, p.Ratio, bar, verdict, p.CallsRatio, p.Answers)
		fmt.Fprintf(table, "  fork %.0f, snapshot %.0f, branch %.0f, pause %.0f, resume %.0f\n", p.Fork, p.Snapshot, p.Branch, p.Pause, p.Resume)
		fmt.Fprintf(table, "  after the\t%s\n", strings.Join(turnNames[:], "\t"))
		for _, call := range p.Calls {
			fmt.Fprintf(table, "  %s", call.Name)
			for turn := range turns {
				fmt.Fprintf(table, "\t%.0f (%.0f)", call.Sandbox[turn], call.Container[turn])
			}
			fmt.Fprintln(table)
		}
	}
	fmt.Fprintf(table, "\n%s\n", r.Conditions)
	_ = table.Flush() // to memory
	return text.String()
}
