package policy

import (
	"slices"
	"testing"
	"time"
)

// A restore copies the files that are open for writing. Here that is all of them, and they are more than the disk has free.
func TestAHostDoesNotTakeBackWhatItMustDisplaceAgain(t *testing.T) {
	p, host := New(Defaults()), idleHost(10000*mib)
	free := 2 * p.settings.DiskLow
	files := free + 1024*mib
	step := func() Plan {
		host.Now += p.settings.Interval
		return p.Step(host)
	}
	moves := 0
	for id := ID(1); id <= 3; id++ {
		host.Sandboxes, host.DiskFree = nil, free
		step()
		ticket, granted := p.Ask(host.Now, Request{Kind: Resume, Count: 1, Displaced: true, Files: files, OpenFiles: files})
		if p.Finish(host.Now, ticket); !slices.Contains(granted, ticket) {
			break
		}
		s := Sandbox{ID: id, InCall: true, ResidentSince: host.Now}
		for displaced := false; !displaced && host.Now < time.Hour; {
			s.Files = min(s.Files+free/20, free)
			s.Local = s.Files
			host.Sandboxes, host.DiskFree = []Sandbox{s}, free-s.Files
			for _, action := range step().Actions {
				if action.Verb == Hold {
					s.Held = action.Why
				}
				if action.Verb == Displace {
					displaced = true
					moves++
				}
			}
		}
	}
	if moves > 0 {
		t.Errorf("a sandbox with %d MiB of open files, on a disk with %d MiB free, is admitted and displaced again %d times", files/mib, free/mib, moves)
	}
}
