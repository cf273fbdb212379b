package blob

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
)

// An endpoint that has agreed with the others (agreement.go) may later come to lead to a replica. So each guarded write is looked
// for at another endpoint, and does not count if that lacks it. A write never waits for an endpoint that is known to be slow.
// If such an endpoint turns out to lack a write that has counted, it is given the object.

// mostSlowChecks bounds the reads that pile up at an endpoint that is silent.
const mostSlowChecks = 64

var errNoSay = errors.New("the other endpoint has not said whether it has the object")

// A crossCheck asks one endpoint for an object that another has taken.
type crossCheck struct {
	store    *s3Store
	guarding *guarding
	taker    *minio.Core
	other    *endpoint
	name     string
	// decided is set by whichever comes first: the write, when it stops waiting, or the read, when it finds the object missing.
	decided atomic.Bool
}

// crossCheck is part of a try of a Put, which c has taken. It makes no request of a store with one endpoint.
// If none of the few that it asks answers, the write counts: the store must work with all but one of them away.
func (s *s3Store) crossCheck(ctx context.Context, c *minio.Core, name string) error {
	g, guarded := ctx.Value(guardKey{}).(*guarding)
	if !guarded {
		return nil
	}
	awaited, unawaited := 0, 0
	for _, i := range rand.Perm(len(s.endpoints.all)) {
		other := s.endpoints.all[i]
		check := &crossCheck{store: s, guarding: g, taker: c, other: other, name: name}
		switch {
		case other.client == c || g.isRefused(other.client):
		case !other.slow.Load():
			if err := check.await(ctx); !errors.Is(err, errNoSay) {
				return err
			}
			if awaited++; awaited == fewEndpoints-1 {
				return nil
			}
		case other.checks.Load() < mostSlowChecks && unawaited < fewEndpoints-1:
			unawaited++
			check.decided.Store(true)
			go func() { _ = check.ask() }() // it acts on what it finds
		}
	}
	return nil
}

func (g *guarding) isRefused(c *minio.Core) bool {
	known, ok := g.agreements.Load(c)
	return ok && known.(*agreement).lacking() > 0
}

// await waits for the answer for as long as a write waits before it is hedged.
func (c *crossCheck) await(ctx context.Context) error {
	answer, late := make(chan error, 1), time.NewTimer(c.store.other.floor)
	defer late.Stop()
	go func() { answer <- c.ask() }()
	for {
		select {
		case err := <-answer:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-late.C:
			if !c.decided.Swap(true) {
				c.other.slow.Store(true)
				return errNoSay
			}
		}
	}
}

// ask returns a refusal if the other endpoint has the cluster's mark and lacks the object. The taker is then refused until a comparison clears it.
func (c *crossCheck) ask() error {
	ctx, cancel := context.WithTimeout(context.Background(), ProbeTimeout)
	defer cancel()
	c.other.checks.Add(1)
	defer c.other.checks.Add(-1)
	began := time.Now()
	_, has, err := c.store.read(ctx, c.other.client, c.name, 0, 1)
	c.other.slow.Store(time.Since(began) > c.store.other.floor)
	if err == nil && has {
		return nil
	}
	if !isNoSuchKey(err) {
		return errNoSay
	}
	counted := c.decided.Swap(true)
	view := &readingView{endpointView: endpointView{c.store, c.other.client, c.guarding.prefix}}
	switch {
	case c.guarding.guard(ctx, view) != nil || !view.hasRead:
		return errNoSay
	case counted && isNoSuchKey(c.copyOver(ctx)): // it has been deleted since
		return nil
	case !counted && c.arrives(ctx):
		return nil
	}
	a, _ := c.guarding.agreementOf(c.store, c.taker)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sees[c.other.client] = false
	c.guarding.passed.Delete(c.taker)
	return refusal{errCopy(c.taker)}
}

// arrives waits for the object, as the other endpoint may itself be a replica that is a little behind.
func (c *crossCheck) arrives(ctx context.Context) bool {
	for began := time.Now(); time.Since(began) < agreementWait; {
		time.Sleep(agreementWait / 10)
		if _, has, err := c.store.read(ctx, c.other.client, c.name, 0, 1); err == nil && has {
			return true
		}
	}
	return false
}

func (c *crossCheck) copyOver(ctx context.Context) error {
	data, _, err := c.store.read(ctx, c.taker, c.name, 0, maxObjectSize)
	if err != nil {
		return err
	}
	sum, lent := md5.Sum(data), lend(data)
	defer lent.end()
	err = c.store.tryPut(ctx, c.other.client, c.name, lent, sum[:], c.store.isExpress)
	slog.Warn("one of the store's endpoints leads to a copy, so an object that only it had was written to another", "object", c.name,
		"from", c.taker.EndpointURL().Host, "to", c.other.client.EndpointURL().Host, "err", err)
	return err
}

func isNoSuchKey(err error) bool { return isFinal(err) && errorCode(err) == minio.NoSuchKey }

func errCopy(taker *minio.Core) error {
	return fmt.Errorf("%w: another endpoint lacks what %s is given, so one of them is a copy", ErrOtherStore, taker.EndpointURL().Host)
}
