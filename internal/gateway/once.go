package gateway

import (
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/level"
)

// once makes a try of a call whose one write spends the name that try is given, and answers as the call's first decided try did.
// A try that fails for good, or has nothing to do, spends it too (rule 14). So does the refusal of a repeat.
func (g *Gateway) once(ctx context.Context, kind, subject, key string, repeat bool, try func(once string) (*api.Answer, error)) (*api.Answer, error) {
	if err := checkNeededKey(ctx, g.ledger.Level(), key); err != nil {
		return nil, err
	}
	name := ledger.Once(kind, subject, key)
	answer, err := try(name)
	if name == "" || undecided(ledger.FailureOf(err)) && !errors.Is(err, ledger.ErrRepeated) {
		return answer, err
	}
	if err != nil {
		answer = &api.Answer{Failure: ledger.FailureOf(err)}
	}
	if answer.GetFailure().GetKind() == api.Refused && !repeat { // its caller may ask again
		var first *api.Answer
		first, err = g.ledger.Keys.AnswerOf(ctx, name)
		answer = cmp.Or(first, answer)
	} else {
		answer, err = g.ledger.Keys.Settle(ctx, name, answer)
	}
	if err == nil && answer.GetFailure() != nil {
		err = answer.Failure.Err()
	}
	return answer, err
}

// checkNeededKey is checkKey for a call whose delayed retry could remove or replace something newer. Clients from before
// 0.2.0 retry such calls with no key, and their retries look like new calls. A client that sends tickets retries nothing without a key.
func checkNeededKey(ctx context.Context, clusterLevel level.Level, key string) error {
	if key == "" && attemptOf(ctx) == nil && clusterLevel >= level.Four {
		return invalid("this call needs a key, so that a delayed retry of it cannot act: upgrade the client, or set the field `key` to a new random string")
	}
	return checkKey(key)
}

// onceDone is once for a call whose answer is empty.
func (g *Gateway) onceDone(ctx context.Context, kind, subject, key string, try func(once string) error) (*api.Empty, error) {
	_, err := g.once(ctx, kind, subject, key, false, func(once string) (*api.Answer, error) { return nil, try(once) })
	return &api.Empty{}, err
}

// undecided reports whether a caller repeats its call after this failure.
func undecided(f *api.Failure) bool {
	return f.GetKind() == api.Unavailable || f.GetKind() == api.Moved
}

// unlessCut makes the failure of a try undecided if its request did not arrive whole, as another's may.
func unlessCut(stream interface{ Err() error }, err error) error {
	if cut := stream.Err(); cut != nil && err != nil && connect.CodeOf(cut) != connect.CodeResourceExhausted {
		return api.Errorf(api.Unavailable, "the request was cut short: %v", cut)
	}
	return err
}

// A ticket shows that an attempt has arrived in time. A proxy can still hold it up afterwards, by not reading its reply or
// by keeping back the rest of its body. These two end such an attempt before its key can be forgotten.

var errHeldUp = api.Errorf(api.Unavailable, "the request was delayed for so long that another attempt may have been answered")

// cancelIfUnread returns a send that cancels its call once it has been blocked for that long.
func cancelIfUnread[T any](send func(*T) error, patience time.Duration, cancel context.CancelCauseFunc) func(*T) error {
	return func(message *T) error {
		defer time.AfterFunc(patience, func() { cancel(errHeldUp) }).Stop()
		return send(message)
	}
}

// untilSpent returns a context that ends if another attempt records the key. It looks at that interval, and also ends if etcd is silent for as long.
func untilSpent(ctx context.Context, records *ledger.Ledger, once string, interval time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for sleep(ctx, interval) == nil {
			asking, stop := context.WithTimeout(ctx, interval)
			spent, err := records.Keys.Spent(asking, once)
			stop()
			if spent || err != nil {
				return
			}
		}
	}()
	return ctx, cancel
}
