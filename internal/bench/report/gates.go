package report

import (
	"fmt"
	"slices"
	"strings"
)

// Verdicts.
const (
	Met         = "met"
	Missed      = "missed"
	NotMeasured = "not measured"
)

// P99Samples is how many samples a p99 of resumes, forks or snapshots needs.
const P99Samples = 500

// Gate is one bar of the main job, and how a run stands against it.
type Gate struct {
	Name string `json:"name"`
	Unit string `json:"unit"`
	Bar  Number `json:"bar"`
	// Value may be there without a verdict; Why then says what it lacks.
	Value   *Number `json:"value"`
	Samples int     `json:"samples,omitempty"`
	Verdict string  `json:"verdict"`
	Why     string  `json:"why,omitempty"`
}

// reading is a gate's value, and the reason why it does not count, if there is one.
type reading struct {
	value   *Number
	samples int
	lacks   string
}

func (g reading) unless(bad bool, lacks string) reading {
	if bad && g.lacks == "" {
		g.lacks = lacks
	}
	return g
}

func (r *Report) figure(name string) reading {
	if n, ok := r.Figures[name]; ok {
		return reading{value: &n}
	}
	return reading{}
}

func (r *Report) percentile(name string, q float64) reading {
	h := r.Times[name]
	if h == nil {
		return reading{}
	}
	return reading{value: new(h.quantile(q)), samples: h.Count}.
		unless(q == 0.99 && h.Count < P99Samples, fmt.Sprintf("needs %d samples", P99Samples))
}

func ratio(a, b reading) reading {
	if a.value == nil || b.value == nil || *b.value == Infinite || *b.value == 0 {
		return reading{}
	}
	return reading{value: new(*a.value / *b.value), samples: a.samples}
}

func p99(samples []Number) reading {
	if len(samples) == 0 {
		return reading{}
	}
	return reading{value: new(Quantile(0.99, samples)), samples: len(samples)}
}

func (r *Report) judge(cut *Cut) []Gate {
	const mib, notS3 = 1 << 20, "needs replicated storage"
	weight, breadth, chain, both := []string{"weight"}, []string{"breadth"}, []string{"chain"}, []string{"weight", "breadth"}

	floor := r.Summary[floorP99]
	wait := ratio(p99(r.waits()), reading{value: &floor}).
		unless(floor == 0, "needs `bench floor` of each seed").unless(len(r.Seeds) < 3, "needs three seeds")
	faulty := reading{lacks: "needs `bench merge --calm --cut`"}
	if cut != nil {
		faulty = ratio(p99(r.waits(cut.Hosts...)), p99(cut.Calm.waits())).unless(r.Hosts < 40, "needs 40 hosts")
	}
	depth := func(n int) reading { return ratio(r.percentile(Depth(n), 0.5), r.percentile(Flat(n), 0.5)) }
	saved := func(g reading) reading { return g.unless(!r.Replicated, notS3) }

	var gates []Gate
	add := func(name string, profiles []string, bar Number, unit string, got reading) {
		g := Gate{Name: name, Unit: unit, Bar: bar, Value: got.value, Samples: got.samples, Verdict: NotMeasured}
		switch {
		case !slices.Contains(profiles, r.Profile):
			g.Why = "a gate of " + strings.Join(profiles, " and ")
		case r.Counts[Wrong] > 0:
			g.Why = "the run is void"
		case len(r.Parts) < r.Drivers*len(r.Seeds):
			g.Why = "needs every driver's report"
		case got.lacks != "" || got.value == nil:
			g.Why = got.lacks
		case *got.value <= bar:
			g.Verdict = Met
			if len(r.Notes) > 0 {
				g.Why = "but see the notes"
			}
		default:
			g.Verdict = Missed
		}
		gates = append(gates, g)
	}
	add("group wait p99 over floor p99", weight, 1.5, "x", saved(wait))
	add("resume until answered p99, resident", both, 50, "ms", r.percentile(ResumeResident, 0.99))
	add("resume until answered p99, parked", both, 50, "ms", r.percentile(ResumeParked, 0.99))
	add("resume until answered p99, cold", both, 50, "ms", saved(r.percentile(ResumeCold, 0.99)))
	add("fork 16 ways until answered p99", weight, 100, "ms", r.percentile(Fork, 0.99))
	add("snapshot of 256 pages, stopped p99", weight, 10, "ms", r.percentile(SnapshotStopped, 0.99))
	add("snapshot of 256 pages, acknowledged p50", weight, 50, "ms", saved(r.percentile(SnapshotAcked, 0.5)))
	add("resume at depth 200 over depth 1", chain, 1.2, "x", depth(200))
	add("resume at depth 1000 over depth 1", chain, 1.2, "x", depth(1000))
	add("RAM of an idle fork", weight, 2*mib, "bytes", r.figure(IdleForkBytes))
	add("storm until the last has answered", breadth, 3000, "ms", saved(r.figure(StormMillis)))
	add("storm's reads over the bytes it needed", breadth, 1.5, "x", ratio(r.figure(StormReadBytes), r.figure(StormNeededBytes)))
	add("pause everything", breadth, 60000, "ms", saved(r.figure(PauseMillis)))
	add("resume everything until answered", breadth, 60000, "ms", saved(r.figure(ResumeMillis)))
	add("4 KiB into 1 GiB, fetched", chain, 3*mib, "bytes", r.figure(BigFetchedBytes))
	add("4 KiB into 1 GiB, stored", chain, 3*mib, "bytes", r.figure(BigStoredBytes))
	add("stored over live bytes after compaction", both, 1.3, "x", r.figure(StoredOverLive))
	add("group wait p99 with nodes cut off over without", breadth, 2, "x", faulty)
	return gates
}
