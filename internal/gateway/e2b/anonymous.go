package e2b

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

// A request for a public port has neither a key nor a token, and only a read of etcd can
// show whether it is allowed. Hosts freeze when etcd is slow, so anybody could otherwise stop the cluster.
const (
	anonymousAtOnce        = 4
	anonymousDenialsPerSec = 2
	anonymousDenialBurst   = 20
	anonymousTimeout       = 30 * time.Second
)

// anonymousChecks limits the checks that end in a denial. Those that succeed only take turns.
type anonymousChecks struct {
	running *semaphore.Weighted
	denials *rate.Limiter
}

func newAnonymousChecks() *anonymousChecks {
	return &anonymousChecks{semaphore.NewWeighted(anonymousAtOnce), rate.NewLimiter(anonymousDenialsPerSec, anonymousDenialBurst)}
}

var errTooManyDenials = statusError{http.StatusTooManyRequests, "too many requests without a token have been denied; try again, or send the token"}

// inTurn runs f beside few others. It is for checks that cost only the gateway's own time.
func (a *anonymousChecks) inTurn(ctx context.Context, f func() error) error {
	ctx, cancel := context.WithTimeout(ctx, anonymousTimeout)
	defer cancel()
	if a.running.Acquire(ctx, 1) != nil {
		return errTooManyDenials
	}
	defer a.running.Release(1)
	return f()
}

// check returns what allowed says, or an error without asking it.
func (a *anonymousChecks) check(ctx context.Context, allowed func() bool) (ok bool, err error) {
	err = a.inTurn(ctx, func() error {
		if a.denials.Tokens() < 1 {
			return errTooManyDenials
		}
		if ok = allowed(); !ok {
			a.denials.Reserve()
		}
		return nil
	})
	return ok, err
}
