package policy

import (
	"compress/gzip"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// The files in testdata/recordings are real hosts' samples, one a second (FORKYARD_RECORD_SAMPLES). A replay cannot
// show what the host would have done next, so it checks only what must hold whatever that was.

func recording(t *testing.T, name string) (samples []Sample) {
	file, err := os.Open(filepath.Join("testdata/recordings", name+".jsonl.gz"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	text, err := gzip.NewReader(file)
	if err != nil {
		t.Fatal(err)
	}
	for lines := json.NewDecoder(text); lines.More(); {
		var sample Sample
		if err := lines.Decode(&sample); err != nil {
			t.Fatal(err)
		}
		samples = append(samples, sample)
	}
	return samples
}

// admissions says, for each sample, whether a new group would have been let in.
func admissions(samples []Sample) (admitted []bool) {
	p := New(Defaults())
	for _, sample := range samples {
		p.Step(sample)
		ticket, granted := p.Ask(sample.Now, Request{Kind: Group, Count: 1})
		p.Finish(sample.Now, ticket)
		admitted = append(admitted, len(granted) > 0)
	}
	return admitted
}

var recordings = []string{"weight", "overfull"}

func TestReplaysDoNotOscillate(t *testing.T) {
	for _, name := range recordings {
		samples := recording(t, name)
		admitted := admissions(samples)
		var flips int
		for i := 1; i < len(admitted); i++ {
			if admitted[i] != admitted[i-1] {
				flips++
			}
		}
		if length := samples[len(samples)-1].Now - samples[0].Now; flips > int(length/(2*Defaults().Window)) {
			t.Errorf("%s: admission opened or closed %d times in %v", name, flips, length)
		}

		type attempt struct {
			sandbox     ID
			verb        Verb
			call, since time.Duration
		}
		p, last := New(Defaults()), map[attempt]time.Duration{}
		for _, sample := range samples {
			byID := map[ID]Sandbox{}
			for _, s := range sample.Sandboxes {
				byID[s.ID] = s
			}
			for _, a := range p.Step(sample).Actions {
				if s := byID[a.Sandbox]; a.Verb <= Displace {
					key := attempt{s.ID, a.Verb, s.LastCall, s.ResidentSince}
					if at, repeated := last[key]; s.Acting != NoVerb || repeated && sample.Now-at < Defaults().RetryAfter {
						t.Errorf("%s at %v: %v again, for %+v", name, sample.Now, a.Verb, s)
					}
					last[key] = sample.Now
				}
			}
		}
	}
}

// At every moment one sandbox asks to come back, and one that is here asks to run a command.
func TestReplaysStarveNobody(t *testing.T) {
	for _, name := range recordings {
		p, asked := New(Defaults()), map[Ticket]time.Duration{}
		var finish func(now time.Duration, granted []Ticket)
		finish = func(now time.Duration, granted []Ticket) {
			for _, ticket := range granted {
				delete(asked, ticket)
				finish(now, p.Finish(now, ticket))
			}
		}
		for i, sample := range recording(t, name) {
			finish(sample.Now, p.Step(sample).Granted)
			requests := []Request{{Kind: Resume, Count: 1, Displaced: true, Queues: true}}
			if n := len(sample.Sandboxes); n > 0 {
				requests = append(requests, Request{Kind: Command, Sandbox: sample.Sandboxes[i%n].ID})
			}
			for _, request := range requests {
				ticket, granted := p.Ask(sample.Now, request)
				asked[ticket] = sample.Now
				finish(sample.Now, granted)
			}
			for ticket, at := range asked {
				if sample.Now-at > 30*time.Second {
					t.Fatalf("%s: a request made at %v still waits at %v: %s", name, at, sample.Now, p.Why(ticket))
				}
			}
		}
	}
}

func TestReplaysRefuseBeforeTheyCollapse(t *testing.T) {
	for _, name := range recordings {
		samples := recording(t, name)
		admitted := admissions(samples)
		var refusals int
		for i, sample := range samples {
			if !admitted[i] {
				refusals++
			}
			// A host has collapsed when its sandboxes stand still, or it has read half of its memory again within moments.
			earlier := samples[max(i-4, 0)].Memory
			collapsed := sample.Memory.Stalled-earlier.Stalled > 2*time.Second || sample.Memory.SharedEvicted-earlier.SharedEvicted > sample.Memory.Limit/2
			if collapsed && admitted[i] {
				t.Errorf("%s at %v: a new group is let in beside %+v", name, sample.Now, sample.Memory)
			}
		}
		t.Logf("%s: refuses at %d of %d samples", name, refusals, len(samples))
		if fits := name == "weight"; fits && refusals > len(samples)/5 || !fits && refusals == 0 {
			t.Errorf("%s: refuses at %d of %d samples", name, refusals, len(samples))
		}
	}
}
