package host

import (
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/api"
)

type verdicts struct{ suspected, harmed atomic.Bool }

func (v *verdicts) Suspect(string) func() {
	v.suspected.Store(true)
	return func() { v.suspected.Store(false) }
}

func (v *verdicts) Harm(string) { v.harmed.Store(true) }

// CW-6. Each letter of a case takes one interval: a beat, the caller's data, the program's data, or nothing.
func TestASilentGatewayHarmsOnlyAConnectionInUse(t *testing.T) {
	for _, c := range []struct {
		name, events      string
		suspected, harmed bool
	}{
		{"a steady connection", "bcpbcbbbbbbbbc", false, false},
		{"a short silence", "bc....cb", false, false},
		{"during a long one", "bb......", true, false},
		{"it was idle", "pbbb......bbbbbbbcp", false, false},
		{"data has waited", "bb......c", false, true},
		{"a beat overtakes that", "bb......bbc", false, true},
		{"the program's data has waited", "bb...p...b", false, true},
		{"it was sent just before", "bbp......b", false, true},
		{"two silences", "bb......b......bc", false, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			v, messages := new(verdicts), make(chan *api.DialRequest)
			defer close(messages)
			w := watchBeats(v)
			go func() {
				for err := error(nil); err == nil; {
					_, err = w.receive(func() (*api.DialRequest, error) {
						if req, more := <-messages; more {
							return req, nil
						}
						return nil, io.EOF
					})
				}
			}()
			for _, event := range c.events {
				switch event {
				case 'b':
					messages <- &api.DialRequest{}
				case 'c':
					messages <- &api.DialRequest{Data: []byte("x")}
				case 'p':
					w.programSpoke()
				}
				time.Sleep(api.BeatInterval)
			}
			if v.suspected.Load() != c.suspected || v.harmed.Load() != c.harmed {
				t.Errorf("%s: suspected %v, harmed %v", c.name, v.suspected.Load(), v.harmed.Load())
			}
		})
	}
}

// CW-8. A host can hear of a retry before it finds the first attempt's connection dead.
func TestAFollowerThatComesBackIsNotCut(t *testing.T) {
	var followers cutFollowers
	isCut := func(command string) bool {
		cut, end := followers.begin(follower{command, "onlooker"})
		end(false)
		return cut
	}
	log := follower{"main", "log"}
	_, first := followers.begin(log)
	_, second := followers.begin(log)
	first(true)
	if isCut("main") {
		t.Error("an attempt that was replaced counts")
	}
	second(true)
	if !isCut("main") || isCut("other") {
		t.Errorf("after a cut: %v, and for another command %v", isCut("main"), isCut("other"))
	}
	_, third := followers.begin(log)
	third(false)
	if isCut("main") {
		t.Error("a cut counts after its call has come back")
	}
}
