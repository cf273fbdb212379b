package ledger

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// metered counts the sandbox and snapshot records that are read.
type metered struct {
	kv.Store
	records int
}

func (m *metered) Txn(ctx context.Context, txn kv.Txn) (kv.Result, error) {
	res, err := m.Store.Txn(ctx, txn)
	for _, reply := range res.Replies {
		if key := reply.One().Key; strings.HasPrefix(key, sandboxPrefix) || strings.HasPrefix(key, snapshotPrefix) {
			m.records += len(reply.Pairs)
		}
	}
	return res, err
}

// shelved is a ledger whose reader has a connection of its own.
type shelved struct {
	*Ledger
	t      *testing.T
	etcd   *kvtest.Memory
	host   *Incarnation
	meter  *metered
	reader *RootReader
}

func newShelved(t *testing.T) *shelved {
	s := &shelved{t: t, etcd: kvtest.New()}
	s.Ledger, s.meter = must(OpenStore(t.Context(), s.etcd)), &metered{Store: s.etcd}
	s.reader, s.host = must(OpenStore(t.Context(), s.meter)).NewRootReader(), must(s.Register(t.Context(), Member{Role: Host}))
	return s
}

// save commits r with a pack of its own.
func (s *shelved) save(r Record) {
	upload := must(s.Uploads.OpenUpload(s.t.Context(), s.host))
	*RootOf(r) = rootIn(upload)
	wantErr(s.t, "saving", s.Commit(s.t.Context(), Commit{By: s.host, Upload: upload, CloseUpload: true, Put: []Record{r}}), nil)
}

// compare wants the reader to agree with a reading of everything, and returns how many records it read.
func (s *shelved) compare() int {
	s.t.Helper()
	var got, want []string
	s.meter.records = 0
	roots := must(s.reader.Read(s.t.Context(), 0, func(r Record) { got = append(got, fmt.Sprint(r, r.revision())) }))
	all := must(s.ReadRoots(s.t.Context(), roots.Rev, func(r Record) {
		if !pins(r) {
			want = append(want, fmt.Sprint(r, r.revision()))
		}
	}))
	slices.Sort(got)
	slices.Sort(want)
	if !maps.Equal(roots.Packs, all.Packs) || !maps.Equal(roots.Uploads, all.Uploads) || !slices.Equal(got, want) {
		s.t.Fatalf("the reader has %d packs and %d resting records, and there are %d and %d", len(roots.Packs), len(got), len(all.Packs), len(want))
	}
	return s.meter.records
}

func TestRootReaderFollowsWhatChanged(t *testing.T) {
	s, ctx, random := newShelved(t), t.Context(), rand.New(rand.NewPCG(1, 2))
	s.conn.batchBytes = 16 << 10
	var snapshots []*Snapshot
	var boxes []*Sandbox
	for step := range 300 {
		switch op := random.IntN(6); {
		case op == 0 || len(snapshots) == 0:
			snapshots = append(snapshots, &Snapshot{ID: DeriveID(fmt.Sprint(step))[:1+random.IntN(4)] + fmt.Sprint(step)})
			s.save(snapshots[len(snapshots)-1])
		case op == 1 || len(boxes) == 0:
			count := []int{1, 16, 16, 16, 300}[random.IntN(5)]
			children, _, err := s.Fork(ctx, fmt.Sprint(step), snapshots[0], like(count, Sandbox{Incarnation: s.host.ID}))
			wantErr(t, "fork", err, nil)
			boxes = append(boxes, children[:min(count, 3)]...)
		case op == 2:
			wantErr(t, "deleting", s.Commit(ctx, Commit{Delete: []Record{snapshots[0]}}), nil)
			snapshots = snapshots[1:]
		case op == 3:
			wantErr(t, "destroying", s.Commit(ctx, Commit{By: s.host, Delete: []Record{boxes[0]}}), nil)
			boxes = boxes[1:]
		case op == 4:
			box := boxes[random.IntN(len(boxes))]
			box.Incarnation = ""
			s.save(box)
		default:
			wantErr(t, "tidying", s.Tidy(ctx, kvtest.At(time.Now())), nil)
		}
		if random.IntN(4) == 0 {
			s.compare()
		}
	}
	s.compare()
	if read := s.compare(); read != 0 {
		t.Errorf("it read %d records when none had changed", read)
	}
	s.save(&Snapshot{ID: "z"})
	if read := s.compare(); read != 1 {
		t.Errorf("it read %d records when one had changed", read)
	}
}

func TestRootReaderIsNotFooledByARestore(t *testing.T) {
	s := newShelved(t)
	backup := s.etcd.Backup()
	var revisions []int64
	for _, etcd := range []*kvtest.Memory{s.etcd, backup} {
		s.Ledger, s.meter.Store = must(OpenStore(t.Context(), etcd)), etcd
		snap := &Snapshot{ID: "same"}
		s.save(snap)
		s.compare()
		revisions = append(revisions, snap.Rev)
	}
	if revisions[0] != revisions[1] {
		t.Errorf("the two histories differ in their revisions, %v, so this shows nothing", revisions)
	}
}

func TestRootReaderKeepsFindingRecordsOfVersionOne(t *testing.T) {
	s := newShelved(t)
	for _, r := range []Record{&Image{Name: "old"}, &Snapshot{ID: "abc1"}, &Snapshot{ID: "xyz"}} {
		*RootOf(r) = rootIn(must(s.Uploads.OpenUpload(t.Context(), s.host)))
		value := must(r.encode())
		value[0] = 1
		must(s.etcd.Txn(t.Context(), kv.Txn{Then: []kv.Op{kv.Put(r.key(), value)}}))
	}
	for _, id := range []string{"def0", "abc0", "xyz0", "def1"} { // which stamps their shards, one by one
		s.compare()
		s.save(&Snapshot{ID: id})
	}
	s.compare()
}
