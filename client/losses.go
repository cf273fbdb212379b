package client

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// A replay needs proof that the save is whole, and that each number from its count to the latest belongs to a call of this handle's.
// testdata/losses.json has the cases that this and the Python SDK must both pass.

// A savedState is what is known of the state that a recovery starts from.
type savedState struct {
	digest string
	// count is how many of the sandbox's numbered calls it has, if that is known.
	count   uint64
	counted bool
	// running has the commands that it has caught halfway.
	running []string
	// filesOnly says that it has no processes, and is a save of this very sandbox.
	filesOnly, harmed bool
}

// losses are what a saved state lacks.
type losses struct {
	calls []LostCall
	// replay has the calls to make again, in their order, and seen what to wait for between them.
	replay []pastCall
	seen   []progress
	// obstacle says why a replay could not give the same state, if it could not.
	obstacle       string
	lacksProcesses bool
	// idle is the gap after the last call, and lastGap that before the first call that is left to its caller, if there is one.
	idle, lastGap time.Duration
	// isOwnSave says that it is the handle's own snapshot or start, so that all of the first gap came after it.
	isOwnSave bool
}

func (l *losses) addUnknown(what string) {
	l.calls, l.obstacle = append(l.calls, LostCall{what, true}), cmp.Or(l.obstacle, "it has lost "+what)
}

// left returns the keys of the calls that their callers will repeat, and an obstacle if one of them is in doubt.
//
// A caller that has gone on to another change has accepted a call. A read, a call during the recovery, and input that got no
// answer leave that open, as they may come from another goroutine or from the call itself.
func (h *history) left(calls []*pastCall, answered func(*pastCall) bool) (left map[string]bool, obstacle string) {
	var lastAnswered, wentOn uint64
	for _, c := range calls {
		if answered(c) {
			lastAnswered = c.began
		}
		if c.began < h.recoveryBegan && (answered(c) || c.command() == "") {
			wentOn = c.began
		}
	}
	left = map[string]bool{}
	for _, c := range calls {
		acceptedBefore := wentOn
		if c.lost {
			acceptedBefore = lastAnswered
		}
		if answered(c) || c.ended != 0 && c.ended < acceptedBefore {
			continue
		}
		left[c.key] = true
		if !c.lost && c.ended != 0 && c.ended < h.lastCall {
			obstacle = "it is not known whether the caller has gone on from this call or repeats it: " + c.String()
		}
	}
	return left, obstacle
}

// lossesOf compares the calls of that generation with a saved state.
func (h *history) lossesOf(generation uint64, state savedState) (found losses) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.enter(generation)
	calls := slices.DeleteFunc(slices.Clone(h.calls), func(c *pastCall) bool { return c.generation != 0 && c.generation != generation })
	if !state.counted {
		for _, c := range calls {
			found.calls = append(found.calls, LostCall{c.String(), c.answered})
		}
		found.addUnknown("any of its calls, as it is not known which the saved state has")
		return found
	}
	found = h.compare(calls, generation, state.count, state.running)
	found.idle, found.isOwnSave = time.Since(h.changedAt), state.digest == h.digest
	// Such a save ends its generation. So a later number shows that the sandbox had started from it.
	found.lacksProcesses = state.filesOnly && h.latest <= state.count
	if found.lacksProcesses {
		found.addUnknown("all its processes, as only its files were saved")
	}
	if !h.knowsCount {
		found.addUnknown("whatever other handles have done, as no answer has told this one of that")
	}
	if state.harmed {
		found.obstacle = "its last save has a harmed background job"
	}
	return found
}

// endings returns the commands whose ends callers have seen, and when they last saw each end that was not interrupted.
func (h *history) endings(generation uint64) (ended []string, trusted map[string]uint64) {
	trusted, listed := map[string]uint64{}, map[string]bool{}
	for _, p := range h.seen {
		if !p.ended || p.generation != generation {
			continue
		}
		if !listed[p.command] {
			ended, listed[p.command] = append(ended, p.command), true
		}
		if p.trusted {
			trusted[p.command] = p.at
		}
	}
	return ended, trusted
}

func (h *history) compare(calls []*pastCall, generation, saved uint64, running []string) (found losses) {
	ended, trusted := h.endings(generation)
	// An end that its caller has seen answers the call that started the command, and the input that came before it.
	answered := func(c *pastCall) bool { return c.answered || trusted[c.key] != 0 || c.began < trusted[c.command()] }
	var savedBegan uint64
	for _, c := range calls {
		if c.number != 0 && c.number <= saved || !c.hasChosenKey() && c.first != 0 && c.first <= saved {
			savedBegan = c.began
		}
	}
	left, doubt := h.left(calls, answered)
	found.obstacle = doubt
	for _, command := range ended {
		if slices.Contains(running, command) {
			found.calls = append(found.calls, LostCall{"the end of " + h.nameOf(command), trusted[command] != 0})
		}
	}
	place := func(c *pastCall) uint64 { return cmp.Or(2*c.number, 2*c.after+1) }
	slices.SortStableFunc(calls, func(a, b *pastCall) int { return cmp.Compare(place(a), place(b)) })

	highest, numbers, uncounted := saved, map[uint64]bool{}, false
	for _, c := range calls {
		isLeft, number := left[c.key] || left[c.command()], cmp.Or(c.number, c.first)
		switch {
		case number != 0 && number <= saved || c.number == 0 && c.ended != 0 && c.ended < savedBegan:
			if isLeft {
				found.obstacle = "the saved state has begun a call that got no answer: " + c.String()
			}
			continue
		case c.failure != 0 && c.after < saved:
			continue
		case c.failure == 0 && c.number == 0 && (c.after < saved || !isLeft && (!answered(c) || c.hasChosenKey())):
			found.obstacle = "it is not known whether the saved state lacks this call: " + c.String()
		}
		if number != 0 {
			highest, numbers[number] = max(highest, number), true
		}
		uncounted = uncounted || c.isUncounted()
		found.calls = append(found.calls, LostCall{c.String(), answered(c)})
		if !isLeft {
			found.replay = append(found.replay, *c)
		} else if found.lastGap == 0 {
			found.lastGap = c.gap
		}
	}
	h.addWaits(&found, running, left, generation, savedBegan)
	h.addReads(&found, generation, savedBegan)
	slices.SortFunc(found.seen, func(a, b progress) int { return cmp.Compare(a.at, b.at) })
	switch missing := highest - saved - uint64(len(numbers)); {
	case h.forgotten > saved:
		found.addUnknown("earlier calls, which were too many or too large to remember")
	case uncounted:
		found.addUnknown("any of its calls, as its host had not numbered them")
	case missing > 0:
		found.addUnknown(fmt.Sprint(missing, " calls or connections that this handle did not make, or got no answer to"))
	}
	return found
}

func (h *history) nameOf(command string) string {
	if i := slices.IndexFunc(h.calls, func(c *pastCall) bool { return c.key == command }); i >= 0 {
		return h.calls[i].String()
	}
	return "command " + command
}

// addWaits adds what callers have seen of the commands that are running or will be replayed. The saved state is from after savedBegan.
func (h *history) addWaits(found *losses, running []string, left map[string]bool, generation, savedBegan uint64) {
	present, calls := map[string]bool{}, map[string]*pastCall{}
	for _, command := range running {
		present[command] = !left[command]
	}
	for _, c := range found.replay {
		present[c.key] = true
	}
	for _, c := range slices.Backward(h.calls) {
		calls[c.key] = c
	}
	all := slices.Clone(h.seen)
	for _, p := range h.recent {
		p.givenUp = false // no call has overtaken it
		if p.whole {
			all = append(all, p)
		}
	}
	for _, p := range all {
		name := p.command
		if c := calls[p.command]; c != nil {
			name, p.from = c.String(), c.start
		}
		switch {
		case !present[p.command] || p.generation != 0 && p.generation != generation || !p.ended && p.at < savedBegan:
		case p.ended || p.whole && !p.givenUp:
			found.seen = append(found.seen, p)
		default:
			found.obstacle = "it is not known how far this command had got when its caller went on: " + name
		}
	}
}
