package ledger

import (
	"slices"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// A gateway sends a host the records that it is to claim, which spares the host a read. Nothing rests on their being
// fresh, since a claim compares the revision. But after a restore of etcd that may be another record's. A restore ends
// every incarnation, so they go only to one that was there before they were read.

// A source is the pair that some records were read from.
type source struct {
	kv.Pair
	// asked is a time before the read.
	asked time.Time
}

// CopiesFor returns what an incarnation can be given of those records.
func (m *Members) CopiesFor(id IncarnationID, records []*Sandbox) (copies []*api.RecordCopy) {
	host, known := m.Get(id)
	var last *source
	for _, s := range records {
		if from := s.source; known && s.Paused() && from != nil && from != last && host.seen.Before(from.asked) {
			last, copies = from, append(copies, &api.RecordCopy{Key: from.Key, Value: from.Value, Revision: from.Rev})
		}
	}
	return copies
}

// PausedIn returns the paused sandboxes in copies. They may be out of date, so they are good for nothing but a claim.
func PausedIn(copies []*api.RecordCopy) (records []*Sandbox) {
	for _, c := range copies {
		all, _ := decodeSandboxes(kv.Pair{Key: c.Key, Value: c.Value, Rev: c.Revision}) // a read will say what is wrong
		records = append(records, all...)
	}
	return slices.DeleteFunc(records, func(s *Sandbox) bool { return !s.Paused() })
}
