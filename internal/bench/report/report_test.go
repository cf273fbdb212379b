package report

import (
	"encoding/json"
	"testing"
)

func gate(t *testing.T, r *Report, name string) Gate {
	t.Helper()
	r.Conclude(nil)
	for _, g := range r.Gates {
		if g.Name == name {
			return g
		}
	}
	t.Fatalf("no gate %q", name)
	return Gate{}
}

// seedReport has 200 forks of 1 to 200 ms, and has been through JSON.
func seedReport(t *testing.T, seed uint64, wait Number) *Report {
	r := New("weight")
	r.Seeds, r.Parts, r.Replicated = []uint64{seed}, []string{string(rune('0' + seed))}, true
	for ms := range 200 {
		r.Time(Fork, Number(ms+1))
	}
	r.Group(Group{Seed: seed, Wait: wait, Floor: 1000})
	data, err := json.Marshal(r)
	r = New("")
	if err != nil || json.Unmarshal(data, r) != nil {
		t.Fatal(string(data), err)
	}
	return r
}

func TestGatesNeedTheirSamplesAndSeeds(t *testing.T) {
	const forks, wait = "fork 16 ways until answered p99", "group wait p99 over floor p99"
	r := seedReport(t, 1, 1400)
	if gate(t, r, forks).Verdict != NotMeasured || gate(t, r, wait).Verdict != NotMeasured {
		t.Fatal("one seed decided a gate")
	}
	if r.Merge(seedReport(t, 2, 1200)) != nil || r.Merge(seedReport(t, 3, 1100)) != nil || r.Merge(seedReport(t, 3, 1100)) == nil {
		t.Fatal("each seed must merge, once")
	}
	if g := gate(t, r, forks); g.Verdict != Missed || g.Samples != 600 || *g.Value < 198 || *g.Value > 199 {
		t.Errorf("%+v, value %v", g, *g.Value)
	}
	if g := gate(t, r, wait); g.Verdict != Met || *g.Value != 1.4 {
		t.Errorf("%+v, value %v", g, *g.Value)
	}

	if err := r.Merge(seedReport(t, 4, Infinite)); err != nil || gate(t, r, wait).Verdict != Missed {
		t.Error("a failed rollout must count as infinite", err)
	}
	r.Count(Wrong, 1)
	if gate(t, r, wait).Verdict != NotMeasured || r.OK {
		t.Error("a wrong answer must void the run")
	}
}
