package blob

import (
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
)

// A live replica passes any guard, as it has whatever its original has. But what is written to it stays there. So each endpoint is
// once given an object of its own, and takes no guarded write while another endpoint of the cluster's store has said that it lacks that.
//
// Among many endpoints, every host asking each about every other would overwhelm any store. There only the first to be used is
// compared with all. Each further one is compared when it is first used, with a few that have agreed: what reaches those reaches all.

const (
	// fewEndpoints is how many are all compared with each other, and how many others any check asks.
	fewEndpoints = 4
	// agreementWait bounds a comparison, and so the wait of a first write beside an endpoint that is silent.
	agreementWait = time.Second
	// agreementRest lies between the comparisons that have left something open, for each endpoint that was silent in the last.
	agreementRest = 5 * time.Second
	// ComparisonsPrefix has their objects, which are empty. One that is still wanted is written again within comparisonLife.
	ComparisonsPrefix = "comparisons/"
	comparisonLife    = 10 * time.Minute
)

// SweepComparisons deletes the objects that roles have left there, as when one died or lost its endpoint in the middle of a comparison.
func SweepComparisons(ctx context.Context, store Store) error {
	var stale []string
	err := store.List(ctx, ComparisonsPrefix, func(info Info) error {
		if time.Since(info.Modified) > comparisonLife {
			stale = append(stale, info.Name)
		}
		return nil
	})
	return errors.Join(err, DeleteAll(ctx, store, stale))
}

// An agreement is what the other endpoints have said of one's writes.
type agreement struct {
	// probe is the object's name while some endpoint lacks it, which a replica may do for a while. It is the running comparison's.
	probe string

	mu      sync.Mutex
	sees    map[*minio.Core]bool
	running bool
	ended   time.Time
	// compared is closed at the end of the first comparison in which the endpoint took its object, or else of the latest.
	compared chan struct{}
	tookOne  bool
	// unanswered counts the endpoints that have said nothing in the last comparison.
	unanswered int
	// withAll says that it has been compared with all others. If not, through is an endpoint that had agreed, and has its writes.
	withAll bool
	through *agreement
	// silentAt has the mark that the endpoint showed when another, which lacks its object, was first found silent.
	silentAt map[*minio.Core]string
}

// agreementOf also begins a comparison, if one is due.
func (g *guarding) agreementOf(s *s3Store, c *minio.Core) (_ *agreement, compared <-chan struct{}) {
	known, _ := g.agreements.LoadOrStore(c, &agreement{sees: map[*minio.Core]bool{}, silentAt: map[*minio.Core]string{}})
	a := known.(*agreement)
	vouched := a.isVouchedFor()
	a.mu.Lock()
	defer a.mu.Unlock()
	seeing, lacking := a.countLocked()
	rest := agreementRest
	if lacking == 0 {
		rest *= time.Duration(max(a.unanswered, 1))
	}
	mayWait := lacking == 0 && a.tookOne && (vouched || s.other.throttle.current() != nil || s.reads.throttle.current() != nil)
	if !a.running && !mayWait && seeing < len(s.endpoints.all)-1 && time.Since(a.ended) > rest {
		done := make(chan struct{})
		if a.running = true; !a.tookOne {
			a.compared = done
		}
		go func() {
			defer close(done)
			took := g.compare(s, c, a)
			a.mu.Lock()
			defer a.mu.Unlock()
			a.running, a.ended, a.tookOne = false, time.Now(), a.tookOne || took
		}()
	}
	return a, a.compared
}

// agrees reports whether the endpoint's writes are taken to reach all others.
func (a *agreement) agrees() bool {
	a.mu.Lock()
	_, lacking := a.countLocked()
	withAll := a.withAll
	a.mu.Unlock()
	return lacking == 0 && (withAll || a.isVouchedFor())
}

func (a *agreement) isVouchedFor() bool {
	a.mu.Lock()
	through := a.through
	a.mu.Unlock()
	return through != nil && through.agrees()
}

func (a *agreement) countLocked() (seeing, lacking int) {
	for _, sees := range a.sees {
		if sees {
			seeing++
		}
	}
	return seeing, len(a.sees) - seeing
}

func (a *agreement) lacking() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, lacking := a.countLocked()
	return lacking
}

// compareAll has the comparisons under way before a guarded write needs them, once the guard has something to look for.
func (g *guarding) compareAll(ctx context.Context, store Store) {
	if s, ok := store.(*s3Store); ok && len(s.endpoints.all) > 1 && len(s.endpoints.all) <= fewEndpoints && g.guard(ctx, emptyView{}) != nil {
		for _, e := range s.endpoints.all {
			g.agreementOf(s, e.client)
		}
	}
}

// checkAgreement fails with ErrOtherStore if what c takes is known not to reach another endpoint.
func (g *guarding) checkAgreement(ctx context.Context, s *s3Store, c *minio.Core) error {
	if len(s.endpoints.all) == 1 {
		return nil
	}
	a, compared := g.agreementOf(s, c)
	select {
	case <-compared:
	case <-ctx.Done():
		return ctx.Err()
	}
	if a.lacking() > 0 {
		return errCopy(c)
	}
	return nil
}

// references returns a few endpoints that have agreed. For each it gives the agreement, its own or another, that was made with all.
func (g *guarding) references(s *s3Store, c *minio.Core) map[*minio.Core]*agreement {
	found := map[*minio.Core]*agreement{}
	for _, i := range mathrand.Perm(len(s.endpoints.all)) {
		other := s.endpoints.all[i].client
		known, ok := g.agreements.Load(other)
		if !ok || other == c || len(found) == fewEndpoints/2 || !known.(*agreement).agrees() {
			continue
		}
		a := known.(*agreement)
		a.mu.Lock()
		found[other] = cmp.Or(a.through, a)
		a.mu.Unlock()
	}
	return found
}

func (g *guarding) compare(s *s3Store, c *minio.Core, a *agreement) (took bool) {
	a.mu.Lock()
	withAll := a.withAll || len(s.endpoints.all) <= fewEndpoints
	a.mu.Unlock()
	var references map[*minio.Core]*agreement
	if !withAll {
		g.comparingWithAll.Lock()
		references = g.references(s, c)
		if withAll = len(references) == 0; withAll {
			defer g.comparingWithAll.Unlock()
		} else {
			g.comparingWithAll.Unlock()
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), agreementWait)
	defer cancel()
	if a.probe == "" {
		a.probe = ComparisonsPrefix + rand.Text()
	}
	sum, lent, name := md5.Sum(nil), lend(nil), g.prefix+a.probe
	defer lent.end()
	if took = s.tryPut(ctx, c, name, lent, sum[:], s.isExpress) == nil; took {
		var all sync.WaitGroup
		var unanswered atomic.Int64
		for _, e := range s.endpoints.all {
			sees, spoke := a.wordOf(e.client)
			reference := references[e.client]
			if e.client == c || reference == nil && (sees || !withAll && !spoke) {
				continue
			}
			all.Go(func() {
				if !g.lookForProbe(ctx, endpointView{s, e.client, g.prefix}, a) {
					unanswered.Add(1)
					g.outlast(endpointView{s, c, g.prefix}, e.client, a)
					return
				}
				a.mu.Lock()
				defer a.mu.Unlock()
				if reference != nil && a.sees[e.client] {
					a.through = reference
				}
			})
		}
		all.Wait()
		a.mu.Lock()
		a.unanswered = int(unanswered.Load())
		if withAll {
			a.withAll, a.through = true, nil
		}
		a.mu.Unlock()
	}
	if a.lacking() == 0 {
		a.probe = ""
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), ProbeTimeout)
			defer cancel()
			_ = c.RemoveObject(ctx, s.bucket, name, minio.RemoveObjectOptions{}) // or else SweepComparisons does
		}()
	}
	return took
}

// lookForProbe notes the word of another endpoint. One that is silent keeps its last, and one that fails the guard has none.
func (g *guarding) lookForProbe(ctx context.Context, other endpointView, a *agreement) (answered bool) {
	for ctx.Err() == nil {
		_, sees, err := other.store.read(ctx, other.client, g.prefix+a.probe, 0, 1)
		if err != nil && !isNoSuchKey(err) || err == nil && !sees {
			return answered
		}
		view := &readingView{endpointView: other}
		if !sees {
			err = g.guard(ctx, view)
		}
		lacks := !sees && err == nil && view.hasRead
		a.mu.Lock()
		delete(a.silentAt, other.client)
		if answered = true; sees || lacks {
			a.sees[other.client] = sees
		} else if errors.Is(err, ErrOtherStore) {
			delete(a.sees, other.client)
		}
		if a.mu.Unlock(); !lacks {
			return true
		}
		time.Sleep(agreementWait / 10)
	}
	return answered
}

// outlast drops the word of a silent endpoint that may have been a replica which was behind, once the cluster has put a new mark without it.
// An endpoint that has been seen to get the silent one's writes is itself the replica.
func (g *guarding) outlast(own endpointView, silent *minio.Core, a *agreement) {
	if sees, spoke := a.wordOf(silent); sees || !spoke {
		return
	}
	if theirs, ok := g.agreements.Load(silent); ok {
		if follows, _ := theirs.(*agreement).wordOf(own.client); follows {
			return
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), agreementWait)
	defer cancel()
	view := &readingView{endpointView: own}
	if g.guard(ctx, view) != nil || !view.hasRead {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if then := a.silentAt[silent]; then == "" {
		a.silentAt[silent] = view.asked
	} else if then != view.asked {
		delete(a.sees, silent)
	}
}

func (a *agreement) wordOf(other *minio.Core) (sees, spoke bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	sees, spoke = a.sees[other]
	return sees, spoke
}

// readingView tells an endpoint that lacks one object from one that denies them all.
type readingView struct {
	endpointView
	hasRead bool
	// asked is the first name that the guard has asked for, which is the latest mark's.
	asked string
}

func (v *readingView) Has(ctx context.Context, name string) bool {
	_, _, err := v.store.read(ctx, v.client, v.prefix+name, 0, 1)
	v.hasRead, v.asked = err == nil, cmp.Or(v.asked, name)
	return v.hasRead
}

func (v *readingView) Names(ctx context.Context, prefix string) ([]string, error) {
	names, err := v.endpointView.Names(ctx, prefix)
	v.hasRead = slices.ContainsFunc(names, func(name string) bool { return v.Has(ctx, name) })
	return names, err
}

type emptyView struct{}

func (emptyView) Has(context.Context, string) bool                { return false }
func (emptyView) Names(context.Context, string) ([]string, error) { return nil, nil }
