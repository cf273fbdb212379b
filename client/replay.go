package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
)

// Output that a caller had seen after some time must come again within so many times that, and the time for which it may queue.
const slowest = 4

// A replayed is a command of a replay.
type replayed struct {
	name  string
	queue time.Duration
	// done is nil unless it has been followed.
	done           chan struct{}
	stdout, stderr prefixes
	result         *Result
	err            error
}

// prefixes has the checksums of an output, and of those beginnings of it that callers had seen.
type prefixes struct {
	all sums
	// ahead has the lengths that are yet to be reached, in order.
	ahead    []uint64
	byLength map[uint64]*prefix
}

type prefix struct {
	reached chan struct{}
	sum     checksum
}

// expect comes before any Write.
func (p *prefixes) expect(length uint64) {
	if i, found := slices.BinarySearch(p.ahead, length); !found && length > 0 {
		if p.byLength == nil {
			p.byLength = map[uint64]*prefix{}
		}
		p.ahead, p.byLength[length] = slices.Insert(p.ahead, i, length), &prefix{reached: make(chan struct{})}
	}
}

func (p *prefixes) Write(data []byte) (int, error) {
	rest := data
	for ; len(p.ahead) > 0 && p.ahead[0] <= p.all.exact.length+uint64(len(rest)); p.ahead = p.ahead[1:] {
		part := p.ahead[0] - p.all.exact.length
		p.all.add(rest[:part])
		rest = rest[part:]
		at := p.byLength[p.ahead[0]]
		at.sum = p.all.exact
		close(at.reached)
	}
	p.all.add(rest)
	return len(data), nil
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// replay begins the calls in the order in which they took effect, each after what its caller had seen of commands and files.
func replay(ctx context.Context, heir *Sandbox, lost *losses, queue time.Duration) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var last time.Time // when a call was last made, or a command seen to end
	var began time.Time
	if lost.isOwnSave {
		began = time.Now()
	}
	commands, seen := map[string]*replayed{}, lost.seen
	command := func(id string) *replayed {
		if commands[id] == nil {
			output := prefixes{all: sums{ignored: heir.client.replayIgnores}}
			commands[id] = &replayed{name: "command " + id, queue: queue, stdout: output, stderr: output}
		}
		return commands[id]
	}
	maybeSaved, areSaved := lost.earlierAnswers(), false
	awaitRead := func(read *pastRead) error {
		if areSaved && maybeSaved[read] {
			return nil
		}
		err := read.await(ctx, heir, queue)
		if errors.Is(err, ErrDiverged) && maybeSaved[read] {
			areSaved, err = true, nil
		}
		return err
	}
	awaitBefore := func(moment uint64) error {
		for ; len(seen) > 0 && seen[0].at < moment; seen = seen[1:] {
			var err error
			if read := seen[0].read; read != nil {
				err = awaitRead(read)
			} else {
				err = command(seen[0].command).compare(ctx, heir, seen[0])
			}
			if err != nil {
				return err
			}
			if seen[0].ended {
				last = time.Now()
			}
		}
		return nil
	}
	for _, p := range seen {
		command(p.command).stdout.expect(p.stdout.length)
		command(p.command).stderr.expect(p.stderr.length)
	}
	for _, call := range lost.replay {
		if err := awaitBefore(call.began); err != nil {
			return err
		}
		keepApart(last, call.gap)
		if err := awaitJobs(ctx, heir, cmp.Or(last, began), min(call.gap, max(queue, defaultQueue))); err != nil {
			return err
		}
		last = time.Now()
		var err error
		if req, ok := call.req.(*api.ExecRequest); !ok {
			err = heir.resend(ctx, &call)
		} else if c := command(call.key); c.done == nil { // or else it is a repeat, and is being followed
			c.name = call.String()
			err = c.start(ctx, heir, req, call.key)
		} else if call.failure != 0 {
			continue
		}
		if isFault(err) {
			return err
		}
		if api.KindOf(err) != call.failure {
			return diverged("%v gave %v, and its replay %v", &call, call.failure, err)
		}
	}
	if err := awaitBefore(^uint64(0)); err != nil {
		return err
	}
	keepApart(last, lost.idle)
	return awaitJobs(ctx, heir, cmp.Or(last, began), min(cmp.Or(lost.lastGap, lost.idle), max(queue, defaultQueue)))
}

// awaitJobs repeats the rest of a caller's wait since last for as long as a program has work in it, as the caller may have waited for that.
func awaitJobs(ctx context.Context, heir *Sandbox, last time.Time, gap time.Duration) error {
	target := heir.Target()
	target.AwaitJobsUs = time.Until(last.Add(gap)).Microseconds()
	if target.AwaitJobsUs <= 0 {
		return nil
	}
	_, err := guestCall(ctx, heir, heir.client.Guest.ListCommands, target)
	return err
}

// keepApart repeats a caller's wait since last, up to a second. Python's bytecode goes by whole seconds, so files must not get closer times than they had.
func keepApart(last time.Time, gap time.Duration) {
	time.Sleep(time.Until(last.Add(min(gap, 1020*time.Millisecond))))
}

func (s *Sandbox) resend(ctx context.Context, call *pastCall) error {
	req := proto.Clone(call.req).(change)
	if input, ok := req.(*api.InputRequest); ok {
		input.HeldUs, input.DelayedUs = 0, 0
		if len(input.Data) == 0 && !input.Close {
			return nil
		}
	}
	target := req.GetTarget()
	target.Sandbox, target.Generation, target.Host = s.ID, s.Generation(), s.Host()
	return call.send(ctx, s, req)
}

// start returns once the command has started, or has failed to.
func (c *replayed) start(ctx context.Context, heir *Sandbox, req *api.ExecRequest, key string) error {
	req = proto.CloneOf(req)
	req.Snapshot, req.Replayed = false, true
	if req.Background {
		_, err := heir.execAs(ctx, req, key, Output{})
		return err
	}
	started, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		c.result, c.err = heir.execAs(ctx, req, key, Output{Stdout: &c.stdout, Stderr: &c.stderr, Started: func(*api.Started) { close(started) }})
	}()
	select {
	case <-started:
	case <-done:
		if c.result.Command == "" {
			return c.err
		}
	}
	c.done = done
	return nil
}

// compare waits until the command has got as far as it had.
func (c *replayed) compare(ctx context.Context, heir *Sandbox, was progress) error {
	if c.done == nil {
		c.done = make(chan struct{})
		go func() {
			defer close(c.done)
			c.result, c.err = heir.attachStrictly(ctx, was.command, Output{Stdout: &c.stdout, Stderr: &c.stderr}, false)
		}()
	}
	if !was.ended {
		return c.compareSoFar(ctx, heir, was)
	}
	if err := newPatience(heir, slowest*was.ran+max(c.queue, defaultQueue)).await(ctx, c.done, nil); err != nil {
		return err
	}
	if !isClosed(c.done) {
		return diverged("the replay of %s has not ended", c.name)
	}
	switch exit := c.result.Exit; {
	case isFault(c.err):
		return c.err
	case exit == nil:
		return diverged("the end of %s cannot be compared: %v", c.name, c.err)
	case exit.Code != was.code:
		return diverged("%s ended with %d, and its replay with %d", c.name, was.code, exit.Code)
	case was.whole && (c.stdout.all.final() != was.stdout || c.stderr.all.final() != was.stderr):
		return diverged("the replay of %s has written another output", c.name)
	}
	return nil
}

// A patience is a time that begins again whenever one of its looks finds the sandbox paused. A call that waits costs one look.
type patience struct {
	heir *Sandbox
	step time.Duration
	left int
	// next is when it is time for a look.
	next <-chan time.Time
}

const looks = 16

func newPatience(heir *Sandbox, whole time.Duration) *patience {
	return &patience{heir, whole / looks, looks, time.After(whole / looks)}
}

// look follows a receive from next, and reports whether the time is up.
func (p *patience) look(ctx context.Context) (isUp bool, err error) {
	info, err := p.heir.Get(ctx)
	p.left, p.next = p.left-1, time.After(p.step)
	if info.GetState() == api.Sandbox_PAUSED {
		p.left = looks
	}
	return p.left <= 0, err
}

// await returns once either channel is closed, or the time is up.
func (p *patience) await(ctx context.Context, one, other <-chan struct{}) error {
	for {
		select {
		case <-one:
			return nil
		case <-other:
			return nil
		case <-p.next:
		}
		if isUp, err := p.look(ctx); isUp || err != nil {
			return err
		}
	}
}

func (c *replayed) compareSoFar(ctx context.Context, heir *Sandbox, was progress) error {
	wait := newPatience(heir, slowest*was.until.Sub(was.from)+c.queue)
	for output, want := range map[*prefixes]checksum{&c.stdout: was.stdout, &c.stderr: was.stderr} {
		if want.length == 0 {
			continue
		}
		at := output.byLength[want.length]
		if err := wait.await(ctx, at.reached, c.done); err != nil {
			return err
		}
		if isClosed(at.reached) && at.sum == want {
			continue
		}
		if isClosed(c.done) && isFault(c.err) {
			return c.err
		}
		return diverged("the replay of %s has not written what its caller had seen", c.name)
	}
	return nil
}
