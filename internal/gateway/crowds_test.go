package gateway

import (
	"context"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv"
)

var crowd = map[string]string{"run": "crowd"}

// paused records that many paused sandboxes, in groups of 16.
func (y *yard) paused(count int, labels map[string]string, hold bool) (all []*ledger.Sandbox) {
	ctx, host := y.t.Context(), y.hosts["a"].self
	source := &ledger.Snapshot{ID: ledger.DeriveID(fmt.Sprint(labels))}
	y.save(source)
	for i := 0; len(all) < count; i++ {
		children := make([]*ledger.Sandbox, 16)
		for k := range children {
			children[k] = &ledger.Sandbox{Incarnation: host.ID, Labels: labels}
		}
		children, _, err := y.ledger.Fork(ctx, fmt.Sprint(labels, i), source, children)
		all = append(all, must(children, err)...)
	}
	var commits []ledger.Commit
	for _, s := range must(y.ledger.GetSandboxes(ctx, idsOf(all))) {
		s.Incarnation, s.OnHold = "", hold
		commits = append(commits, ledger.Commit{By: host, Put: []ledger.Record{s}})
	}
	for _, err := range y.ledger.CommitEach(ctx, commits) {
		must(0, err)
	}
	return must(y.ledger.GetSandboxes(ctx, idsOf(all)))
}

// countRecordReads counts the gateway's transactions that read sandboxes' records.
func (y *yard) countRecordReads() *atomic.Int64 {
	reads := new(atomic.Int64)
	y.etcd.cutAfter.Store(new(func(txn kv.Txn) bool {
		if len(txn.Then) > 0 && txn.Then[0].Kind == kv.KindGet && len(txn.Then[0].Key) > 5 && txn.Then[0].Key[:5] == "fy/s/" {
			reads.Add(1)
		}
		return false
	}))
	return reads
}

// FLT-1: each read its record in a loop, and 30,000 took etcd down.
func TestCallsThatWaitForAResumeReadNothing(t *testing.T) {
	for name, hold := range map[string]bool{"under a hold": true, "in flight": false} {
		t.Run(name, func(t *testing.T) {
			y := newYard(t)
			boxes, reads := y.paused(256, crowd, hold), y.countRecordReads()
			var calls sync.WaitGroup
			var reached atomic.Int64
			callAll := func() {
				for _, s := range boxes {
					calls.Go(func() {
						err := y.gateway.forward(t.Context(), &api.Target{Sandbox: s.ID}, new(!hold), func(context.Context, *peer) error { reached.Add(1); return nil })
						if err != nil {
							t.Error(err)
						}
					})
				}
			}
			callAll()
			for began, last := time.Now(), int64(0); last == 0 || last != reads.Load(); time.Sleep(2 * time.Second) {
				if last = reads.Load(); time.Since(began) > 15*time.Second {
					t.Errorf("%d waiting calls have read their records %d times, and go on", len(boxes), last)
					break
				}
			}
			if before := reads.Load(); hold { // as their next tries do
				callAll()
				if time.Sleep(time.Second); reads.Load() != before {
					t.Errorf("more calls to the same sandboxes have made %d reads", reads.Load()-before)
				}
			}
			if reached.Load() > 0 {
				t.Errorf("%d calls have not waited", reached.Load())
			}
			by := y.hosts["b"].self
			for _, s := range boxes { // through another gateway
				s.Incarnation, s.Epoch, s.OnHold = by.ID, s.Epoch+1, false
				y.commit(ledger.Commit{By: by, Put: []ledger.Record{s}})
			}
			calls.Wait()
		})
	}
}

// PLN-2: all but one lost each round, and read and wrote every record again.
func TestPausesOfTheSamePausedSandboxesTakeTurns(t *testing.T) {
	const ranks = 24
	y := newYard(t)
	boxes := y.paused(256, crowd, false)
	var calls sync.WaitGroup
	var done, failures atomic.Int64
	for rank := range ranks {
		calls.Go(func() {
			req := &api.BatchRequest{Labels: crowd, Key: fmt.Sprint("key-of-rank-number-", rank), Hold: true}
			must(0, y.gateway.pauseInTime(t.Context(), req, func(progress *api.Progress) error {
				for _, o := range progress.Outcomes {
					if done.Add(1); o.Failure != nil {
						failures.Add(1)
					}
				}
				return nil
			}))
		})
	}
	if calls.Wait(); done.Load() != int64(ranks*len(boxes)) || failures.Load() > 0 {
		t.Errorf("%d ranks have had %d outcomes for %d sandboxes, of which %d are failures", ranks, done.Load(), len(boxes), failures.Load())
	}
	if s := must(y.ledger.GetSandbox(t.Context(), boxes[0].ID)); !s.OnHold {
		t.Error("it is not held")
	}
}

// PLN-3: every call held all of its records, and four killed the gateway.
func TestBatchesHoldOnlyAsManyRecordsAsFit(t *testing.T) {
	const ranks, count, fit = 4, 4096, 2048
	limit := debug.SetMemoryLimit(64 << 20)
	y := newYard(t)
	debug.SetMemoryLimit(limit)
	boxes, few := y.paused(count, crowd, true), map[string]string{"run": "few"}
	y.paused(16, few, true)
	var holding, most, done atomic.Int64
	room := make(chan struct{})
	act := func(_ context.Context, req *api.BatchRequest, records []*ledger.Sandbox, report report) {
		if req.Labels["run"] != "few" {
			for now := holding.Add(int64(len(records))); now > most.Load(); {
				most.Store(now)
			}
			<-room
			holding.Add(-int64(len(records)))
		}
		report(allFailed(idsOf(records), nil)...)
	}
	resume := func(req *api.BatchRequest) {
		must(0, y.gateway.runBatch(t.Context(), req, y.gateway.ledger.ListSandboxes, act, resuming, func(progress *api.Progress) error {
			done.Add(int64(len(progress.Outcomes)))
			return nil
		}))
	}
	var calls sync.WaitGroup
	for rank := range ranks {
		req := &api.BatchRequest{Labels: crowd, Key: fmt.Sprint("key-of-rank-number-", rank)}
		if rank == 0 {
			req.Labels, req.Ids = nil, idsOf(boxes)
		}
		calls.Go(func() { resume(req) })
	}
	for holding.Load() < fit {
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(2 * time.Second)
	resume(&api.BatchRequest{Labels: few, Key: "key-of-another-job-0"}) // which the others must not stop
	close(room)
	if calls.Wait(); most.Load() > fit+ranks*hostBatch || done.Load() != ranks*count+16 {
		t.Errorf("they held %d records at once, where %d fit, and had %d outcomes", most.Load(), fit, done.Load())
	}
}
