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
// the count, so a save that the handle did not ask for is no obstacle. See journal/recover.md.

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
	// gap is for how long no call had begun, and no command had been seen to end, before it.
	gap time.Duration
	// answered says that its caller has had an answer that stands, and failure what kind of error that was, if it had no effect.
	answered bool
	failure  api.Failure_Kind
	// lost says that it ended as SandboxLost, which no caller can accept.
	lost bool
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

// isUncounted reports whether it has changed the sandbox with no number, as below level 4. Input need not change anything.
func (c *pastCall) isUncounted() bool {
	return c.answered && c.failure == 0 && c.number == 0 && c.first == 0 && c.command() == ""
}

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
	ran            time.Duration
	// saved is the digest of the snapshot that was taken at its end, if any.
	saved string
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
	// knowsCount says that the handle has learnt how far the sandbox's numbers had got.
	knowsCount bool
	// digest is that of the last state that it has saved or started from.
	digest string
	// exposed says that the handle has connected to a port.
	exposed bool
	// heir is the id of the sandbox that has replaced this one.
	heir string
	// replacing says that there may be one.
	replacing bool
	// open has what ends each call that is under way.
	open map[*context.CancelFunc]bool
}

// opening returns a context for one call, which ends when the sandbox is replaced. Call done when the call has ended.
func (h *history) opening(ctx context.Context) (_ context.Context, done func()) {
	if h == nil {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.heir != "" {
		cancel()
	}
	if h.open == nil {
		h.open = map[*context.CancelFunc]bool{}
	}
	h.open[&cancel] = true
	return ctx, func() {
		cancel()
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.open, &cancel)
	}
}

// noteCount is for a fork, a recovery or a rollback that this very handle has made.
func (h *history) noteCount(digest string) {
	if h != nil {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.knowsCount, h.digest, h.changedAt = true, digest, time.Now()
	}
}

// now returns the present moment.
func (h *history) now() uint64 {
	if h == nil {
		return 0
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.tick()
}

// notePause is for one that began after that moment. It may be another goroutine's, so it accepts no call for its caller.
func (h *history) notePause(began uint64) {
	if h != nil {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.knowsCount = true
		h.dropReadsBefore(began)
	}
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

// begin takes req for its own. A nil history remembers nothing.
func (h *history) begin(req change, target *api.Target, send resender) *pastCall {
	if h == nil {
		return nil
	}
	c := &pastCall{req: req, send: send, key: target.Key, bytes: proto.Size(req), generation: target.Generation}
	if h.add(c) > allowance {
		h.surplus.add(h, c)
	}
	return c
}

// add returns about how much memory the history then takes.
func (h *history) add(c *pastCall) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.heir != "" {
		return 0
	}
	h.enter(c.generation)
	for _, p := range h.recent {
		h.addSeen(p)
	}
	c.after, c.began, c.start = h.latest, h.tick(), time.Now()
	c.gap, h.changed, h.changedAt = c.start.Sub(h.changedAt), c.began, c.start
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
		h.latest, h.knowsCount = max(h.latest, c.number), h.knowsCount || c.number != 0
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
		c.ended, c.answered = h.tick(), !isFault(err) && !h.recent[c.key].givenUp
		c.lost = api.KindOf(err) == api.SandboxLost
		if c.answered && c.number == 0 {
			c.failure = api.KindOf(err)
		}
	}
	if seen != nil {
		seen.at, seen.ended, seen.trusted = h.tick(), true, !isFault(err)
		h.addSeen(*seen)
		h.changedAt, h.digest = time.Now(), cmp.Or(seen.saved, h.digest)
	}
	return err
}

// saving is for a save that is about to begin. Call saved once it is acknowledged.
func (h *history) saving() (saved func(digest string)) {
	if h == nil {
		return func(string) {}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	began := h.tick()
	h.changed, h.changedAt = began, time.Now()
	return func(digest string) {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.knowsCount, h.digest = true, digest
		for len(h.calls) > 0 && h.calls[0].ended != 0 && h.calls[0].ended < began {
			h.dropOldest()
		}
		h.seen = slices.DeleteFunc(h.seen, func(p progress) bool { return p.at < began })
		maps.DeleteFunc(h.recent, func(_ string, p progress) bool { return p.at < began })
		h.dropReadsBefore(began)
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
	h.heir, h.replacing = heir, api.KindOf(err) == api.Unavailable
	if err == nil {
		for cancel := range h.open {
			(*cancel)()
		}
	}
	return err
}
