package phase

import (
	"context"
	"time"

	"github.com/forkyard/forkyard/api"
)

func fields(t *api.Timing) [count]*int64 {
	return [count]*int64{other: new(int64), Queue: &t.QueueUs, Etcd: &t.EtcdUs, Fetch: &t.FetchUs, Restore: &t.RestoreUs}
}

// Report adds the Sheet of ctx to t, which may be nil, and returns it.
func Report(ctx context.Context, t *api.Timing) *api.Timing {
	if t == nil {
		t = &api.Timing{}
	}
	for p, field := range fields(t) {
		*field += Spent(ctx, Phase(p)).Microseconds()
	}
	return t
}

// Add charges the Sheet of ctx with what another role has reported, which may be nil.
func Add(ctx context.Context, t *api.Timing) {
	if s, ok := ctx.Value(key{}).(*Sheet); ok && t != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		for p, field := range fields(t) {
			s.spent[p] += time.Duration(*field) * time.Microsecond
		}
	}
}
