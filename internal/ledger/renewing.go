package ledger

import (
	"context"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// spareBeats is more than a registration, an enrolment and the time that Renewing takes add to a beat's version.
const spareBeats = 8

// Renewing watches the members for a few seconds. Of those that renew, it returns at least how old the oldest was before that, and the hosts.
func (l *Ledger) Renewing(ctx context.Context) (oldest time.Duration, hosts []IncarnationID, err error) {
	before, err := l.conn.read(ctx, kv.Prefix(beatPrefix).Count())
	if err != nil || before.Replies[0].Count == 0 {
		return 0, nil, err
	}
	if err := sleep(ctx, 5*RenewInterval/2); err != nil {
		return 0, nil, err
	}
	beats, err := l.conn.readOne(ctx, kv.Prefix(beatPrefix).Keys())
	if err != nil {
		return 0, nil, err
	}
	members := l.NewPeers()
	err = members.Refresh(ctx)
	for _, beat := range beats.Pairs {
		if beat.Rev > before.Rev {
			member, _ := members.Get(IncarnationID(suffix(beat.Key, beatPrefix, 0)))
			if oldest = max(oldest, time.Duration(beat.Version-spareBeats)*RenewInterval); member.Role == Host {
				hosts = append(hosts, member.ID)
			}
		}
	}
	return oldest, hosts, err
}
