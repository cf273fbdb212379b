package ledger

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// A try can outlive its call, which another try has answered meanwhile. So a call spends its key before it is answered,
// also if it has had nothing to do, and no write of the call lands once its key is spent (rule 14, test/model/calls.pml).

// The kinds of call whose keys both gateways and hosts use.
const (
	Pausing  = "pause"
	Resuming = "resume"
	PutImage = "put image"
)

// Once names the key of a call of that kind on one subject. It is empty if the call has no key.
func Once(kind, subject, key string) string {
	if key == "" {
		return ""
	}
	return DeriveID(kind, subject, key)
}

// OnceFor is Once for a call on a sandbox.
func OnceFor(kind string, target *api.Target) string {
	return Once(kind, target.GetSandbox(), target.GetKey())
}

// spend makes c fail with ErrRepeated if once is spent, and spend it otherwise. answer may be nil.
func (c *change) spend(once string, answer *api.Answer) {
	if once == "" {
		return
	}
	var value []byte
	if answer != nil {
		value = mustMarshal(answer)
	}
	c.require(kv.Absent(spentPrefix+once), ErrRepeated)
	c.put(spentPrefix+once, value)
	c.put(spentExpiryPrefix+timeKey(time.Now().Add(KeyMemory))+once, nil)
}

// IdempotencyKeys records which calls have been answered.
type IdempotencyKeys struct {
	conn  *connection
	space *Space
}

// Spend spends a key with no other change, or fails with ErrRepeated.
func (ik *IdempotencyKeys) Spend(ctx context.Context, once string, answer *api.Answer) error {
	if once == "" {
		return nil
	}
	if err := ik.awaitRoomForKey(ctx); err != nil {
		return fmt.Errorf("%w: %s", ErrUnavailable, err.Error()) // a refusal would be an answer
	}
	ch := new(change)
	ch.spend(once, answer)
	_, err := ik.conn.apply(ctx, ch)
	return err
}

const (
	// keyBytes is about what a spent key takes of etcd, with its history.
	keyBytes = 512
	// The last sixth of etcd's quota is kept for pauses and deletions. There, the keys that one process remembers take this part of the quota, with work and again without.
	keysShare, keysBurst = 100, 200
)

type busyKey struct{}

// WithWork is for the Spend of a call that has something to pause or delete. On a nearly full etcd it waits behind none that has not.
func WithWork(ctx context.Context) context.Context { return context.WithValue(ctx, busyKey{}, true) }

func (ik *IdempotencyKeys) awaitRoomForKey(ctx context.Context) error {
	s, queue := ik.space, 0
	if ctx.Value(busyKey{}) != nil {
		queue = 1
	}
	s.mu.Lock()
	short := ik.space.checkSpaceLocked(-s.seen.Quota/6, rewrites)
	if short != nil && s.keys[queue] == nil {
		s.keys[queue] = rate.NewLimiter(rate.Limit(float64(s.seen.Quota/keysShare/keyBytes)/KeyMemory.Seconds()), keysBurst)
	}
	keys := s.keys[queue]
	if s.mu.Unlock(); short == nil || errors.Is(short, errNoSpace) {
		return short
	}
	return keys.Wait(ctx)
}

// Spent reports whether a key has been spent.
func (ik *IdempotencyKeys) Spent(ctx context.Context, once string) (bool, error) {
	answer, err := ik.AnswerOf(ctx, once)
	return answer != nil, err
}

// AnswerOf returns what a key was spent with, or nil if it has not been.
func (ik *IdempotencyKeys) AnswerOf(ctx context.Context, once string) (*api.Answer, error) {
	spent, err := ik.readSpent(ctx, once)
	if spent.Rev == 0 {
		return nil, err
	}
	answer := new(api.Answer)
	if len(spent.Value) > 0 {
		err = unmarshal(spent, answer)
	}
	return answer, err
}

// Settle spends a key with answer, unless it has been spent. It returns the answer that stands.
func (ik *IdempotencyKeys) Settle(ctx context.Context, once string, answer *api.Answer) (*api.Answer, error) {
	for {
		if first, err := ik.AnswerOf(ctx, once); first != nil || err != nil {
			return first, err
		}
		if err := ik.Spend(ctx, once, answer); !errors.Is(err, ErrRepeated) {
			return answer, err
		}
	}
}

func (ik *IdempotencyKeys) readSpent(ctx context.Context, once string) (kv.Pair, error) {
	if once == "" {
		return kv.Pair{}, nil
	}
	reply, err := ik.conn.readOne(ctx, kv.Get(spentPrefix+once))
	return reply.One(), err
}
