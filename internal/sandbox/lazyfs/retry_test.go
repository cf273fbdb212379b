package lazyfs

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/forkyard/forkyard/internal/bubble"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

type delayedStore struct {
	blob.Store
	before func() error
	// answersOthers spares the names that the store lacks, for which a probe asks.
	answersOthers bool
}

func (s delayedStore) Get(ctx context.Context, name string, off, n int64) ([]byte, error) {
	if _, err := s.Store.Get(ctx, name, off, n); err != nil && s.answersOthers {
		return nil, err
	}
	if err := s.before(); err != nil {
		return nil, err
	}
	return s.Store.Get(ctx, name, off, n)
}

// LD-3, LED-5: a reader is given up neither for its place in a queue nor for an outage of the store, but is for a failure that will not pass.
func TestOnlyALastingFailureEndsAReader(t *testing.T) {
	store, err := blob.Open(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	refs := make([]pack.Ref, 48)
	for i := range refs {
		data, u := []byte{byte(i)}, pack.NewUploader(store, pack.NewUploadID(), nil)
		refs[i].Hash = chunk.Sum(data)
		refs[i].Location, err = u.Add(t.Context(), refs[i].Hash, data)
		if err := errors.Join(err, u.Flush(t.Context())); err != nil {
			t.Fatal(err)
		}
	}
	const outage = 10 * time.Minute
	for name, test := range map[string]struct {
		before func(began time.Time, link chan bool) error
		lost   bool
	}{
		"a full link": {func(_ time.Time, link chan bool) error {
			link <- true
			time.Sleep(10 * time.Second)
			<-link
			return nil
		}, false},
		"silence": {func(began time.Time, _ chan bool) error {
			time.Sleep(outage - time.Since(began))
			return nil
		}, false},
		"errors": {func(began time.Time, _ chan bool) error {
			if time.Since(began) < outage {
				return errors.New("denied")
			}
			return nil
		}, false},
		"refused packs": {func(began time.Time, _ chan bool) error {
			if time.Since(began) < outage {
				return errors.New("denied")
			}
			return nil
		}, true},
		"a broken disk": {func(began time.Time, _ chan bool) error {
			if time.Since(began) < outage {
				return syscall.EIO
			}
			return nil
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				began, link := time.Now(), make(chan bool, 1)
				chunks, err := cache.New(cache.Config{Store: delayedStore{store, func() error { return test.before(began, link) }, name == "refused packs"}})
				if err != nil {
					t.Fatal(err)
				}
				shown := &listing{fixed: make([]snapshot.Entry, 1), owners: []*attachment{{users: 1}}}
				fs := &filesystem{server: &server{chunks: chunks, upcalls: make(chan Upcall, 1)}, nodes: map[uint64]*node{1: {sources: []source{{listing: shown}}}}}
				var readers sync.WaitGroup
				for _, ref := range refs {
					readers.Go(func() {
						if status := fs.serve(&fuse.InHeader{NodeId: 1}, func(ctx context.Context, _ *node, _ *snapshot.Entry) error {
							_, err := chunks.Get(ctx, ref)
							return err
						}); !status.Ok() {
							t.Errorf("a program got %v", status)
						}
					})
				}
				if time.Sleep(patience - time.Second); len(fs.upcalls) > 0 {
					t.Error("a reader was given up early")
				}
				if time.Sleep(time.Minute); len(fs.upcalls) > 0 != test.lost {
					t.Errorf("a reader was given up: %v", !test.lost)
				}
				if readers.Wait(); len(fs.upcalls) > 0 && !test.lost {
					t.Error("a reader was given up in the end")
				}
			})
		})
	}
}
