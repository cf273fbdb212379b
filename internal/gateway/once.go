package gateway

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// once makes a try of a call whose one write spends the name that try is given, and answers as the call's first decided try did.
// A try that fails for good, or has nothing to do, spends it too (rule 14). So does the refusal of a repeat.
func (g *Gateway) once(ctx context.Context, kind, subject, key string, repeat bool, try func(once string) (*api.Answer, error)) (*api.Answer, error) {
	if err := checkKey(key); err != nil {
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
		first, err = g.ledger.AnswerOf(ctx, name)
		answer = cmp.Or(first, answer)
	} else {
		answer, err = g.ledger.Settle(ctx, name, answer)
	}
	if err == nil && answer.GetFailure() != nil {
		err = answer.Failure.Err()
	}
	return answer, err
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
