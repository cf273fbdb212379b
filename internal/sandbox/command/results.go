package command

import (
	"cmp"
	"slices"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/panics"
)

// What is kept of commands that have ended.
const (
	// A result is stale once a caller was sent it freshFor ago. That is longer than a client
	// takes to give up on a silent gateway and then to find another.
	freshFor = 4 * time.Minute
	// The latest keptResults are kept, and so are those that are not stale: up to mostResults
	// that a caller has been sent, and as many that none has.
	keptResults = 64
	mostResults = 16 * keptResults
	// resultBytes is about what one costs. While the host's together pass Config.StreamMemory, fresh ones count as stale.
	resultBytes = 1 << 10
	// The output of stale results is kept up to keptStaleOutput, and that of those
	// which nobody is known to want up to keptUnclaimedOutput. Only the spool limits the rest.
	keptStaleOutput     = 128 << 10
	keptUnclaimedOutput = 32 << 20
	// keptEarlierOutput bounds that of a container's earlier starts, together.
	keptEarlierOutput = 8 << 20
)

func (c *command) stale(now int64) bool {
	life := freshFor
	if c.Keyed && c.Request != 0 { // its caller has chosen the key, and may repeat it for as long as that lasts
		life = keyLife
	}
	return c.ToldNs != 0 && now-c.ToldNs > int64(life) && !c.isMain()
}

// isMain reports whether c is the main command of a container, whose output is its log for as long as it exists.
func (c *command) isMain() bool { return c.Keyed && c.Info.GetTag() == api.DockerMark }

func (c *command) keptBytes() (size uint64) {
	for i := range c.outputs {
		size += back(c.outputs[i].end(), c.outputs[i].kept.Start())
	}
	return size
}

// keepFailedStart lets Attach say why a command could not be run. The result is not keyed, so a repeat tries again.
func (t *Table) keepFailedStart(id string, err error) {
	if api.KindOf(err) != api.Invalid {
		return
	}
	const cannotRun = 126 // as a shell has it
	c := t.newCommand(&CommandState{
		Info: &api.CommandInfo{Command: id}, Exit: &api.Exit{Code: cannotRun}, EndedNs: t.now(), ToldNs: t.now(),
		Failure: &api.Failure{Kind: api.Invalid, Message: shorten(api.FailureOf(err).Message)},
		Stdout:  &OutputState{}, Stderr: &OutputState{}, Stdin: &InputState{Closing: true},
	})
	t.mu.Lock()
	defer t.mu.Unlock()
	// It must not hide a command that an ancestor started with the same key.
	if !slices.ContainsFunc(t.list, func(other *command) bool { return other.Info.Command == id && other.Info.Pid != 0 }) {
		t.list = append(t.list, c)
		t.tidyLocked()
	}
}

// tidyLocked forgets old results, and looks again when fresh ones will have gone stale.
func (t *Table) tidyLocked() {
	host, now := t.host, t.now()
	ended := make([]*command, 0, len(t.list))
	main := latestMain(t.list)
	for _, c := range slices.Backward(t.list) {
		if c.Exit != nil && len(c.readers) == 0 && c != main {
			ended = append(ended, c)
		}
	}
	slices.SortFunc(ended, func(a, b *command) int { return cmp.Compare(max(b.EndedNs, b.ToldNs), max(a.EndedNs, a.ToldNs)) })
	crowded := host.results.Load()*resultBytes > host.streamMemory
	var told, untold, forgotten int
	var stale, unclaimedBytes, earlier, fresh uint64
	for i, c := range ended {
		count := &untold
		if c.ToldNs != 0 {
			count = &told
		}
		*count++
		unclaimed := !c.Followed && !time.Now().Before(c.awaited) || c.ToldNs == 0 && now-c.EndedNs > int64(keyLife)
		switch size := c.keptBytes(); {
		case !c.open() && (*count > mostResults || i >= keptResults && (c.stale(now) || crowded && *count > keptResults)):
			c.dropOutput()
			c.forgotten = true
			forgotten++
		case c.isMain() && earlier+size > keptEarlierOutput:
			c.dropOutput()
		case c.isMain():
			earlier += size
		case c.stale(now) && stale+size > keptStaleOutput:
			c.dropOutput()
		case unclaimed && unclaimedBytes+size > keptUnclaimedOutput:
			c.keepLast((keptUnclaimedOutput - unclaimedBytes) / 2)
			unclaimedBytes += c.keptBytes()
		case c.stale(now):
			stale += size
		case unclaimed:
			unclaimedBytes += size
		case c.ToldNs != 0:
			fresh += size + resultBytes
		}
	}
	if forgotten > 0 {
		t.list = slices.DeleteFunc(t.list, func(c *command) bool { return c.forgotten })
	}
	results := 0
	for _, c := range ended {
		if c.keptBytes() == 0 || crowded && c.ToldNs != 0 {
			c.order = nil
		}
		if !c.forgotten {
			results += 1 + cap(c.order)*turnBytes/resultBytes
		}
	}
	host.results.Add(int64(results - t.results))
	t.results = results
	if fresh > keptStaleOutput/2 && t.tidying == nil {
		t.tidying = time.AfterFunc(freshFor, func() {
			defer panics.Recover(t.Sandbox.LoseTo)
			t.mu.Lock()
			defer t.mu.Unlock()
			t.tidying = nil
			t.tidyLocked()
		})
	}
}

// ListEnded returns the latest commands that have ended, latest first.
func (t *Table) ListEnded() (ended []*api.CommandInfo) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range slices.Backward(t.list) {
		if c.Exit != nil && c.Info.Pid != 0 && len(ended) < keptResults {
			ended = append(ended, c.Info) // it no longer changes
		}
	}
	return ended
}
