package host

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/blob"
)

func TestALifeDoesNotCountTheTimeThatItsOwnerWaited(t *testing.T) {
	const ttl = 20 * time.Second
	call := func(d time.Duration) func(*Host) {
		return func(h *Host) {
			defer h.attend([]string{"s"})()
			time.Sleep(d)
		}
	}
	outage := func(h *Host) {
		began := time.Now()
		time.Sleep(3 * time.Second)
		h.mu.Lock()
		defer h.mu.Unlock()
		h.outages.Add(began)
	}
	for name, test := range map[string]struct {
		waits func(*Host)
		lives time.Duration
	}{
		"none":          {func(*Host) {}, ttl},
		"a quick call":  {call(time.Second / 2), ttl},
		"a slow save":   {call(8 * time.Second), ttl + 8*time.Second},
		"a long resume": {call(95 * time.Second), ttl + 95*time.Second},
		"the rest of a batch (OU-10, OU-14)": {func(h *Host) {
			for began := time.Now(); time.Since(began) < time.Minute; {
				time.Sleep(time.Second)
				_, _ = h.NoteWait(t.Context(), &api.HostBatch{Ids: []string{"s"}, Waited: durationpb.New(time.Since(began))})
			}
		}, ttl + time.Minute + ledger.WaitAhead},
		"outages that recur": {func(h *Host) {
			for range 4 {
				outage(h)
				time.Sleep(2 * time.Second)
			}
		}, ttl + 12*time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := &Host{boxes: map[string]*box{"s": {id: "s"}}}
				h.boxes["s"].live.Store(new(instance))
				for range 100 { // these belong to earlier lives
					call(time.Minute)(h)
					outage(h)
					time.Sleep(time.Second)
				}
				began := time.Now()
				lives := map[string]*api.Life{"s": {Ttl: durationpb.New(ttl), Expires: timestamppb.New(began.Add(ttl))}}
				go test.waits(h)
				for time.Sleep(ttl); len(h.overdue(lives)) == 0 && time.Since(began) < time.Hour; {
					time.Sleep(time.Second / 10)
				}
				if lived := time.Since(began); lived != test.lives {
					t.Errorf("it lived for %v, and not %v", lived, test.lives)
				}
			})
		})
	}
}

// absentStore refuses every read until it is back, or lets them hang.
type absentStore struct {
	blob.Store
	back  time.Time
	hangs bool
}

func (s absentStore) Get(ctx context.Context, _ string, _, _ int64) ([]byte, error) {
	if s.hangs {
		sleep(ctx, time.Until(s.back))
	}
	if time.Now().Before(s.back) {
		return nil, errors.New("no connection")
	}
	return nil, blob.ErrNotFound
}

// OU-13.
func TestAnAbsentStoreUsesUpNoLifeOnAHostThatReadsNothing(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const ttl = 20 * time.Second
			began := time.Now()
			h := &Host{life: t.Context(), all: []*instance{{}}, config: Config{Store: absentStore{back: began.Add(time.Minute), hangs: hangs}}}
			go h.noteAbsentStore()
			lives := map[string]*api.Life{"s": {Ttl: durationpb.New(ttl), Expires: timestamppb.New(began.Add(ttl))}}
			for time.Sleep(ttl); len(h.overdue(lives)) == 0 && time.Since(began) < time.Hour; {
				time.Sleep(time.Second / 10)
			}
			if lived := time.Since(began); (lived - time.Minute - ttl).Abs() > 2*leastWait {
				t.Errorf("the store hangs: %v; it lived for %v", hangs, lived)
			}
		})
	}
}
