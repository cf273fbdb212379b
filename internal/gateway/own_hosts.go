package gateway

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// inherited keeps the gateway from calling the hosts and janitors that its etcd has only inherited from a backup (ledger/own_members.go).
type inherited struct{ members *ledger.Members }

// inheritHosts waits until the members have renewed, but only for as long as a renewal usually takes.
func inheritHosts(ctx context.Context, members *ledger.Members) *inherited {
	ctx, cancel := context.WithTimeout(ctx, 3*ledger.RenewInterval/2)
	defer cancel()
	isAwaited := func(s ledger.Status) bool { return s.State == ledger.Live && !s.RenewsHere }
	for slices.ContainsFunc(members.List(), isAwaited) && sleep(ctx, 20*time.Millisecond) == nil {
		_ = members.Refresh(ctx) // it is also done in the background
	}
	return &inherited{members}
}

func (in *inherited) mayCall(id ledger.IncarnationID) bool {
	s, _ := in.members.Get(id)
	return s.RenewsHere
}

// guard refuses the calls that are made to a host outside peer.do, which checks the streams too.
func (in *inherited) guard(host ledger.Status) connect.Interceptor {
	return connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
			if !in.mayCall(host.ID) {
				return nil, api.Errorf(api.Unavailable, "host %s is not renewing in this gateway's etcd", host.Name)
			}
			return next(ctx, req)
		}
	})
}
