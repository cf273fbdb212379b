package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
)

// inherited are the hosts and janitors that etcd listed when the gateway started. If that etcd is a backup's, they may still be serving the
// cluster that it was taken from, and they take any gateway's calls. So none is called until it has itself been seen to renew here.
type inherited struct {
	members *ledger.Members
	// unproven has the first beat of each that is yet to, by its ledger.IncarnationID.
	unproven sync.Map
}

// inheritHosts waits for as long as a renewal usually takes.
func inheritHosts(ctx context.Context, members *ledger.Members) *inherited {
	in := &inherited{members: members}
	for _, s := range members.List() {
		if s.State == ledger.Live {
			in.unproven.Store(s.ID, s.Beat)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, 3*ledger.RenewInterval/2)
	defer cancel()
	for !in.haveRenewed() && sleep(ctx, 20*time.Millisecond) == nil {
		_ = members.Refresh(ctx) // it is also done in the background
	}
	return in
}

func (in *inherited) haveRenewed() bool {
	all := true
	for id := range in.unproven.Range {
		all = in.mayCall(id.(ledger.IncarnationID)) && all
	}
	return all
}

func (in *inherited) mayCall(id ledger.IncarnationID) bool {
	first, unproven := in.unproven.Load(id)
	if !unproven {
		return true
	}
	s, _ := in.members.Get(id)
	if s.State != ledger.Live || s.Beat == first {
		return false
	}
	in.unproven.Delete(id)
	return true
}
