package ledger

import (
	"context"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// Progress is how far etcd has got.
type Progress struct {
	// LastServed is the revision of the last NoteServing. It is zero if all gateways have been of releases without that.
	LastServed  int64
	rev, eraRev int64
	// served counts gateways' signs of life. Unlike a revision, no restore can raise it.
	served int64
}

// GetProgress reads that.
func (l *Ledger) GetProgress(ctx context.Context) (Progress, error) {
	res, err := l.conn.read(ctx, kv.Get(eraKey), kv.Get(servedKey))
	if err != nil {
		return Progress{}, err
	}
	served := res.Replies[1].One()
	return Progress{LastServed: served.Rev, rev: res.Rev, eraRev: res.Replies[0].One().Rev, served: served.Version}, nil
}

// Follows is false if etcd has been restored since earlier was read, whether or not anybody has declared that.
func (p Progress) Follows(earlier Progress) bool {
	return p.rev >= earlier.rev && p.served >= earlier.served && p.eraRev == earlier.eraRev
}
