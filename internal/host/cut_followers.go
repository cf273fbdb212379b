package host

import (
	"slices"
	"sync"
)

// mostCutFollowers is how many a sandbox remembers.
const mostCutFollowers = 256

// cutFollowers remembers the calls that were following a command when their gateway died. See Started.follower_cut.
// The zero value is ready.
type cutFollowers struct {
	mu sync.Mutex
	// latest has the last attempt of each call that is following a command.
	latest map[follower]*byte
	cut    []follower
}

// A follower is one call, which keeps its key when it is retried.
type follower struct{ command, key string }

// begin is for an attempt that has been told of its command's start. It takes the place of any earlier attempt of its call,
// which the host may not yet know to be dead. It also reports whether another follower of the command has been cut off.
func (c *cutFollowers) begin(f follower) (otherWasCut bool, end func(cut bool)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.latest == nil {
		c.latest = map[follower]*byte{}
	}
	attempt := new(byte)
	c.latest[f] = attempt
	c.cut = slices.DeleteFunc(c.cut, func(old follower) bool { return old == f && f.key != "" })
	return slices.ContainsFunc(c.cut, func(old follower) bool { return old.command == f.command }), func(cut bool) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.latest[f] != attempt {
			return
		}
		delete(c.latest, f)
		if cut {
			c.cut = append(c.cut[max(len(c.cut)+1-mostCutFollowers, 0):], f)
		}
	}
}
