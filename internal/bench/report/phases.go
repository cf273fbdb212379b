package report

import (
	"encoding/json"
	"math"
	"time"
)

// Phase says when each host finished its part of one of breadth's phases. Times are Unix milliseconds,
// so that they can be laid beside those of other drivers and of the machines' samples.
type Phase struct {
	Began int64            `json:"began"`
	Ended int64            `json:"ended"`
	Hosts map[string]*Part `json:"hosts,omitempty"`
}

// Part is one host's part of a phase.
type Part struct {
	Sandboxes int `json:"sandboxes"`
	Failed    int `json:"failed,omitempty"` // of Sandboxes
	// First and Last are when the driver heard of its first and last sandbox.
	First int64 `json:"first"`
	Last  int64 `json:"last"`
}

func (r *Report) phase(name string) *Phase {
	if r.Phases == nil {
		r.Phases = map[string]*Phase{}
	}
	if r.Phases[name] == nil {
		r.Phases[name] = &Phase{Began: math.MaxInt64, Hosts: map[string]*Part{}}
	}
	return r.Phases[name]
}

func (p *Phase) span(began, ended int64) { p.Began, p.Ended = min(p.Began, began), max(p.Ended, ended) }

func (p *Phase) add(host string, more Part) {
	if part := p.Hosts[host]; part != nil {
		more = Part{part.Sandboxes + more.Sandboxes, part.Failed + more.Failed, min(part.First, more.First), max(part.Last, more.Last)}
	}
	p.Hosts[host] = &more
}

// Span records when a phase began and ended.
func (r *Report) Span(phase string, began, ended time.Time) {
	r.locked(func() { r.phase(phase).span(began.UnixMilli(), ended.UnixMilli()) })
}

// Finished records that a sandbox on a host has done what a phase asks of it, or has failed.
func (r *Report) Finished(phase, host string, at time.Time, failed bool) {
	part := Part{Sandboxes: 1, First: at.UnixMilli(), Last: at.UnixMilli()}
	if failed {
		part.Failed = 1
	}
	r.locked(func() { r.phase(phase).add(host, part) })
}

func (r *Report) mergePhases(other *Report) {
	for name, theirs := range other.Phases {
		ours := r.phase(name)
		ours.span(theirs.Began, theirs.Ended)
		for host, part := range theirs.Hosts {
			ours.add(host, *part)
		}
	}
}

// SoFar returns the JSON of a report that is still being recorded. It has no summary until it is merged.
func (r *Report) SoFar() (data []byte, err error) {
	r.locked(func() { data, err = json.Marshal(r) })
	return data, err
}
