package janitor

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
)

const (
	// maxFindings bounds each list in a report.
	maxFindings = 1000
	// maxAffected is for the list of records, which an operator works through. It fits in a message.
	maxAffected   = 300_000
	chunksAtATime = 1 << 16 // in one message
	// unlistedAsked is how many of the packs that a listing lacks are asked for.
	unlistedAsked = 16
)

// Fsck reads every root. Leaked packs are those that the next collection will
// delete. If nothing is missing or damaged, it accepts a restored etcd or a
// copied store, and collection goes on.
func (j *Janitor) Fsck(ctx context.Context, req *api.FsckRequest) (*api.FsckResponse, error) {
	if req.TakeOver {
		if err := j.endColdStart(ctx); err != nil {
			return nil, err
		}
	}
	marks, err := j.readMarks(ctx)
	if err == nil && marks.Ahead { // whatever it lacks may be safe in the right store
		return nil, api.Errorf(api.Invalid, "janitor %s: %v", j.config.Self.Name, ledger.ErrStoreAhead)
	}
	if err == nil && req.TakeOver && marks.Unclaimed() && !marks.WrongStore() {
		err = j.takeOver(ctx, marks.StoreMark)
	} else if err == nil && marks.Restored {
		err = j.followMoves(ctx, marks.StoreMark)
	}
	if err != nil {
		return nil, err
	}
	res, err := j.check(ctx, req.Quick)
	if err == nil && isWhole(res) && marks.WrongStore() {
		err = j.ledger.Guard.AcceptStore(ctx, j.store, func() (bool, error) {
			// A host may have saved into another store during the check.
			again, err := j.check(ctx, true)
			res.Missing, res.Damaged, res.Affected = again.GetMissing(), again.GetDamaged(), again.GetAffected()
			return isWhole(res), err
		})
		if err == nil && isWhole(res) { // no other cluster runs on a store that was behind this one's etcd
			j.start.judged.Store(true)
		}
	}
	if err == nil && isWhole(res) && (marks.Restored || marks.WrongStore()) {
		err = j.resumeCollection(ctx, marks.StoreMark)
	}
	if errors.Is(err, ledger.ErrConflict) {
		err = api.Errorf(api.Unavailable, "during the check, a role has used another copy of the store, or etcd was restored again")
	}
	if err != nil && !errors.Is(err, ledger.ErrStoreInUse) { // a drill has its answer
		return nil, err
	}
	res.AwaitsTakeOver = marks.Unclaimed() && !marks.WrongStore() && !req.TakeOver && !j.config.OwnsStore
	res.WrongStore = marks.WrongStore() && !isWhole(res)
	return res, nil
}

// takeOver comes before the check, as what is intact may be resumed whatever that finds.
func (j *Janitor) takeOver(ctx context.Context, restore ledger.StoreMark) error {
	if err := j.ledger.ClaimStore(ctx, j.store, restore); errors.Is(err, ledger.ErrObjected) {
		return api.Errorf(api.Invalid, "%v", err)
	} else if err != nil {
		return err
	}
	// Calls that have been waiting go ahead at once, and would find the packs of moved states missing.
	if err := j.followMoves(ctx, restore); err != nil {
		return err
	}
	j.ledger.TakeOver(restore)
	m, err := j.readMarks(ctx)
	if err == nil {
		_, err = j.markStore(ctx, m)
	}
	return err
}

func isWhole(res *api.FsckResponse) bool { return len(res.Missing)+len(res.Damaged) == 0 }

// resumeCollection ends any restore that checked has seen.
func (j *Janitor) resumeCollection(ctx context.Context, checked ledger.StoreMark) error {
	if err := j.ledger.Guard.VoidRestored(ctx); err != nil {
		return err
	}
	m, err := j.readMarks(ctx)
	if err == nil {
		_, err = j.raiseMark(ctx, m)
	}
	if err != nil {
		return err
	}
	return j.ledger.Guard.ClearRestore(ctx, checked)
}

func (j *Janitor) check(ctx context.Context, quick bool) (*api.FsckResponse, error) {
	done, err := j.memory.checking.take(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	// A pack is leaked only if it was listed before the roots were read.
	before, err := j.list(ctx)
	if err != nil {
		return nil, err
	}
	// etcd soon forgets a revision. So this janitor reads it before all else, for any part that a helper is too late for.
	rev, err := j.ledger.Revision(ctx)
	if err != nil {
		return nil, err
	}
	read, err := j.readView(ctx, rev)
	if err != nil {
		return nil, err
	}
	own := sync.OnceValues(func() (view, error) { return j.listView(ctx, read) })
	res := new(api.FsckResponse)
	var mu sync.Mutex
	live := liveCount{most: j.memory.hashes, lengths: map[uint64]uint32{}}
	found := func(some *api.CheckResponse) error {
		if len(some.Chunks) != len(some.Lengths) {
			return errors.New("a janitor has sent chunks without their lengths")
		}
		mu.Lock()
		defer mu.Unlock()
		res.Missing, res.Damaged = append(res.Missing, some.Missing...), append(res.Damaged, some.Damaged...)
		res.Affected = append(res.Affected, some.Affected...)
		for i, hash := range some.Chunks {
			live.add(hash, some.Lengths[i])
		}
		return nil
	}
	helpers := j.helpers(before.bytes())
	parts := j.dealOut(ctx, helpers, rev, quick, own, found)
	v, err := own()
	if err == nil && helpers == nil {
		err = j.checkView(ctx, v, quick, found)
	}
	if err := errors.Join(err, parts.Wait()); err != nil {
		return nil, err
	}
	res.Roots, res.StoredBytes, res.LiveBytes = uint64(len(v.records)), v.after.bytes(), live.bytes()
	for id, info := range before {
		if _, still := v.after[id]; still && !v.roots.Reach(id) {
			res.Leaked = append(res.Leaked, info.Name)
		}
	}
	res.Missing, res.Damaged, res.Leaked = shorten(res.Missing), shorten(res.Damaged), shorten(res.Leaked)
	res.Affected = shortenTo(maxAffected, res.Affected)
	return res, nil
}

// A view is records, and a listing from after they were read. A pack is missing only if that lacks it.
type view struct {
	records []ledger.Record
	roots   *ledger.Roots
	after   listing
}

// readView reads every record anew, so that it checks the collector's view too.
func (j *Janitor) readView(ctx context.Context, rev int64) (v view, err error) {
	v.roots, err = j.ledger.ReadRoots(ctx, rev, eachState(func(r ledger.Record, _ string) { v.records = append(v.records, outline(r)) }))
	return v, err
}

// outline returns only what a check needs of a record: its root, and what decides its part.
func outline(r ledger.Record) ledger.Record {
	if s, ok := r.(*ledger.Sandbox); ok {
		return &ledger.Sandbox{ID: s.ID, Line: s.Line, Root: s.Root}
	}
	return r
}

// eachState also shows visit a lost sandbox's salvaged files, as a record of their own. what names either in a report.
func eachState(visit func(r ledger.Record, what string)) func(ledger.Record) {
	return func(r ledger.Record) {
		visit(r, r.String())
		if s, ok := r.(*ledger.Sandbox); ok && !s.Destroyed && len(s.Failed.GetSalvage().GetRoot()) > 0 {
			root, _ := s.Salvaged() // one that cannot be decoded is reported missing
			visit(&ledger.Sandbox{ID: s.ID, Line: s.Line, Root: root}, "the salvaged files of "+s.String()+" (a plain resume gives them up)")
		}
	}
}

// listView completes a view that has been read.
func (j *Janitor) listView(ctx context.Context, v view) (_ view, err error) {
	if v.after, err = j.list(ctx); err != nil {
		return v, err
	}
	// A proxy's page can pass for an empty listing, and an operator deletes what is reported. So some of what it lacks is asked for.
	asked := 0
	for id := range v.roots.Packs {
		if _, listed := v.after[id]; listed {
			continue
		}
		_, err := j.store.Get(blob.WithCheck(ctx, func([]byte) bool { return true }), id.String(), 0, 1)
		if err == nil {
			err = api.Errorf(api.Unavailable, "the store's listing has left out %v, which it has", id)
		}
		if !errors.Is(err, blob.ErrNotFound) {
			return v, err
		}
		if asked++; asked == unlistedAsked {
			break
		}
	}
	return v, nil
}

// checkPart checks one part of the records. All parts read one revision, so between them they miss none.
func (j *Janitor) checkPart(ctx context.Context, v view, req *api.CheckRequest, found func(*api.CheckResponse) error) error {
	all := slices.Clone(v.records)
	// Every pack of a record is among the roots' already, so a check needs no pins.
	if v.records = (part{req.Part, req.Parts}).take(all, &ledger.Roots{Packs: map[pack.ID]bool{}}); req.Part == 0 && req.Parts > 1 {
		images := slices.DeleteFunc(all, func(r ledger.Record) bool { return kind(r) != 0 })
		v.records = append(images, v.records...)
	}
	return j.checkView(ctx, v, req.Quick, found)
}

func (j *Janitor) checkView(ctx context.Context, v view, quick bool, found func(*api.CheckResponse) error) error {
	done, err := j.memory.checkingPart.take(ctx)
	if err != nil {
		return err
	}
	defer done()
	reader, err := j.chunks()
	if err != nil {
		return err
	}
	// The reader would wait seconds for each manifest that is not even listed.
	unreadable := map[ledger.Record]error{}
	records := slices.DeleteFunc(slices.Clone(v.records), func(r ledger.Record) bool {
		id := ledger.RootOf(r).Manifest.Pack
		_, listed := v.after[id]
		if !listed {
			unreadable[r] = fmt.Errorf("%v: %w", id, blob.ErrNotFound)
		}
		return !listed
	})
	f := findings{missing: map[pack.ID]bool{}, damaged: map[pack.ID]error{}, unreadable: unreadable}
	for id := range v.roots.Packs {
		if _, ok := v.after[id]; !ok {
			f.missing[id] = true
		}
	}
	s := &survey{reader: reader, wanted: func(pack.ID) bool { return true }}
	s.whenFull = func() error {
		some := findings{missing: map[pack.ID]bool{}, damaged: map[pack.ID]error{}}
		if err := j.checkPacksTwice(ctx, s, v.after, quick, &some); err != nil {
			return err
		}
		maps.Copy(f.missing, some.missing)
		maps.Copy(f.damaged, some.damaged)
		return s.report(found)
	}
	if err := j.takeSurvey(ctx, s, records); err != nil {
		return err
	}
	if err := s.whenFull(); err != nil {
		return err
	}
	maps.Copy(unreadable, s.failed)
	res := new(api.CheckResponse)
	if err := j.confirm(ctx, f, res); err != nil {
		return err
	}
	res.Missing, res.Damaged, res.Affected = shorten(res.Missing), shorten(res.Damaged), shortenTo(maxAffected, res.Affected)
	return found(res)
}

// report tells found of the chunks that s holds.
func (s *survey) report(found func(*api.CheckResponse) error) error {
	res := new(api.CheckResponse)
	for _, refs := range s.chunks {
		for _, ref := range refs {
			res.Chunks, res.Lengths = append(res.Chunks, binary.LittleEndian.Uint64(ref.Hash[:])), append(res.Lengths, ref.Length)
		}
		if len(res.Chunks) >= chunksAtATime {
			if err := found(res); err != nil {
				return err
			}
			res = new(api.CheckResponse)
		}
	}
	return found(res)
}

// findings are suspicions: what they are about may have been deleted meanwhile.
type findings struct {
	missing    map[pack.ID]bool
	damaged    map[pack.ID]error
	unreadable map[ledger.Record]error
}

// checkPacksTwice reads those that fail again, later: replies can be bad for a moment, and an operator deletes what is reported.
func (j *Janitor) checkPacksTwice(ctx context.Context, s *survey, listed listing, quick bool, f *findings) error {
	if err := j.checkPacks(ctx, s, listed, quick, f); err != nil || quick || !blob.Replicated(j.store) {
		return err
	}
	again := listing{}
	for id := range s.chunks {
		if f.missing[id] || f.damaged[id] != nil {
			again[id] = listed[id]
		}
	}
	if len(again) == 0 {
		return nil
	}
	for id := range again {
		delete(f.missing, id)
		delete(f.damaged, id)
	}
	select {
	case <-time.After(j.doubt):
	case <-ctx.Done():
		return ctx.Err()
	}
	return j.checkPacks(ctx, s, again, quick, f)
}

// checkPacks verifies every chunk that s found, reading each pack once.
func (j *Janitor) checkPacks(ctx context.Context, s *survey, listed listing, quick bool, f *findings) error {
	var mu sync.Mutex
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(storeCalls)
	room := semaphore.NewWeighted(j.memory.packBytes)
	for id, refs := range s.chunks {
		info, ok := listed[id]
		if !ok {
			continue
		}
		reads.Go(func() error {
			bytes := min(info.Size, j.memory.packBytes)
			if err := room.Acquire(ctx, bytes); err != nil {
				return err
			}
			defer room.Release(bytes)
			err := j.checkPack(ctx, info, refs, quick)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case errors.Is(err, blob.ErrNotFound):
				f.missing[id] = true
			case isDamage(err):
				f.damaged[id] = err
			default:
				return err
			}
			return nil
		})
	}
	return reads.Wait()
}

// isDamage includes what the disk of a directory store cannot read.
func isDamage(err error) bool { return errors.Is(err, chunk.ErrCorrupt) || errors.Is(err, syscall.EIO) }

func (j *Janitor) checkPack(ctx context.Context, info blob.Info, refs map[uint32]pack.Ref, quick bool) (err error) {
	var data []byte
	if !quick {
		mustExist := blob.WithCheck(ctx, func([]byte) bool { return true })
		if data, err = j.store.Get(mustExist, info.Name, 0, blob.ToEnd); err != nil {
			return err
		}
		info.Size = int64(len(data))
	}
	for _, ref := range refs {
		end := int64(ref.Offset) + int64(ref.Length)
		if end > info.Size {
			return fmt.Errorf("%w: the pack ends before chunk %v does", chunk.ErrCorrupt, ref.Hash)
		}
		if !quick {
			if _, err := chunk.Decode(ref.Hash, data[ref.Offset:end]); err != nil {
				return err
			}
		}
	}
	return nil
}

// confirm reports the findings whose subjects are still held. A pack that is
// held both before and after was held all along, so it was not fairly collected.
func (j *Janitor) confirm(ctx context.Context, f findings, res *api.CheckResponse) (err error) {
	if len(f.missing)+len(f.damaged)+len(f.unreadable) == 0 {
		return nil
	}
	unreadable := map[pack.Ref]error{}
	for r, why := range f.unreadable {
		unreadable[ledger.RootOf(r).Manifest] = why
	}
	// Every sandbox may need every pack, so only the first user of each is kept.
	firstUser, users, affected := map[pack.ID]string{}, map[pack.ID]int{}, map[string]bool{}
	noteUser := func(id pack.ID, what string) {
		if f.missing[id] || f.damaged[id] != nil {
			firstUser[id], users[id], affected[what] = cmp.Or(firstUser[id], what), users[id]+1, true
		}
	}
	var uncached []ledger.Commit
	var runners []*ledger.Sandbox
	_, readErr := j.ledger.ReadRoots(ctx, 0, eachState(func(r ledger.Record, what string) {
		if s, ok := r.(*ledger.Sandbox); ok && s.Destroyed { // it needs nothing, and may have to wait for this very check
			return
		}
		root := ledger.RootOf(r)
		for _, id := range root.Packs {
			noteUser(id, what)
		}
		bad := func(id pack.ID) bool { return f.missing[id] || f.damaged[id] != nil }
		if s, ok := r.(*ledger.Sandbox); ok && slices.ContainsFunc(s.Running, bad) {
			runners = append(runners, s)
		}
		if why := unreadable[root.Manifest]; slices.ContainsFunc(root.Packs, bad) || isDamage(why) {
			uncached = append(uncached, uncache(r)...)
		}
		if unreadable[root.Manifest] != nil {
			affected[what] = true
		}
		switch why := unreadable[root.Manifest]; {
		case isDamage(why):
			res.Damaged = append(res.Damaged, fmt.Sprintf("%s: %v", what, why))
		case errors.Is(why, blob.ErrNotFound):
			res.Missing = append(res.Missing, fmt.Sprintf("%s: %v", what, why))
		case why != nil:
			err = fmt.Errorf("reading %s: %w", what, why)
		}
	}))
	if err := errors.Join(err, readErr); err != nil {
		return err
	}
	_ = j.ledger.CommitEach(ctx, uncached) // or else the next fsck does
	// What a sandbox started from is needed only while it runs. One that is lost comes back from its saved state.
	if err := j.members.Refresh(ctx); err != nil {
		return err
	}
	for _, s := range runners {
		for _, id := range s.Running {
			if host, _ := j.members.Get(s.Incarnation); host.State == ledger.Live && !slices.Contains(s.Root.Packs, id) {
				noteUser(id, "running "+s.String())
			}
		}
	}
	res.Affected = slices.Collect(maps.Keys(affected))
	describe := func(id pack.ID) string {
		return fmt.Sprintf("%v, held by %s and %d more", id, firstUser[id], users[id]-1)
	}
	for id := range users {
		if f.missing[id] {
			res.Missing = append(res.Missing, describe(id))
		} else if why := f.damaged[id]; why != nil {
			res.Damaged = append(res.Damaged, fmt.Sprintf("%s: %v", describe(id), why))
		}
	}
	return nil
}

// uncache returns the commit that keeps builds from reusing r, if it is a cached step. Nothing is deleted, as its packs may yet be mended.
func uncache(r ledger.Record) []ledger.Commit {
	snap, ok := r.(*ledger.Snapshot)
	if !ok || snap.Sandbox == "" || snap.Labels[api.LabelCachedStep] != snap.Sandbox {
		return nil
	}
	next := *snap
	next.Labels = maps.Clone(snap.Labels)
	delete(next.Labels, api.LabelCachedStep)
	return []ledger.Commit{{Put: []ledger.Record{&next}}}
}

func shorten(list []string) []string { return shortenTo(maxFindings, list) }

func shortenTo(most int, list []string) []string {
	list = slices.Compact(slices.Sorted(slices.Values(list)))
	if len(list) > most {
		return append(list[:most], fmt.Sprintf("and %d more", len(list)-most))
	}
	return list
}
