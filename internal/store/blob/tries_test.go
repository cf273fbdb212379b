package blob

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/forkyard/forkyard/internal/bubble"
)

// One slow disk lies behind every endpoint, and finishes the writes that their senders have given up.
func TestASlowDiskIsNotSentMuchTwice(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const writers, each, service = 24, 5, 500 * time.Millisecond
		es, p := &endpoints{all: []*endpoint{{}, {}, {}}}, newPace(200*time.Millisecond)
		disk := make(chan struct{}, 1)
		var sent atomic.Int64
		var all sync.WaitGroup
		put := func(ctx context.Context, _ *minio.Core) (struct{}, error) {
			sent.Add(1)
			done := make(chan struct{})
			all.Go(func() {
				disk <- struct{}{}
				time.Sleep(service)
				<-disk
				close(done)
			})
			select {
			case <-done:
				return struct{}{}, nil
			case <-ctx.Done():
				return struct{}{}, ctx.Err()
			}
		}
		for range writers {
			all.Go(func() {
				for range each {
					if _, err := call(t.Context(), es, p, 4<<20, put); err != nil {
						t.Error(err)
					}
				}
			})
		}
		all.Wait()
		if t.Logf("%d tries for %d packs", sent.Load(), writers*each); sent.Load() > writers*each*5/4 {
			t.Error("over a quarter more than were needed")
		}
	})
}

func TestACallFailsOnlyWhenNothingMoves(t *testing.T) {
	const size, step = 4 << 20, 4 << 10
	// send takes a second for each step, and never finishes if the store stops reading early.
	send := func(t *testing.T, readsUpTo int64) (tries int64, err error) {
		var count atomic.Int64
		es, p := &endpoints{all: []*endpoint{{}}}, newPace(time.Hour)
		_, err = call(t.Context(), es, p, size, func(ctx context.Context, _ *minio.Core) (struct{}, error) {
			count.Add(1)
			for sent := int64(0); sent < size && ctx.Err() == nil; sent = min(sent+step, readsUpTo) {
				report(ctx, sent)
				time.Sleep(time.Second)
			}
			return struct{}{}, ctx.Err()
		})
		time.Sleep(time.Second) // for the last try to end
		return count.Load(), err
	}
	bubble.Test(t, func(t *testing.T) {
		if tries, err := send(t, size); err != nil || tries != 1 {
			t.Errorf("a slow put took %d tries: %v", tries, err)
		}
		if _, err := send(t, 8*step); !errors.Is(err, errSilent) {
			t.Errorf("a put that gets no further ended with %v", err)
		}
	})
}

func TestTheWindowFollowsTheLink(t *testing.T) {
	const size = 4 << 20
	for _, test := range []struct {
		perPut      time.Duration
		least, most int
	}{{5 * time.Second, leastWindow, leastWindow}, {10 * time.Millisecond, 40, mostWindow}} {
		bubble.Test(t, func(t *testing.T) {
			w, link := &sendWindow{size: firstWindow}, make(chan struct{}, 1)
			var puts sync.WaitGroup
			for range 100 {
				puts.Go(func() {
					ctx, leave, err := w.enter(t.Context(), size)
					if err != nil {
						t.Error(err)
						return
					}
					defer leave()
					link <- struct{}{}
					time.Sleep(test.perPut)
					<-link
					report(ctx, size)
				})
			}
			puts.Wait()
			if w.size < test.least || w.size > test.most || w.sending != 0 {
				t.Errorf("at %v a put the window is %d, with %d sending", test.perPut, w.size, w.sending)
			}
		})
	}
}

// After a slow spell the hedges are spent and tries are given long. A read whose first tries went to a machine that
// has just died must not wait that long for each, and a store that is only slow must not get each read many times.
func TestAReadGivesUpOnLostTries(t *testing.T) {
	read := func(t *testing.T, p *pace, answerAfter func(try int64) time.Duration) (took time.Duration, tries int64) {
		var count atomic.Int64
		began := time.Now()
		_, err := call(t.Context(), &endpoints{all: []*endpoint{{}, {}}}, p, 4<<20, func(ctx context.Context, _ *minio.Core) (struct{}, error) {
			select {
			case <-time.After(answerAfter(count.Add(1))):
			case <-ctx.Done():
			}
			return struct{}{}, ctx.Err()
		})
		if err != nil {
			t.Error(err)
		}
		return time.Since(began), count.Load()
	}
	bubble.Test(t, func(t *testing.T) {
		p := newReadPace()
		p.observe(8 * time.Second)
		p.hedges = 0
		took, _ := read(t, p, func(try int64) time.Duration {
			if try <= 2 {
				return time.Hour
			}
			return time.Millisecond
		})
		if took > 5*time.Second {
			t.Errorf("two lost tries cost %v", took)
		}

		// It takes some answers to learn that the store has become slow.
		const learning = 20
		for i := range 5 * learning {
			_, tries := read(t, p, func(int64) time.Duration { return 9 * time.Second })
			if tries > 4 || i >= learning && tries > 1 {
				t.Errorf("a slow store got %d tries for read %d", tries, i)
			}
		}
	})
}
