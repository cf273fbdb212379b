package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
)

// inherited are the hosts and janitors that etcd listed when the gateway started. If that etcd is a backup's, they may still be serving the
// cluster that it was taken from, and they take any gateway's calls. So none is called until one has been seen to renew here.
type inherited struct {
	members *ledger.Members
	beats   map[ledger.IncarnationID]int64
	ours    atomic.Bool
}

// inheritHosts waits for as long as a renewal usually takes.
func inheritHosts(ctx context.Context, members *ledger.Members) *inherited {
	in := &inherited{members: members, beats: map[ledger.IncarnationID]int64{}}
	for _, s := range members.List() {
		if s.State == ledger.Live {
			in.beats[s.ID] = s.Beat
		}
	}
	ctx, cancel := context.WithTimeout(ctx, 3*ledger.RenewInterval/2)
	defer cancel()
	for len(in.beats) > 0 && !in.haveRenewed() && sleep(ctx, 20*time.Millisecond) == nil {
		_ = members.Refresh(ctx) // it is also done in the background
	}
	return in
}

func (in *inherited) haveRenewed() bool {
	for id, beat := range in.beats {
		if s, _ := in.members.Get(id); s.State == ledger.Live && s.Beat != beat {
			in.ours.Store(true)
		}
	}
	return in.ours.Load()
}

func (in *inherited) mayCall(id ledger.IncarnationID) bool {
	_, listed := in.beats[id]
	return !listed || in.ours.Load() || in.haveRenewed()
}
