package command

import (
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// This is rule 9 for input that cannot get here. Either end may be the one that knows: we see the call that streams it cut off,
// and a client sees its tries fail. See journal/bugs/input-held-by-an-outage.md.

const starved = "its input could not be had from its caller"

// wantsInput reports whether it has had all of its input so far, and has not ended.
func (c *command) wantsInput() bool { return c.account != nil && c.unfed() == 0 }

// reviewInput is for a command that ends, or whose caller is heard again.
func (c *command) reviewInput() {
	if !c.cutAt.IsZero() && time.Since(c.cutAt) > stall.Tolerated && !c.left && !c.Info.Pty && !c.Stdin.Closing && c.wantsInput() {
		c.account.Interrupt(starved)
	}
}

// hasLongWantedInput is for a command that ends. Its caller may know of input that is on its way.
func (c *command) hasLongWantedInput() bool {
	return c.input != nil && !c.Info.Pty && !c.Stdin.Closing && c.wantsInput() && time.Since(c.fedAt) > stall.Tolerated
}

// reviewLateInput is for input that faults have held up for that long. It fails if the command has ended meanwhile.
// A call with no input of its own reports on input that has just been delivered, and that may still be on its way into the pipe.
func (t *Table) reviewLateInput(c *command, req *api.InputRequest) error {
	held := time.Duration(req.HeldUs) * time.Microsecond
	onlyReports := len(req.Data) == 0 && !req.Close
	t.mu.Lock()
	defer t.mu.Unlock()
	c.reviewInput()
	switch {
	case held <= stall.Tolerated:
	case c.wantsInput(), onlyReports && c.account != nil && time.Since(c.relievedAt) < held:
		c.account.Interrupt(starved)
	case c.Exit.GetStalled() != nil && time.Duration(t.now()-c.EndedNs) < held-stall.Tolerated:
		interrupt(c.Exit.Stalled, starved)
		return api.Errorf(api.Interrupted, "command %s has ended while a fault was holding its input up", c.Info.Command)
	}
	return nil
}
