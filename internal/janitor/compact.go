package janitor

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

const (
	// windowBytes is how much of the store one step of compaction looks at.
	windowBytes = 8 << 30
	// maxCompactions bounds the rounds of one Collect. Moving a chunk kills the
	// nodes above it, so one round can leave a little for the next.
	// Under a capacity each has only part of the room that the last has left.
	maxCompactions, maxCrampedCompactions = 3, 32
	// swapRounds bounds how often a swap is tried with other holders.
	swapRounds = 8
)

// compactInBackground leaves young packs alone. Most die soon anyway, and hosts
// have them in their caches under their present names.
func (j *Janitor) compactInBackground(ctx context.Context) error {
	if err := j.checkWritable(ctx); err != nil {
		return err
	}
	packs, err := j.list(ctx)
	if err != nil {
		return err
	}
	written, err := j.compactTogether(ctx, packs, scope{before: time.Now().Add(-compactInterval)})
	if written > 0 {
		slog.Info("janitor: compacted", "written", written)
	}
	return err
}

// A compaction moves snapshots, images and paused sandboxes out of wasteful and
// scattered packs. It deletes nothing: collection finds the old packs later.
// Each swap is an ordinary commit, to copies that have been read, so a wrong plan can only waste time.
type compaction struct {
	*Janitor
	self   *ledger.Incarnation
	reader snapshot.Reader
	// records has what may be rewritten, ancestors first. Swaps update it.
	records []ledger.Record
	// stale has the records that changed under the compaction, or cannot be read.
	stale   map[ledger.Record]bool
	written uint64
	swapped int
	began   time.Time
}

// A scope narrows a compaction. The zero one does not.
type scope struct {
	// Packs that are not older than before are left alone.
	before time.Time
	// wasteOnly leaves scattered roots as they are.
	wasteOnly bool
}

// compact returns how much it wrote for records that it swapped.
func (j *Janitor) compact(ctx context.Context, packs listing, within scope, mine part) (uint64, error) {
	select {
	case j.compacting <- struct{}{}:
		defer func() { <-j.compacting }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	reader, err := j.chunks()
	if err != nil {
		return 0, err
	}
	c := &compaction{Janitor: j, self: j.self.Load(), reader: reader, stale: map[ledger.Record]bool{}, began: time.Now()}
	if c.self == nil {
		return 0, api.Errorf(api.Unavailable, "the janitor is starting")
	}
	if j.ever.by != c.self {
		j.ever = written{by: c.self}
	}
	roots, err := j.roots.Read(ctx, 0, func(r ledger.Record) { c.records = append(c.records, r) })
	if err != nil {
		return 0, err
	}
	c.records = mine.take(settled(c.records, roots), roots)
	slices.SortStableFunc(c.records, func(a, b ledger.Record) int {
		return cmp.Or(cmp.Compare(kind(a), kind(b)), created(a).Compare(created(b)))
	})
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go j.watchPaused(ctx, samplePaused(c.records), stop)
	for _, w := range c.windows(packs, roots, within) {
		if err = c.stepInParts(ctx, w); err != nil {
			break
		}
	}
	if errors.Is(context.Cause(ctx), errOvertaken) {
		return 0, nil
	}
	if c.swapped == 0 {
		return 0, err
	}
	return c.written, err
}

func pin(r ledger.Record, roots *ledger.Roots) {
	for _, id := range ledger.RootOf(r).Packs {
		roots.Packs[id] = true
	}
}

func created(r ledger.Record) time.Time {
	switch r := r.(type) {
	case *ledger.Snapshot:
		return r.Created
	case *ledger.Sandbox:
		return r.Created
	default:
		return time.Time{}
	}
}

// windows cuts the packs that records reach into windows, in the records' order,
// which keeps relatives together.
func (c *compaction) windows(packs listing, roots *ledger.Roots, within scope) (windows []window) {
	seen := map[pack.ID]bool{}
	room := int64(0)
	for _, r := range c.records {
		for _, id := range ledger.RootOf(r).Packs {
			info, listed := packs[id]
			if !listed || seen[id] {
				continue
			}
			if room < info.Size || windows == nil {
				windows, room = append(windows, window{sizes: packs, pinned: roots.Packs, movable: map[pack.ID]bool{}, wasteOnly: within.wasteOnly}), windowBytes
			}
			w := &windows[len(windows)-1]
			w.packs, room, seen[id] = append(w.packs, id), room-info.Size, true
			// More records may yet come from an open upload.
			w.movable[id] = !roots.Uploads[id.Upload] && (within.before.IsZero() || info.Modified.Before(within.before))
		}
	}
	return windows
}

var errManyChunks = errors.New("the window has more chunks than fit in memory")

// stepInParts halves a window until its chunks fit in memory, as nothing but a survey tells how many a pack has.
func (c *compaction) stepInParts(ctx context.Context, w window) error {
	for size, rest := len(w.packs), w.packs; len(rest) > 0; {
		part := w.only(rest[:min(size, len(rest))])
		switch err := c.step(ctx, part); {
		case errors.Is(err, errManyChunks):
			size = (len(part.packs) + 1) / 2
		case err != nil:
			return err
		default:
			rest = rest[len(part.packs):]
		}
	}
	return nil
}

func (c *compaction) step(ctx context.Context, w window) error {
	if !slices.ContainsFunc(w.packs, func(id pack.ID) bool { return w.movable[id] }) {
		return nil
	}
	within := func(id pack.ID) bool { _, ok := w.movable[id]; return ok }
	records := slices.DeleteFunc(touching(c.records, within), func(r ledger.Record) bool { return c.stale[r] })
	if !w.promising(records) {
		return nil
	}
	s := &survey{reader: c.reader, wanted: within, giveWay: func() { c.giveWay(ctx, c.began) }}
	if len(w.packs) > 1 {
		s.whenFull = func() error { return errManyChunks }
	}
	if err := c.takeSurvey(blob.Optional(ctx), s, records); err != nil {
		return err
	}
	for r, err := range s.failed {
		c.giveUp(r, err)
		for _, id := range ledger.RootOf(r).Packs {
			w.pinned[id] = true
		}
	}
	p, err := c.soundPlan(ctx, w, s, records)
	if err != nil {
		return err
	}
	if len(p.move) == 0 {
		return nil
	}
	if err := c.fit(ctx, &p, s); err != nil {
		return err
	}
	defer c.settle(context.WithoutCancel(ctx))
	moved := func(id pack.ID) bool { return p.move[id] }
	moving := slices.DeleteFunc(touching(records, moved), func(r ledger.Record) bool { return c.stale[r] })

	// The newest of each kind go first, so that a chain's tip comes to lie together.
	slices.Reverse(moving)
	slices.SortStableFunc(moving, func(a, b ledger.Record) int { return cmp.Compare(kind(a), kind(b)) })

	// One Rewriter keeps relatives sharing. Images get packs of their own, so
	// that nothing else stays behind with them.
	sink := new(uploads)
	rewriter := snapshot.NewRewriter(c.reader, sink, moved)
	rewriter.Reuse = func(hash chunk.Hash) (pack.Location, bool) { at, ok := p.kept[hash]; return at, ok }
	images := 0
	for images < len(moving) && kind(moving[images]) == 0 {
		images++
	}
	for i, group := range [][]ledger.Record{moving[:images], moving[images:]} {
		if len(group) == 0 {
			continue
		}
		upload, err := c.ledger.Uploads.OpenUpload(ctx, c.self)
		if err != nil {
			return err
		}
		if sink.Uploader = pack.NewUploader(c.store, upload, nil); i == 0 {
			sink.Uploader = pack.NewSharedUploader(c.store, upload, nil)
		}
		err = c.rewrite(ctx, rewriter, sink.Uploader, upload, group, records)
		sink.Abort()
		c.written, c.ever.bytes = c.written+uint64(sink.Bytes()), c.ever.bytes+uint64(sink.Bytes())
		if err := errors.Join(err, c.ledger.Uploads.CloseUpload(ctx, c.self, upload)); err != nil {
			return err
		}
	}
	return nil
}

// soundPlan returns a plan whose kept copies have been read from the store. A record must not give up its own for a damaged one.
func (c *compaction) soundPlan(ctx context.Context, w window, s *survey, records []ledger.Record) (plan, error) {
	sound := map[pack.ID]bool{}
	for {
		p, lenders := makePlan(w, s, records), listing{}
		for id := range p.move {
			for _, ref := range s.chunks[id] {
				if at, ok := p.kept[ref.Hash]; ok && !sound[at.Pack] {
					lenders[at.Pack] = w.sizes[at.Pack]
				}
			}
		}
		f := findings{missing: map[pack.ID]bool{}, damaged: map[pack.ID]error{}}
		if err := c.checkPacks(ctx, s, lenders, false, &f); err != nil || len(f.missing)+len(f.damaged) == 0 {
			return p, err
		}
		for id := range lenders {
			if sound[id] = !f.missing[id] && f.damaged[id] == nil; !sound[id] {
				slog.Warn("janitor: compaction passes over a pack that is missing or damaged", "pack", id)
				w.packs = slices.DeleteFunc(slices.Clone(w.packs), func(other pack.ID) bool { return other == id })
				w.movable[id] = false
			}
		}
	}
}

// giveUp leaves r alone from now on. Usually it was deleted and collected meanwhile.
func (c *compaction) giveUp(r ledger.Record, why error) {
	c.stale[r] = true
	slog.Debug("janitor: not compacting", "record", r.String(), "err", why)
}

// uploads lets one Rewriter write to one uploader after another.
type uploads struct{ *pack.Uploader }

// rewrite moves group's records and swaps their roots. lenders are the records
// whose packs they may come to share.
func (c *compaction) rewrite(ctx context.Context, rewriter *snapshot.Rewriter, uploader *pack.Uploader, upload pack.UploadID, group, lenders []ledger.Record) error {
	roots, errs := make([]snapshot.Root, len(group)), make([]error, len(group))
	writing := make(turns, c.memory.packBytes/snapshot.BatchBytes)
	err := c.byKind(ctx, group, func(i int) {
		c.giveWay(ctx, c.began)
		writing <- struct{}{}
		defer func() { <-writing }()
		roots[i], errs[i] = rewriter.Rewrite(ctx, *ledger.RootOf(group[i]))
	})
	if err != nil {
		return err
	}
	if err := uploader.Flush(ctx); err != nil {
		return err
	}
	var swaps []swap
	for i, r := range group {
		if errs[i] != nil {
			c.giveUp(r, errs[i])
		} else {
			swaps = append(swaps, swap{record: r, from: *ledger.RootOf(r), to: roots[i]})
		}
	}
	err = c.noteMoves(ctx, upload, swaps)
	for round := 0; round < swapRounds && len(swaps) > 0 && err == nil; round++ {
		swaps, err = c.commit(ctx, upload, swaps, lenders)
	}
	return err
}

// A swap gives a record the same content in other places.
type swap struct {
	record   ledger.Record
	from, to snapshot.Root
}

// commit makes those swaps that it can, and returns those worth another try.
func (c *compaction) commit(ctx context.Context, upload pack.UploadID, swaps []swap, lenders []ledger.Record) (again []swap, err error) {
	holderOf := map[pack.ID]ledger.Record{}
	for _, r := range slices.Backward(lenders) {
		if !c.stale[r] {
			for _, id := range ledger.RootOf(r).Packs {
				holderOf[id] = r
			}
		}
	}
	// Within a round a record either lends or changes, so that none conflicts with another.
	lending, changing := map[ledger.Record]bool{}, map[ledger.Record]bool{}
	var commits []ledger.Commit
	var tried []swap
	for _, s := range swaps {
		holders, ok := s.holders(upload, holderOf)
		switch {
		case !ok || c.stale[s.record]:
		case lending[s.record] || slices.ContainsFunc(holders, func(r ledger.Record) bool { return changing[r] }):
			again = append(again, s)
		default:
			for _, r := range holders {
				lending[r] = true
			}
			changing[s.record], *ledger.RootOf(s.record) = true, s.to
			commits = append(commits, ledger.Commit{By: c.self, Upload: upload, Holders: holders, Put: []ledger.Record{s.record}})
			tried = append(tried, s)
		}
	}
	for i, outcome := range c.ledger.CommitEach(ctx, commits) {
		if outcome == nil {
			c.swapped++
			continue
		}
		s := tried[i]
		*ledger.RootOf(s.record) = s.from
		if conflict, ok := errors.AsType[*ledger.ConflictError](outcome); ok {
			c.stale[conflict.Record], again = true, append(again, s)
		} else if errors.Is(outcome, ledger.ErrInvalid) {
			c.giveUp(s.record, outcome)
		} else {
			err = outcome
		}
	}
	return again, err
}

// holders returns records that hold what s needs beyond its own packs and the upload's.
func (s swap) holders(upload pack.UploadID, holderOf map[pack.ID]ledger.Record) (holders []ledger.Record, ok bool) {
	holds := func(root snapshot.Root, id pack.ID) bool {
		_, found := slices.BinarySearchFunc(root.Packs, id, pack.ID.Compare)
		return found
	}
	for _, id := range s.to.Packs {
		if id.Upload == upload || holds(s.from, id) ||
			slices.ContainsFunc(holders, func(r ledger.Record) bool { return holds(*ledger.RootOf(r), id) }) {
			continue
		}
		if holderOf[id] == nil {
			return nil, false
		}
		holders = append(holders, holderOf[id])
	}
	return holders, true
}
