package cache

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// moodyStore is one endpoint with a pack of two chunks. The first is intact, and the second is damaged.
type moodyStore struct {
	*Cache
	intact, damaged pack.Ref
	stored          []byte
	instead         atomic.Pointer[http.HandlerFunc]
}

func newMoodyStore(t *testing.T) *moodyStore {
	t.Parallel()
	s := &moodyStore{}
	_, refs := fill(t, 1, pack.NewUploader)
	add := func(text string) pack.Ref {
		record := chunk.Encode([]byte(text))
		at := pack.Location{Pack: refs[0].Pack, Offset: uint32(len(s.stored)), Length: uint32(len(record))}
		s.stored = append(s.stored, record...)
		return pack.Ref{Hash: chunk.Sum([]byte(text)), Location: at}
	}
	s.intact, s.damaged = add("the contents of a chunk"), add("and those of another")
	s.stored[len(s.stored)-1]++
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if instead := s.instead.Load(); instead != nil {
			(*instead)(w, r)
		} else {
			http.ServeContent(w, r, "", time.Now(), bytes.NewReader(s.stored))
		}
	}))
	t.Cleanup(server.Close)
	s.Cache = must(New(Config{Store: must(blob.Open(t.Context(), "s3://key:secret@"+server.Listener.Addr().String()+"/bucket?tls=0"))}))
	return s
}

func (s *moodyStore) flip(w http.ResponseWriter, r *http.Request) {
	flipped := slices.Clone(s.stored)
	flipped[s.intact.Length-1]++
	http.ServeContent(w, r, "", time.Now(), bytes.NewReader(flipped))
}

// readThrough reads the intact chunk during a spell of other replies.
func (s *moodyStore) readThrough(t *testing.T, spell time.Duration, reply http.HandlerFunc) {
	s.instead.Store(&reply)
	defer time.AfterFunc(spell, func() { s.instead.Store(nil) }).Stop()
	if _, err := s.Get(t.Context(), s.intact); err != nil {
		t.Errorf("an intact chunk, after %v of bad replies: %v", spell, err)
	}
}

func TestDamageToOneChunkIsNotHeldAgainstAnother(t *testing.T) {
	s := newMoodyStore(t)
	if _, err := s.Get(t.Context(), s.damaged); !errors.Is(err, chunk.ErrCorrupt) {
		t.Fatal("the damaged chunk gives ", err)
	}
	s.readThrough(t, time.Second, s.flip)
	ctx, cancel := context.WithTimeout(t.Context(), DoubtFor-time.Second)
	defer cancel()
	if _, err := s.Get(ctx, s.damaged); !errors.Is(err, chunk.ErrCorrupt) {
		t.Error("known damage is waited for again: ", err)
	}
}

func TestTwoSpellsOfBadRepliesAreNotOne(t *testing.T) {
	s := newMoodyStore(t)
	s.instead.Store(new(http.HandlerFunc(s.flip)))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := s.Get(ctx, s.intact); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatal("a read that was given up gives ", err)
	}
	time.Sleep(DoubtFor)
	s.readThrough(t, time.Second, s.flip)
}

func TestAProxysOwnPageIsNotDamage(t *testing.T) {
	for name, page := range map[string]string{"empty": "", "text": "<html>We will be back in a few minutes.</html>"} {
		t.Run(name, func(t *testing.T) {
			newMoodyStore(t).readThrough(t, DoubtFor+2*time.Second, func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat)) // a reply without one is refused
				w.Header().Set("ETag", `"5f3a-1c"`)
				_, _ = w.Write([]byte(page))
			})
		})
	}
}

func TestAnOutageBetweenBadRepliesIsNoTimeOfDoubt(t *testing.T) {
	s := newMoodyStore(t)
	var replies atomic.Int32
	back := time.Now().Add(DoubtFor + time.Second)
	s.instead.Store(new(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if replies.Load() >= 3 && time.Now().Before(back) {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else if replies.Add(1) <= 5 {
			s.flip(w, r)
		} else {
			http.ServeContent(w, r, "", time.Now(), bytes.NewReader(s.stored))
		}
	})))
	if _, err := s.Get(t.Context(), s.intact); err != nil {
		t.Error(err)
	}
}

func noSuchKey(w http.ResponseWriter, _ *http.Request) {
	http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
}

func TestAMomentOfNoSuchKeyIsNotALostPack(t *testing.T) {
	s := newMoodyStore(t)
	var doubted atomic.Int64
	s.readThrough(t, 2*time.Second, func(w http.ResponseWriter, r *http.Request) {
		doubted.Store(int64(s.StoreWaits().Doubted))
		noSuchKey(w, r)
	})
	if after := s.StoreWaits().Doubted; doubted.Load() == 0 || after != 0 {
		t.Errorf("the wait was reported as %v, and afterwards as %v", time.Duration(doubted.Load()), after)
	}
}

func TestALostPackIsWaitedForOnce(t *testing.T) {
	s := newMoodyStore(t)
	s.instead.Store(new(http.HandlerFunc(noSuchKey)))
	soon, cancel := context.WithTimeout(t.Context(), DoubtFor-time.Second)
	defer cancel()
	if _, err := s.Get(blob.Optional(soon), s.intact); !errors.Is(err, blob.ErrNotFound) {
		t.Fatal("an optional read gives ", err)
	}
	if _, err := s.Get(t.Context(), s.intact); !errors.Is(err, blob.ErrNotFound) {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), DoubtFor-time.Second)
	defer cancel()
	if _, err := s.Get(ctx, s.damaged); !errors.Is(err, blob.ErrNotFound) {
		t.Error("its other chunk gives ", err)
	}
	s.instead.Store(nil)
	if _, err := s.Get(t.Context(), s.intact); err != nil {
		t.Error("once it is back: ", err)
	}
}
