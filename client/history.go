package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
)

// A handle remembers its calls since its sandbox's last save, for Recover. Hosts number the calls that change a sandbox, and save
// the count. So a save that the handle did not ask for is no obstacle, and a gap shows a call from elsewhere. See journal/recover.md.

// A handle forgets its oldest calls beyond these.
const mostCalls, mostCallBytes = 4096, 16 << 20

// A change is a request that changes a sandbox.
type change interface {
	proto.Message
	GetTarget() *api.Target
}

// A resender makes a call again, to another sandbox.
type resender func(context.Context, *Sandbox, change) error

// A pastCall's fields are guarded by history.mu.
type pastCall struct {
	req change
	// send is nil for an Exec.
	send       resender
	key        string
	bytes      int
	generation uint64
	// after is the highest number that the handle knew when it began. number is zero if the host gave none, as for a repeat.
	// first is as api.GuestResponse.FirstNumber.
	after, number, first uint64
	// began and ended are by history.clock.
	began, ended uint64
	start        time.Time
	// answered says that its caller has had an answer that stands, and failure what kind of error that was, if it had no effect.
	answered bool
	failure  api.Failure_Kind
	// lost says that it ended as SandboxLost, which no caller can accept.
	lost   bool
	cancel context.CancelFunc
}

func (c *pastCall) String() string {
	name, what := string(c.req.ProtoReflect().Descriptor().Name()), ""
	switch req := c.req.(type) {
	case *api.ExecRequest:
		what = cmp.Or(req.Script, fmt.Sprint(req.Argv))
	case *api.MoveRequest:
		what = req.From
	case interface{ GetPath() string }:
		what = req.GetPath()
	default:
		what = c.command()
	}
	return fmt.Sprintf("%s %.200s", name, what)
}

// hasChosenKey reports whether its caller chose its key, so that it may be a repeat of a command from long before.
func (c *pastCall) hasChosenKey() bool { return c.send == nil && c.req.GetTarget().GetKey() != "" }

// command is the one that it is addressed to, if any.
func (c *pastCall) command() string {
	if req, ok := c.req.(interface{ GetCommand() string }); ok {
		return req.GetCommand()
	}
	return ""
}

// A progress is how far a caller has seen a command get.
type progress struct {
	command        string
	generation, at uint64
	stdout, stderr checksum
	// whole says that both were seen from their start.
	whole bool
	// These are of one that has ended. trusted says that it was not interrupted.
	ended, trusted bool
	code           int32
	// These are of one that has not. givenUp says that its caller was waiting for the end, so that its output does not tell how far it had got.
	givenUp     bool
	from, until time.Time
	// read is set, with only at, for what a caller has seen of a file instead.
	read *pastRead
}

type history struct {
	surplus *surplus

	mu    sync.Mutex
	calls []*pastCall
	seen  []progress
	// recent has, by command, what has been seen since the last call began.
	recent map[string]progress
	reads  []*pastRead
	// changed is when the last change or save began, and forgottenRead when the last read that was given up had ended.
	changed, forgottenRead uint64
	// changedAt is the time of that change, or of the last end of a command.
	changedAt time.Time
	bytes     int
	clock     uint64
	// These are when the last call of any kind began, and when the last recovery was asked for.
	lastCall, recoveryBegan uint64
	// The other two are numbers of that generation.
	generation, latest, forgotten uint64
	// exposed says that the handle has connected to a port.
	exposed bool
	// heir is the id of the sandbox that has replaced this one.
	heir string
	// replacing says that there may be one.
	replacing bool
}

func (h *history) tick() uint64 {
	h.clock++
	return h.clock
}

func (h *history) enter(generation uint64) {
	if generation > h.generation {
		h.generation, h.latest, h.forgotten, h.forgottenRead = generation, 0, 0, 0
	}
}

// begin takes req for its own. The context that it returns ends when the sandbox is replaced. A nil history remembers nothing.
func (h *history) begin(ctx context.Context, req change, target *api.Target, send resender) (context.Context, *pastCall) {
	if h == nil {
		return ctx, nil
	}
	c := &pastCall{req: req, send: send, key: target.Key, bytes: proto.Size(req), generation: target.Generation}
	ctx, c.cancel = context.WithCancel(ctx)
	if h.add(c) > allowance {
		h.surplus.add(h, c)
	}
	return ctx, c
}

// add returns about how much memory the history then takes.
func (h *history) add(c *pastCall) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.heir != "" {
		c.cancel()
		return 0
	}
	h.enter(c.generation)
	for _, p := range h.recent {
		h.addSeen(p)
	}
	c.after, c.began, c.start = h.latest, h.tick(), time.Now()
	h.changed, h.changedAt = c.began, c.start
	h.calls, h.bytes = append(h.calls, c), h.bytes+c.bytes
	for h.bytes > mostCallBytes || len(h.calls) > mostCalls {
		h.forgetOldest()
	}
	return h.bytes + len(h.calls)*callOverhead
}

// forgetThrough gives up the call that began then, and all that came before it.
func (h *history) forgetThrough(began uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for len(h.calls) > 0 && h.calls[0].began <= began {
		h.forgetOldest()
	}
	h.seen = slices.DeleteFunc(h.seen, func(p progress) bool { return p.at < began })
}

// noteProgress is for a command that has not ended.
func (h *history) noteProgress(p progress) {
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.recent == nil {
		h.recent = map[string]progress{}
	}
	p.at, p.until, p.givenUp = h.tick(), time.Now(), p.givenUp || h.recent[p.command].givenUp
	h.recent[p.command] = p
}

func (h *history) addSeen(p progress) {
	delete(h.recent, p.command)
	if h.seen = append(h.seen, p); len(h.seen) <= 2*mostCalls {
		return
	}
	for passed := false; !passed && len(h.calls) > 0; h.forgetOldest() { // the next call has waited for the oldest
		passed = h.calls[0].began > h.seen[0].at
	}
	h.seen = h.seen[1:]
}

func (h *history) forgetOldest() {
	h.forgotten = max(h.forgotten, cmp.Or(h.calls[0].number, h.calls[0].after+1))
	h.dropOldest()
}

func (h *history) dropOldest() {
	h.bytes -= h.calls[0].bytes
	h.calls[0], h.calls = nil, h.calls[1:]
}

func (h *history) noteAnswer(c *pastCall, generation, number, first uint64) {
	if c == nil || generation == 0 {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	c.generation, c.number, c.first = generation, cmp.Or(c.number, number), cmp.Or(c.first, first)
	h.enter(generation)
	if generation == h.generation {
		h.latest = max(h.latest, c.number)
	}
}

// isFault reports whether an error leaves a call's outcome unknown, or not to be trusted.
func isFault(err error) bool {
	kind := api.KindOf(err)
	return kind == api.Interrupted || kind == api.SandboxLost || kind == api.Unavailable
}

// end returns the error that the caller is to have. c and seen may be nil.
func (h *history) end(c *pastCall, seen *progress, err error) error {
	if h == nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.heir != "" || h.replacing && api.KindOf(err) == api.NotFound && strings.Contains(err.Error(), "there is no sandbox") { // its host may hear of that first
		err, seen = api.Errorf(api.SandboxLost, "the sandbox has been recovered as %s, which Recover returns", cmp.Or(h.heir, "another")), nil
	}
	if c != nil {
		c.cancel()
		c.ended, c.answered = h.tick(), !isFault(err) && !h.recent[c.key].givenUp
		c.lost = api.KindOf(err) == api.SandboxLost
		if c.answered && c.number == 0 {
			c.failure = api.KindOf(err)
		}
	}
	if seen != nil {
		seen.at, seen.ended, seen.trusted = h.tick(), true, !isFault(err)
		h.addSeen(*seen)
		h.changedAt = time.Now()
	}
	return err
}

// saving is for a save that is about to begin. Call saved once it is acknowledged.
func (h *history) saving() (saved func()) {
	if h == nil {
		return func() {}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	began := h.tick()
	h.changed, h.changedAt = began, time.Now()
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		for len(h.calls) > 0 && h.calls[0].ended != 0 && h.calls[0].ended < began {
			h.dropOldest()
		}
		h.seen = slices.DeleteFunc(h.seen, func(p progress) bool { return p.at < began })
		maps.DeleteFunc(h.recent, func(_ string, p progress) bool { return p.at < began })
		h.reads = slices.DeleteFunc(h.reads, func(r *pastRead) bool { return r.at < began })
		if h.forgottenRead < began {
			h.forgottenRead = 0
		}
	}
}

func (h *history) noteCall() {
	if h != nil {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.lastCall = h.tick()
	}
}

func (h *history) noteExposure() {
	if h != nil {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.exposed = true
	}
}

// replace runs fork, which returns the heir's id, and then ends the open calls.
func (h *history) replace(fork func(exposed bool) (heir string, err error)) error {
	h.mu.Lock()
	exposed := h.exposed
	h.replacing, h.recoveryBegan = true, h.tick()
	h.mu.Unlock()
	heir, err := fork(exposed)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.heir, h.replacing = heir, false
	if err == nil {
		for _, c := range h.calls {
			c.cancel()
		}
	}
	return err
}

// losses are what a saved state lacks.
type losses struct {
	calls []LostCall
	// replay has the calls to make again, in their order, and seen what to wait for between them.
	replay []pastCall
	seen   []progress
	// obstacle says why a replay could not give the same state, if it could not.
	obstacle string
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

// lossesOf compares the history with a state that has the calls of that generation up to the number saved, and those commands.
func (h *history) lossesOf(generation, saved uint64, running ...*api.CommandInfo) (found losses) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.enter(generation)
	calls := slices.DeleteFunc(slices.Clone(h.calls), func(c *pastCall) bool { return c.generation != 0 && c.generation != generation })
	trusted := map[string]bool{}
	for _, p := range h.seen {
		trusted[p.command] = trusted[p.command] || p.trusted && p.generation == generation
	}
	answered := func(c *pastCall) bool { return c.answered || trusted[c.key] }
	var savedBegan uint64
	for _, c := range calls {
		if c.number != 0 && c.number <= saved || !c.hasChosenKey() && c.first != 0 && c.first <= saved {
			savedBegan = c.began
		}
	}
	left, doubt := h.left(calls, answered)
	found.obstacle = doubt
	place := func(c *pastCall) uint64 { return cmp.Or(2*c.number, 2*c.after+1) }
	slices.SortStableFunc(calls, func(a, b *pastCall) int { return cmp.Compare(place(a), place(b)) })

	highest, accounted := saved, saved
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
		case c.failure == 0:
			highest, accounted = max(highest, c.number), accounted+1
			if c.number == 0 && (c.after < saved || !isLeft && (!answered(c) || c.hasChosenKey())) {
				found.obstacle = "it is not known whether the saved state lacks this call: " + c.String()
			}
		}
		found.calls = append(found.calls, LostCall{c.String(), answered(c)})
		if !isLeft {
			found.replay = append(found.replay, *c)
		}
	}
	h.addWaits(&found, running, left, generation, savedBegan)
	h.addReads(&found, generation, savedBegan)
	slices.SortFunc(found.seen, func(a, b progress) int { return cmp.Compare(a.at, b.at) })
	if h.forgotten > saved {
		found.addUnknown("earlier calls, which were too many or too large to remember")
	} else if highest > accounted {
		found.addUnknown(fmt.Sprint(highest-accounted, " calls or connections that this handle did not make"))
	}
	return found
}

// addWaits adds what callers have seen of the commands that are running or will be replayed. The saved state is from after savedBegan.
func (h *history) addWaits(found *losses, running []*api.CommandInfo, left map[string]bool, generation, savedBegan uint64) {
	present, calls := map[string]bool{}, map[string]*pastCall{}
	for _, c := range running {
		present[c.Command] = !left[c.Command]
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
