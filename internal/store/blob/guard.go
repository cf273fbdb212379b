package blob

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
)

// ErrOtherStore is a Guard's word that a write has gone to another store than it was meant for.
var ErrOtherStore = errors.New("this is not the store that the cluster last used")

// A Guard is shown the endpoint that has just taken a write. If it fails, that write does not count.
type Guard func(context.Context, View) error

// A View is what one endpoint has.
type View interface {
	// Has is false if it cannot tell.
	Has(ctx context.Context, name string) bool
	Names(ctx context.Context, prefix string) ([]string, error)
}

// guardRest is less than any store takes to restart. It keeps a fleet's looks below a cloud's limit for one object.
const guardRest = 200 * time.Millisecond

type guarding struct {
	// under starts the names that are guarded, and prefix all of the cluster's.
	under, prefix string
	// guard passes any copy of the store that has the latest mark, and isCurrent only one that has the latest save too.
	guard, isCurrent Guard
	// passed has when each endpoint last did.
	passed sync.Map
	// recovered has when each endpoint first passed after it last failed or was refused. That is zero until it has.
	recovered sync.Map
	// agreements has each endpoint's.
	agreements sync.Map
	// comparingWithAll is held while one of many endpoints is compared with all others.
	comparingWithAll sync.Mutex
}

// Guarded is Prefixed, but asks isCurrent about each Put under that prefix. An endpoint that fails hasMark has no say about others' writes.
func Guarded(s Store, clusterID, under string, hasMark, isCurrent Guard) Store {
	prefix := clusterID + "/"
	return prefixed{store: s, prefix: prefix, guarding: &guarding{under: under, prefix: prefix, guard: hasMark, isCurrent: isCurrent}}
}

type (
	guardKey      struct{}
	guardFirstKey struct{}
	guardAfterKey struct{}
)

// GuardFirst has an endpoint pass the store's guard before it is given a write of any name, or is asked for a listing.
func GuardFirst(ctx context.Context) context.Context {
	return context.WithValue(ctx, guardFirstKey{}, true)
}

func guardsFirst(ctx context.Context) bool { return ctx.Value(guardFirstKey{}) != nil }

// GuardAfter has a write of any name guarded as a pack's is. It is for an object that the guard will look for from then on.
func GuardAfter(ctx context.Context) context.Context {
	return context.WithValue(ctx, guardAfterKey{}, true)
}

func guardsAfter(ctx context.Context) bool { return ctx.Value(guardAfterKey{}) != nil }

func (g *guarding) put(ctx context.Context, store Store, name string, data []byte) error {
	if _, ok := store.(*s3Store); ok {
		if guardsAfter(ctx) { // no endpoint has been asked for this object yet
			defer g.passed.Clear()
		}
		return store.Put(context.WithValue(ctx, guardKey{}, g), name, data)
	}
	if err := store.Put(ctx, name, data); err != nil || guardsFirst(ctx) { // a directory has no other endpoint
		return err
	}
	return g.isCurrent(ctx, wholeView{prefixed{store: store, prefix: g.prefix}})
}

// writeGuarded is one try of a Put at c, which write makes.
func (s *s3Store) writeGuarded(ctx context.Context, c *minio.Core, name string, write func() error) error {
	g, ok := ctx.Value(guardKey{}).(*guarding)
	if !ok {
		return write()
	}
	first, second := write, func() error { return s.passGuard(ctx, c) }
	if guardsFirst(ctx) {
		first, second = second, first
	}
	began := time.Now()
	err := first()
	if err == nil {
		err = second()
	}
	if err != nil {
		if ctx.Err() == nil && !isThrottled(err) {
			g.recovered.Store(c, time.Time{})
			g.passed.Delete(c)
		}
		return err
	}
	// Around an outage, one store may have taken the write and another have answered the guard.
	g.recovered.CompareAndSwap(c, time.Time{}, time.Now())
	if at, ok := g.recovered.Load(c); ok && began.Before(at.(time.Time)) && !(endpointView{s, c, ""}).Has(ctx, name) {
		return errors.New("the write was acknowledged during an outage, and could not be read back")
	}
	return s.crossCheck(ctx, c, name)
}

// passGuard is part of a try at c.
func (s *s3Store) passGuard(ctx context.Context, c *minio.Core) error {
	g, ok := ctx.Value(guardKey{}).(*guarding)
	if !ok {
		return nil
	}
	if at, ok := g.passed.Load(c); ok && time.Since(at.(time.Time)) < guardRest {
		return nil
	}
	err := g.isCurrent(ctx, &sparingView{endpointView: endpointView{s, c, g.prefix}})
	if err == nil {
		err = g.checkAgreement(ctx, s, c)
	}
	if errors.Is(err, ErrOtherStore) {
		return refusal{err}
	} else if err == nil {
		g.passed.Store(c, time.Now())
	}
	return err
}

// A refusal is an errRejected that has words of its own.
type refusal struct{ error }

func (r refusal) Unwrap() []error { return []error{r.error, errRejected} }

type wholeView struct{ store Store }

func (v wholeView) Has(ctx context.Context, name string) bool {
	_, err := v.store.Get(ctx, name, 0, 1)
	return err == nil
}

func (v wholeView) Names(ctx context.Context, prefix string) ([]string, error) {
	return Names(ctx, v.store, prefix)
}

type endpointView struct {
	store  *s3Store
	client *minio.Core
	prefix string
}

func (v endpointView) Has(ctx context.Context, name string) bool {
	_, isObjects, err := v.store.read(ctx, v.client, v.prefix+name, 0, 1)
	return err == nil && isObjects
}

func (v endpointView) Names(ctx context.Context, prefix string) (names []string, err error) {
	for o := range v.client.ListObjectsIter(ctx, v.store.bucket, minio.ListObjectsOptions{Prefix: v.prefix + prefix, Recursive: true}) {
		if o.Err != nil {
			return nil, o.Err
		}
		names = append(names, strings.TrimPrefix(o.Key, v.prefix))
	}
	return names, ctx.Err() // a cancelled listing just stops
}

// A sparingView is for the guard, which every save of every host waits for. A guard lists what it has not found by name, and a
// listing costs a store far more than a read. So only the store's word that an object is missing may lead to one.
type sparingView struct {
	endpointView
	// failure is that of the last read, unless the store has answered it.
	failure error
}

// Has tries again if the store refuses the read for its rate. Giving up would cost the whole write once more.
func (v *sparingView) Has(ctx context.Context, name string) bool {
	for throttle := &v.store.reads.throttle; ; {
		began := time.Now()
		_, isObjects, err := v.store.read(ctx, v.client, v.prefix+name, 0, 1)
		if !isThrottled(err) {
			if v.failure = err; isFinal(err) {
				v.failure = nil
			}
			return err == nil && isObjects
		}
		holdRename(ctx, true)
		throttle.note(began, err)
		if queue := throttle.current(); queue != nil {
			queue.await(ctx, true)
		}
		holdRename(ctx, false)
	}
}

func (v *sparingView) Names(ctx context.Context, prefix string) ([]string, error) {
	if v.failure != nil {
		return nil, v.failure
	}
	return v.endpointView.Names(ctx, prefix)
}
