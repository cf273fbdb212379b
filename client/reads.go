package client

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/forkyard/forkyard/api"
)

// A caller may wait for a background job by reading its files. So a replay makes each read again, until it gives what it gave.

// mostReads is how many a handle remembers.
const mostReads = 1024

// A pastRead is what a caller has learnt of a path.
type pastRead struct {
	name, container string
	again           func(context.Context, *Sandbox) error
	failure         api.Failure_Kind
	answer          checksum
	generation, at  uint64
	// took is the time since the caller's last change, or the last end of a command.
	took time.Duration
}

func (r *pastRead) isLike(other *pastRead) bool {
	return r.failure == other.failure && r.answer == other.answer
}

// summarize leaves out times, and the sizes of directories, which differ in any replay.
func summarize(infos ...*api.FileInfo) (sum checksum) {
	for _, info := range infos {
		size := info.GetSize()
		if info.GetMode()&syscall.S_IFMT == syscall.S_IFDIR {
			size = 0
		}
		var one checksum
		one.add(fmt.Appendf(nil, "%q %q %d %d %d %d", info.GetName(), info.GetLink(), info.GetMode(), info.GetUid(), info.GetGid(), size))
		sum.length, sum.crc = sum.length+1, sum.crc+one.crc // in any order
	}
	return sum
}

// noteRead is for one that has ended with err. again makes it through another handle, and is nil if no replay could compare it.
func (s *Sandbox) noteRead(name string, answer checksum, err error, again func(context.Context, *Sandbox) error) {
	kind := api.KindOf(err)
	if s.history == nil || err != nil && kind != api.NotFound && kind != api.Invalid {
		return
	}
	s.history.addRead(&pastRead{name: name, container: s.container, again: again, failure: kind, answer: answer, generation: s.Generation()})
}

// addRead leaves out one that has told nothing new since the last change.
func (h *history) addRead(r *pastRead) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.enter(r.generation)
	for _, old := range slices.Backward(h.reads) {
		if old.at < h.changed || old.generation != r.generation {
			break
		}
		if old.name == r.name && old.container == r.container {
			if old.isLike(r) {
				return
			}
			break
		}
	}
	r.at, r.took = h.tick(), time.Since(h.changedAt)
	if h.reads = append(h.reads, r); len(h.reads) > mostReads {
		h.forgottenRead, h.reads = h.reads[0].at, h.reads[1:]
	}
}

func (h *history) dropReadsBefore(moment uint64) {
	h.reads = slices.DeleteFunc(h.reads, func(r *pastRead) bool { return r.at < moment })
	if h.forgottenRead < moment {
		h.forgottenRead = 0
	}
}

// earlierAnswers returns a poll's answers but its last, if no lost call came before it. A save may have followed.
func (l *losses) earlierAnswers() map[*pastRead]bool {
	earlier, last := map[*pastRead]bool{}, map[[2]string]*pastRead{}
	for _, p := range l.seen {
		if p.read != nil && (len(l.replay) == 0 || p.at < l.replay[0].began) {
			what := [2]string{p.read.container, p.read.name}
			earlier[last[what]], last[what] = true, p.read
		}
	}
	return earlier
}

// addReads adds those that may have come after the saved state, which is from after savedBegan.
func (h *history) addReads(found *losses, generation, savedBegan uint64) {
	if h.forgottenRead > savedBegan {
		found.obstacle = "its caller's reads were too many to remember"
	}
	for _, r := range h.reads {
		switch {
		case r.at < savedBegan || r.generation != 0 && r.generation != generation:
		case r.again == nil:
			found.obstacle = "it is not known what this read had told its caller: " + r.name
		default:
			found.seen = append(found.seen, progress{at: r.at, read: r})
		}
	}
}

// await makes the read until it gives what it gave. The heir remembers only that answer, as its caller has seen no other.
func (r *pastRead) await(ctx context.Context, heir *Sandbox, queue time.Duration) error {
	for wait, isUp := newPatience(heir, slowest*r.took+queue), false; !isUp; {
		probe := heir.client.SandboxAt(heir.ID, heir.Generation()).In(r.container)
		err := r.again(ctx, probe)
		if len(probe.history.reads) == 0 {
			return err
		}
		if now := probe.history.reads[0]; now.isLike(r) {
			heir.history.addRead(now)
			return nil
		}
		select {
		case <-wait.next:
			if isUp, err = wait.look(ctx); err != nil {
				return err
			}
		case <-time.After(10 * time.Millisecond):
		}
	}
	return diverged("the replay of %s has not given what its caller had seen", r.name)
}
