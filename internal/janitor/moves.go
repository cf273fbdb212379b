package janitor

import (
	"bytes"
	"context"
	"encoding/binary"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A backup of etcd knows only where its states lay when it was made. So a compaction leaves a note of the manifests in each
// of its uploads, before any record turns to them, and the note lasts as long as any of that upload's packs. Every state
// that some record still has can then be found from its digest.
const (
	movesPrefix = "moves/"
	// movesHeader ends in the version of the format. The pack.Refs follow it, big-endian.
	movesHeader = "FYMOVE\x00\x01"
)

func movesName(upload pack.UploadID) string { return movesPrefix + upload.String() }

func (j *Janitor) noteMoves(ctx context.Context, upload pack.UploadID, swaps []swap) error {
	manifests := map[pack.Ref]bool{}
	for _, s := range swaps {
		manifests[s.to.Manifest] = true
	}
	note, err := binary.Append([]byte(movesHeader), binary.BigEndian, slices.Collect(maps.Keys(manifests)))
	if err != nil || len(manifests) == 0 {
		return err
	}
	return j.store.Put(ctx, movesName(upload), note)
}

// needlessMoves returns those of notes whose uploads no root reaches. They must have been listed before roots were read.
func needlessMoves(notes []string, roots *ledger.Roots) []string {
	if len(notes) == 0 {
		return nil
	}
	uploads := maps.Clone(roots.Uploads)
	for id := range roots.Packs {
		uploads[id.Upload] = true
	}
	return slices.DeleteFunc(notes, func(name string) bool {
		first, err := pack.Parse(pack.Prefix + name[len(movesPrefix):] + "00000000")
		return err != nil || uploads[first.Upload] // other objects are never touched
	})
}

// followMoves gives the records of a restored etcd, whose packs are gone, the places to which compaction has moved their states.
func (j *Janitor) followMoves(ctx context.Context, restore ledger.StoreMark) error {
	packs, err := j.list(ctx)
	if err != nil {
		return err
	}
	isBroken := func(root snapshot.Root) bool {
		return slices.ContainsFunc(root.Packs, func(id pack.ID) bool { _, listed := packs[id]; return !listed })
	}
	wanted := map[chunk.Hash]bool{}
	_, err = j.ledger.ReadRoots(ctx, 0, func(r ledger.Record) {
		if root := *ledger.RootOf(r); isBroken(root) {
			wanted[root.Digest()] = true
		}
	})
	if err != nil || len(wanted) == 0 {
		return err
	}
	manifests, err := j.readMoves(ctx, func(ref pack.Ref) bool { _, listed := packs[ref.Pack]; return listed && wanted[ref.Hash] })
	if err != nil {
		return err
	}
	found, err := j.soundRoots(ctx, manifests, isBroken)
	if err != nil || len(found) == 0 {
		return err
	}
	slog.Info("janitor: found states that compaction has moved since etcd's backup", "states", len(found))
	return j.ledger.Relocate(ctx, restore, func(root snapshot.Root) (snapshot.Root, bool) {
		to, ok := found[root.Digest()]
		return to, ok && isBroken(root)
	})
}

// readMoves returns the wanted manifests of all notes.
func (j *Janitor) readMoves(ctx context.Context, wanted func(pack.Ref) bool) (manifests []pack.Ref, err error) {
	names, err := blob.Names(ctx, j.store, movesPrefix)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	reads, ctx := errgroup.WithContext(blob.WithCheck(ctx, func([]byte) bool { return true }))
	reads.SetLimit(storeCalls)
	for _, name := range names {
		reads.Go(func() error {
			note, err := j.store.Get(ctx, name, 0, blob.ToEnd)
			note, known := bytes.CutPrefix(note, []byte(movesHeader))
			if err != nil || !known {
				return err
			}
			refs := make([]pack.Ref, len(note)/binary.Size(pack.Ref{}))
			_, err = binary.Decode(note, binary.BigEndian, refs)
			mu.Lock()
			defer mu.Unlock()
			manifests = append(manifests, slices.DeleteFunc(refs, func(ref pack.Ref) bool { return !wanted(ref) })...)
			return err
		})
	}
	err = reads.Wait()
	return manifests, err
}

// soundRoots returns, by digest, those roots of manifests that have all their packs, and whose nodes can all be read.
func (j *Janitor) soundRoots(ctx context.Context, manifests []pack.Ref, isBroken func(snapshot.Root) bool) (map[chunk.Hash]snapshot.Root, error) {
	reader, err := j.chunks()
	if err != nil {
		return nil, err
	}
	candidates, errs := make([]ledger.Record, len(manifests)), make([]error, len(manifests))
	for i := range candidates {
		candidates[i] = new(ledger.Snapshot)
	}
	if err := j.byKind(ctx, candidates, func(i int) { *ledger.RootOf(candidates[i]), errs[i] = snapshot.RootAt(ctx, reader, manifests[i]) }); err != nil {
		return nil, err
	}
	candidates = slices.DeleteFunc(candidates, func(r ledger.Record) bool { return ledger.RootOf(r).IsZero() || isBroken(*ledger.RootOf(r)) })
	s := &survey{reader: reader, wanted: func(pack.ID) bool { return false }}
	if err := j.takeSurvey(ctx, s, candidates); err != nil {
		return nil, err
	}
	for _, err := range slices.AppendSeq(errs, maps.Values(s.failed)) {
		if err != nil && !isDamage(err) { // an outage must not have the operator delete what can be found
			return nil, err
		}
	}
	sound := map[chunk.Hash]snapshot.Root{}
	for _, r := range candidates {
		if root := *ledger.RootOf(r); s.failed[r] == nil {
			sound[root.Digest()] = root
		}
	}
	return sound, nil
}
