package janitor

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/bubble"
	"github.com/forkyard/forkyard/internal/knownbug"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

func TestAnOutageOfTheStoreLengthensASandboxsLifeOnce(t *testing.T) {
	if knownbug.Shows(t, "FN-2", `with a restart, it was \d.* late`) {
		return
	}
	for _, how := range []string{"with no restart", "with a restart"} {
		runSkewed(t, func(t *testing.T, s *skewed) {
			const outage = 2 * time.Minute
			var hostsWaits atomic.Pointer[ledger.Waits]
			hostsWaits.Store(new(ledger.Waits))
			far := &farSide{bucket: s.bucket}
			start := func(ctx context.Context) {
				j := newJanitor(t, s.etcd, far)
				j.config.Hosts = func(string) apiconnect.HostClient {
					return witness{answer: func(req *api.HostBatch) (*api.HostBatch, error) {
						if ledger.Overdue(req.Lives[req.Ids[0]], hostsWaits.Load()) < 0 {
							return &api.HostBatch{}, nil
						}
						return req, nil
					}}
				}
				go j.Run(ctx)
			}
			first, stop := context.WithCancel(t.Context())
			defer stop()
			start(first)
			left, began := s.mortals("key"), time.Now()
			time.Sleep(10 * time.Second)
			setAway := func(away bool) {
				far.cut.Store(away)
				s.stranded.Store(away)
			}
			setAway(true)
			time.Sleep(outage)
			setAway(false)
			var waits ledger.Waits
			waits.Add(time.Now().Add(-outage))
			hostsWaits.Store(&waits)
			if time.Sleep(time.Minute); how == "with a restart" {
				stop()
				start(t.Context())
			}
			for left() > 0 {
				time.Sleep(time.Second)
			}
			if late := time.Since(began) - testLife - outage; late > outage/2 {
				t.Fatalf("%s, it was %v late", how, late)
			}
		})
	}
}

// A failover has to wait for the dead hosts' leases. It should wait for nothing else.
func TestHostsTakeWorkAfterACrashOfAllRolesOnceTheDeadAreFenced(t *testing.T) {
	if knownbug.Shows(t, "LC-1", `a host may save only after 1\d`) {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		ctx, etcd, store := t.Context(), kvtest.New(), newBucket()
		newYard(t, etcd, store).settle()
		etcd = etcd.Backup()
		began := time.Now()
		runJudging(ctx, t, "restarted", etcd, store)
		host := must(ledger.OpenStore(ctx, etcd))
		defer host.Close()
		for host.Guard.ProveStore(ctx, store) != nil {
			time.Sleep(ledger.RenewInterval / 10)
		}
		if took := time.Since(began); took > ledger.ShortTerm+ledger.RenewInterval+ledger.FenceDelay(ledger.ShortTerm) {
			t.Errorf("a host may save only after %v", took)
		}
	})
}

// marking counts the markers that deletions leave under the prefix of marks. Every listing of that has to pass them.
type marking struct {
	*bucket
	markers atomic.Int64
}

func (v *marking) Delete(ctx context.Context, name string) error {
	if strings.HasPrefix(name, ledger.StoreMarkPrefix) {
		v.markers.Add(1)
	}
	return v.bucket.Delete(ctx, name)
}

// Only a real store can show the time. This shows its cause.
func TestSavesLeaveFewDeleteMarkersWhereAStartingHostLists(t *testing.T) {
	if knownbug.Shows(t, "OV-3", `saves have left \d+ markers`) {
		return
	}
	const saves = 1000
	store := &marking{bucket: newBucket()}
	y := newYard(t, kvtest.New(), store)
	must(y.safeRevision(y.ctx))
	for range saves {
		w, _, err := y.ledger.RaiseWitness(y.ctx, y.host)
		check(t, err)
		check(t, y.ledger.Guard.StoreSavedWitness(y.ctx, store, w))
		check(t, y.ledger.Renew(y.ctx, y.host, nil))
	}
	for range 2 {
		must(y.safeRevision(y.ctx))
	}
	if markers := store.markers.Load(); markers > saves/10 {
		t.Errorf("%d saves have left %d markers", saves, markers)
	}
}
