package policy

import (
	"testing"
	"time"
)

func TestACommandThatIsParkedMidwayKeepsItsPlaceForAFewTurns(t *testing.T) {
	p := New(Defaults())
	p.admit(0, &request{Request: Request{Kind: Command, Sandbox: 1}})
	later, _ := p.Ask(time.Second, Request{Kind: Command, Sandbox: 2})
	for turn := range turnsInPlace + 1 {
		wake, _ := p.Ask(time.Minute, Request{Kind: Wake, Sandbox: 1})
		if isFirst := p.queue.waiting[0].ticket != later; isFirst != (turn < turnsInPlace) {
			t.Errorf("wake %d is first: %v", turn, isFirst)
		}
		p.Finish(time.Minute, wake)
	}
}
