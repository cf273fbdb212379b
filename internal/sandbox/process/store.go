package process

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/pagecache"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

const (
	bufferSize = 1 << 20
	// A capture holds this much of a sandbox's memory at most, and all captures together that much.
	maxBuffered    = 32 * bufferSize
	maxAllBuffered = 256 * bufferSize
	// All captures together hold this much more, of pages that they read from the pager.
	maxAllOffloaded = 64 * bufferSize
	// With more dirty runs than this, short ones are gathered into common chunks.
	gatherAbove = 512
	maxIovecs   = 1024
)

var (
	// A child's pages hold allBuffered while they wait for its parent's blob. So once a process has been copied out,
	// its blob must need no more of that. It needs allOffloaded, whose holders wait for no blob.
	allBuffered  = semaphore.NewWeighted(maxAllBuffered)
	allOffloaded = semaphore.NewWeighted(maxAllOffloaded)
)

// A store turns copied pages into blobs. It puts off hashing until the sandbox has been thawed, unless its buffers
// fill up first.
type store struct {
	sandbox *Sandbox
	options CaptureOptions
	ctx     context.Context
	cancel  context.CancelFunc
	group   *errgroup.Group

	buffered   *semaphore.Weighted
	scattering sync.Mutex
	started    chan struct{}
	start      func()
	finishing  atomic.Bool
	spaces     []*addressSpace
	views      []*pager.View
}

func newStore(ctx context.Context, sandbox *Sandbox, options CaptureOptions) *store {
	s := &store{sandbox: sandbox, options: options, buffered: semaphore.NewWeighted(maxBuffered), started: make(chan struct{})}
	ctx, s.cancel = context.WithCancel(ctx)
	s.group, s.ctx = errgroup.WithContext(ctx)
	s.start = sync.OnceFunc(func() { close(s.started) })
	return s
}

// sink returns where memory goes now.
func (s *store) sink() pack.Sink {
	if s.options.LaterSink != nil && s.finishing.Load() {
		return s.options.LaterSink
	}
	return s.options.Sink
}

// Add implements pack.Sink.
func (s *store) Add(ctx context.Context, hash chunk.Hash, data []byte) (pack.Location, error) {
	return s.sink().Add(ctx, hash, data)
}

// stages reports whether the chunks go straight on to an upload.
func (s *store) stages() bool {
	_, stages := s.sink().(pack.Staging)
	return stages
}

// reserve waits for room to buffer size bytes. A capture that has been called off gets none, though its writers free theirs at once.
func (s *store) reserve(size int64) error {
	if s.ctx.Err() != nil {
		return context.Cause(s.ctx)
	}
	for i, room := range []*semaphore.Weighted{s.buffered, allBuffered} {
		if room.TryAcquire(size) {
			continue
		}
		s.start()
		if room.Acquire(s.ctx, size) != nil {
			s.buffered.Release(int64(i) * size)
			return context.Cause(s.ctx)
		}
	}
	return nil
}

// add copies the dirty pages out of a process, and arranges for space.content.blob to be made from previous. It
// reads the view's offloaded pages later, when the sandbox no longer waits.
func (s *store) add(space *addressSpace, previous *content, dirty pages, view *pager.View) error {
	s.spaces = append(s.spaces, space)
	next := space.content
	next.ready = make(chan struct{})
	var deltas []byte
	editor := sync.OnceValues(func() (*snapshot.BlobEditor, error) {
		<-s.started
		deltas = s.describe(space, view)
		return s.edit(previous, next)
	})
	gathers := len(dirty)+len(view.Offloaded) > gatherAbove
	var writes sync.WaitGroup
	defer s.group.Go(func() error {
		defer close(next.ready)
		writes.Wait()
		e, err := editor()
		if err == nil {
			err = s.writeOffloaded(e, view, gathers)
		}
		if err == nil {
			next.blob, err = e.Finish(s.ctx)
		}
		if err == nil && deltas != nil {
			space.deltas, err = snapshot.WriteBytes(s.ctx, s, deltas)
		}
		return err
	})
	for part := range dirty.batches(bufferSize, maxIovecs) {
		size := int64(part.bytes())
		if err := s.reserve(size); err != nil {
			return err
		}
		data, free := borrowBuffer(size)
		release := func() {
			free()
			s.buffered.Release(size)
			allBuffered.Release(size)
		}
		if err := readScattered(s.ctx, space.pid, part, data); err != nil {
			release()
			return err
		}
		writes.Add(1)
		s.group.Go(func() error {
			defer writes.Done()
			defer release()
			e, err := editor()
			if err != nil {
				return err
			}
			return s.write(e, part, space.untracked, data, previous != nil, gathers)
		})
	}
	return nil
}

// readScattered shares out many runs, as each takes a call and the sandbox is stopped.
func readScattered(ctx context.Context, pid int, where pages, data []byte) error {
	const runsEach = 64
	if !tracee.AnybodyOverrides() { // some may be PROT_NONE
		return tracee.ReadRanges(pid, where, data)
	}
	var chores []chore
	for some := range slices.Chunk(where, runsEach) {
		into := data[:some.bytes()]
		chores, data = append(chores, func(context.Context) error { return tracee.ReadRanges(pid, some, into) }), data[len(into):]
	}
	return doChores(context.WithoutCancel(ctx), chores)
}

// writeOffloaded stores the pages of a view that are not in the process.
func (s *store) writeOffloaded(e *snapshot.BlobEditor, view *pager.View, gathers bool) error {
	group, ctx := errgroup.WithContext(s.ctx)
	readers := 3
	if s.stages() { // they compress too
		readers, ctx = 8, pager.InBulk(ctx)
	}
	group.SetLimit(readers)
	for part := range pages(view.Offloaded).batches(bufferSize, maxIovecs) {
		group.Go(func() error {
			size := int64(part.bytes())
			if err := allOffloaded.Acquire(ctx, size); err != nil {
				return err
			}
			defer allOffloaded.Release(size)
			data, free := borrowBuffer(size)
			defer free()
			if err := view.Read(ctx, part, data); err != nil {
				return err
			}
			return s.write(e, part, nil, data, false, gathers)
		})
	}
	return group.Wait()
}

func borrowBuffer(size int64) (data []byte, free func()) {
	if size < bufferSize/8 {
		return make([]byte, size), func() {}
	}
	return pagecache.Borrow(int(size))
}

// edit starts the next blob from the previous one, with everything but the dirty pages in place.
func (s *store) edit(previous, next *content) (*snapshot.BlobEditor, error) {
	if previous == nil {
		previous = &content{}
	} else if previous.ready != nil {
		<-previous.ready
	}
	if err := s.ctx.Err(); err != nil {
		return nil, err
	}
	e := snapshot.Edit(s.options.Reader, s, previous.blob)
	if err := e.Truncate(s.ctx, tracee.UserTop); err != nil {
		return nil, err
	}
	for _, run := range previous.held.minus(next.held) {
		if err := e.Zero(s.ctx, int64(run.Start), int64(run.Size())); err != nil {
			return nil, err
		}
	}
	for source, equal := range next.equal {
		for _, run := range equal.minus(previous.equal[source]) {
			if err := e.Copy(s.ctx, source.Blob, int64(run.Start), int64(run.Size())); err != nil {
				return nil, err
			}
		}
	}
	return e, nil
}

// write stores a batch. It compares the pages that may be unchanged if it edits, and gathers the other short runs if asked.
func (s *store) write(e *snapshot.BlobEditor, where, untracked pages, data []byte, edits, gathers bool) error {
	// Scattered pages are read back in order, so two batches of them must not be mixed on the disk.
	if len(data)/len(where) < snapshot.SlotSize && !s.stages() {
		s.scattering.Lock()
		defer s.scattering.Unlock()
	}
	// Comparing costs a read of the old chunk, which only a long run is likely to repay, or one that may not have been written.
	doubtful := func(run span) bool { return edits && (run.Size() >= snapshot.SlotSize || untracked.within(run) != nil) }
	for len(where) > 0 {
		n := 0
		for gathers && n < len(where) && where[n].Size() < snapshot.SlotSize && !doubtful(where[n]) {
			n++
		}
		runs := where[:max(n, 1)]
		var err error
		switch part := data[:runs.bytes()]; {
		case n > 0:
			err = e.Gather(s.ctx, runs.ranges(), part)
		case doubtful(runs[0]):
			err = e.Update(s.ctx, int64(runs[0].Start), part)
		default:
			err = e.Write(s.ctx, int64(runs[0].Start), part)
		}
		if err != nil {
			return err
		}
		where, data = where[len(runs):], data[runs.bytes():]
	}
	return nil
}

func (s *store) abandon() {
	s.cancel()
	s.start()
	_ = s.wait()
}

// wait returns when all the blobs have been made, or have failed.
func (s *store) wait() error {
	err := s.group.Wait()
	for _, view := range s.views {
		view.Release()
	}
	return err
}

// finish returns blobs with those of all address spaces added, and tells each space where its own are.
func (s *store) finish(blobs []snapshot.Blob) ([]snapshot.Blob, error) {
	defer s.cancel()
	s.finishing.Store(true)
	s.start()
	if err := s.wait(); err != nil {
		return nil, err
	}
	index := func(blob snapshot.Blob) uint32 {
		i := slices.IndexFunc(blobs, func(b snapshot.Blob) bool { return b.Hash() == blob.Hash() })
		if i < 0 {
			i, blobs = len(blobs), append(blobs, blob)
		}
		return uint32(i + 1)
	}
	for _, space := range s.spaces {
		if space.out.Own = index(space.content.blob); space.base != nil {
			space.out.Base = index(*space.base)
		}
		if space.deltas.Size() > 0 {
			space.out.Deltas = index(space.deltas)
		}
	}
	return blobs, nil
}

// commit makes this capture the one that the next builds on, and forgets the processes that are gone.
func (s *store) commit(containers []*capture) {
	sandbox := s.sandbox
	sandbox.mu.Lock()
	defer sandbox.mu.Unlock()
	live := map[*tracker]bool{}
	for _, space := range s.spaces {
		space.tracker.last, space.tracker.protected, live[space.tracker] = space.content, true, true
		space.tracker.captured = space.paged
	}
	for pid, t := range sandbox.trackers {
		if !live[t] {
			t.close()
			delete(sandbox.trackers, pid)
		}
	}
	for _, c := range containers {
		c.sandbox.lastFiles = c.state.Files.Watches()
	}
}
