package host

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/host/policy"
	"github.com/forkyard/forkyard/internal/host/warden"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/store/snapshot"
	"github.com/forkyard/forkyard/internal/wire/phase"
)

// batch runs act on the boxes of ids, and answers with its outcomes.
func (h *Host) batch(ctx context.Context, ids []string, act func([]*box) ([]*api.Outcome, error), toClaim ...*ledger.Sandbox) (*api.HostOutcomes, error) {
	res := &api.HostOutcomes{}
	err := h.withBoxes(ctx, ids, func(boxes []*box) (err error) {
		res.Outcomes, err = act(boxes)
		return err
	}, toClaim...)
	if err != nil {
		return nil, err
	}
	return res, h.mayAnswer(ctx)
}

// checkIncarnation fails if a call is meant for another, as the port outlives a daemon.
func (h *Host) checkIncarnation(id string) error {
	if id != "" && id != string(h.self.ID) {
		return api.Errorf(api.Unavailable, "host %s has started afresh", h.config.Name)
	}
	return nil
}

// Reserve implements Host.
func (h *Host) Reserve(ctx context.Context, req *api.ReserveRequest) (*api.ReserveResponse, error) {
	if err := h.checkIncarnation(req.Incarnation); err != nil {
		return nil, err
	}
	if err := cmp.Or(h.unfit(req.Elsewhere), h.fullStoreRefusal(), h.mayAnswer(ctx)); err != nil {
		return nil, err
	}
	if load := h.governor.Load(); req.UnlessBehind && api.IsBehind(load.Starting, h.given.Cores) {
		return &api.ReserveResponse{Busy: load.Busy}, nil
	}
	if busy, ok := h.governor.ExpectWork(api.Rush(int(req.Count), h.given.Cores), req.MostBusy); !ok {
		return &api.ReserveResponse{Busy: busy}, nil
	}
	request := policy.Request{Kind: policy.Group, Count: int(req.Count), Waited: req.Waited.AsDuration(), Within: req.Within.AsDuration()}
	if req.Branch {
		request.Kind = policy.Branch
	}
	id, err := h.governor.Reserve(ctx, request, req.Queue.AsDuration())
	return &api.ReserveResponse{Reservation: id}, err
}

// Start implements Host.
func (h *Host) Start(ctx context.Context, req *api.StartRequest) (*api.HostOutcomes, error) {
	defer h.governor.Release(req.Reservation)
	ctx = phase.Begin(ctx)
	var refusal error
	waited, held := h.governor.Holds(req.Reservation)
	if absent := h.absent(req.Ids); len(absent) > 0 && !held {
		// It is a retry, or late. The room that an earlier try still holds comes back within the wait.
		var again string
		reserved := phase.Enter(ctx, phase.Queue)
		again, refusal = h.governor.Reserve(ctx, policy.Request{Kind: policy.Resume, Count: len(absent)}, api.ReservationLife+time.Second)
		reserved()
		defer h.governor.Release(again)
	}
	return h.batch(ctx, req.Ids, func(boxes []*box) ([]*api.Outcome, error) {
		if req.Shared && len(boxes) > 0 && boxes[0].record != nil {
			packs := boxes[0].record.Root.Packs
			h.chunks.Share(packs)
			_ = h.files.Share(ctx, packs) // it only spares the store
		}
		fit, done := h.whileFit(req.Elsewhere)
		defer done()
		return h.eachTimed(ctx, boxes, func(ctx context.Context, b *box) error {
			if refusal != nil && b.live.Load() == nil && h.ownLocked(b) == nil {
				return h.handBackLocked(b)
			}
			err := h.startOrHandBackLocked(ctx, fit, b)
			if req.OrFilesOnly && b.cannotRestore(err) {
				err = h.salvageLocked(ctx, b, err)
			}
			if in := b.live.Load(); in != nil {
				h.governor.NoteWait(in.Sandbox, waited)
			}
			return err
		}), nil
	})
}

// absent returns those of ids that are not running here.
func (h *Host) absent(ids []string) map[string]bool {
	absent := map[string]bool{}
	for _, id := range ids {
		if h.running(id) == nil {
			absent[id] = true
		}
	}
	return absent
}

// leastSiblings is how many sandboxes make a resume a batch.
const leastSiblings = 2

// Resume implements Host. If it is refused, it has claimed nothing.
func (h *Host) Resume(ctx context.Context, req *api.HostBatch) (*api.HostOutcomes, error) {
	ctx = phase.Begin(ctx)
	defer h.attend(req.Ids)()
	admitted := h.absent(req.Ids)
	if len(admitted) < leastSiblings {
		return h.resume(ctx, req, admitted)
	}

	records := claimable(req)
	leave := h.intake.enter(ctx, req, len(admitted))
	if leave == nil {
		return &api.HostOutcomes{Behind: true}, ctx.Err()
	}
	passed := sync.OnceFunc(h.stuck.watch(h.chunks, leave, records...))
	defer passed()

	// A batch takes no turn until its packs are here, or those that wait for one slow disk would soon have all the turns.
	if h.unfit(req.Elsewhere) == nil {
		reachable, done := h.whileFit(true)
		loadBatch(ctx, reachable, h.chunks, h.loading, h.stuck, records)
		done()
	}

	// A batch that has waited already, for room or for a dead host's term, neither waits for others nor is waited for.
	together := &h.batches
	if req.Queue.AsDuration() > 0 || req.Waited.AsDuration() > time.Second {
		together = new(batches)
	}
	loaded := together.begin()
	defer loaded()
	// Batches claim no faster than they start. A preemption ends on all hosts at
	// once, and its claims would keep their renewals waiting in etcd.
	n := int64(min(len(admitted), cap(h.working)))
	if err := h.resuming.Acquire(ctx, n); err != nil {
		return nil, err
	}
	started := h.stuck.watch(h.chunks, func() { h.resuming.Release(n) }, records...)
	res, err := h.resume(ctx, req, admitted)
	started()
	passed()
	if err != nil {
		return nil, err
	}

	// A batch is answered once what its family shares has loaded. All load at once, at the store's full speed.
	var loading sync.WaitGroup
	var files sync.Once // siblings have most of theirs in common
	for id := range admitted {
		if in := h.running(id); in != nil {
			defer h.governor.KeepResident(in.Sandbox)()
			loading.Go(func() { in.AwaitWarm(ctx) })
			files.Do(func() { loading.Go(func() { in.LoadUsualFiles(ctx) }) })
		}
	}
	loading.Wait()
	loaded()
	together.await(ctx)
	if err := h.mayAnswer(ctx); err != nil {
		return nil, err
	}
	return res, nil
}

// resume starts the sandboxes of req. admitted has those that are not running here yet.
func (h *Host) resume(ctx context.Context, req *api.HostBatch, admitted map[string]bool) (*api.HostOutcomes, error) {
	if len(admitted) > 0 {
		if err := h.unfit(req.Elsewhere); err != nil {
			return nil, err
		}
		reserved := phase.Enter(ctx, phase.Queue)
		request := h.governor.ResumeRequest(slices.Collect(maps.Keys(admitted)), req.Waited.AsDuration())
		request.OpenFiles = req.OpenFileBytes
		reservation, err := h.governor.Reserve(ctx, request, req.Queue.AsDuration())
		reserved()
		if err != nil {
			return nil, err
		}
		defer h.governor.Release(reservation)
		// A dead host's sandboxes come back one by one, through all gateways, and should not all choose this one.
		h.governor.ExpectWork(api.Rush(len(admitted), h.given.Cores), 0)
	}
	return h.batch(ctx, req.Ids, func(boxes []*box) ([]*api.Outcome, error) {
		wasLost := map[*box]bool{}
		for _, b := range boxes {
			wasLost[b] = b.record != nil && !b.record.Paused()
		}
		claimed := h.claimLocked(ctx, boxes, req, admitted)
		fit, done := h.whileFit(req.Elsewhere)
		defer done()
		outcomes := h.eachTimed(ctx, boxes, func(ctx context.Context, b *box) error {
			err, tried := claimed[b]
			if err != nil || tried && b.record.Paused() {
				return err
			}
			if in := b.live.Load(); in != nil && in.LostMemory() != nil && req.Recover && !req.OrFilesOnly {
				h.failLocked(b, in.LostMemory())
				return errMoved // the gateway then finds it lost, and recovers it
			}
			if err := cmp.Or(holds{h}.callOffLocked(b, req, tried), h.moveServicesLocked(b, req)); err != nil {
				return err
			}
			if err = h.startOrHandBackLocked(ctx, fit, b); err == nil && req.Key != "" && !b.record.ResumedBy(req.Key) {
				err = h.updateLocked(b, func(next *ledger.Sandbox) (ledger.Commit, error) {
					next.NoteIdleCall(req.Key)
					return ledger.Commit{}, nil
				})
				if errors.Is(err, ledger.ErrFull) { // it does without the key
					err = nil
				}
			}
			if err == nil {
				h.governor.NoteWait(b.live.Load().Sandbox, req.Waited.AsDuration())
				err = b.live.Load().Wake(ctx)
			}
			if req.OrFilesOnly && b.cannotRestore(err) {
				err = h.salvageLocked(ctx, b, err)
			}
			if tried && b.live.Load() == nil && api.KindOf(err) != api.Moved {
				// If this fails it stays ours, and the next call tries to start it.
				_ = h.updateLocked(b, func(next *ledger.Sandbox) (ledger.Commit, error) {
					if wasLost[b] && !req.Salvaged { // salvaged files have become its saved state
						next.LoseAgain()
					} else {
						next.Unclaim()
					}
					return ledger.Commit{}, nil
				})
			}
			return err
		})
		for i, b := range boxes {
			warnUnsalvaged(outcomes[i], b.record, req)
		}
		return outcomes, nil
	}, claimable(req)...)
}

// warnUnsalvaged is for a caller that has not said which loss it means, and so cannot be refused.
func warnUnsalvaged(outcome *api.Outcome, record *ledger.Sandbox, req *api.HostBatch) {
	if req.Salvaged && len(req.Labels) == 0 && req.Generations[outcome.Id] == 0 && outcome.Generation > 1 && !record.TookSalvageOf(outcome.Generation-1) {
		outcome.Warnings = append(slices.Clip(outcome.Warnings), "it was not lost, or had been recovered already, so it may lack its salvaged files")
	}
}

// claimLocked makes the paused sandboxes among boxes this host's, and the lost
// ones too if asked. It returns how each try ended.
func (h *Host) claimLocked(ctx context.Context, boxes []*box, req *api.HostBatch, admitted map[string]bool) map[*box]error {
	unreadable := h.unreadableLocked(ctx, boxes, req)
	defer phase.Enter(ctx, phase.Etcd)()
	results := map[*box]error{}
	var commits []ledger.Commit
	var claimants []*box
	for _, b := range boxes {
		if in := b.live.Load(); in != nil && in.Err() != nil {
			h.failLocked(b, in.Err())
		}
		r := b.record
		if r == nil || r.Destroyed {
			continue
		}
		if err := cmp.Or(r.Declines(ledger.Resuming, req.Key, nil), r.CheckRecovery(req)); err != nil {
			results[b] = err
			continue
		}
		if r.Incarnation == h.self.ID && r.Failed == nil || !r.Paused() && !req.Recover {
			continue
		}
		if r.ResumedBy(req.Key) { // it has been paused again since, or the gateway will find it lost again
			if results[b] = nil; !r.Paused() {
				results[b] = errMoved
			}
			continue
		}
		if r.Declines(ledger.Resuming, req.Key, req.Labels) != nil { // a running one's copy, above, may have old labels
			results[b] = errMoved
			continue
		}
		if r.Paused() && (r.OnHold || r.FromBackup) && !req.Recover { // the gateway read the record before that
			results[b] = errMoved
			continue
		}
		if !admitted[b.id] { // it left while the call waited for its box, perhaps in a drain
			results[b] = errMoved
			continue
		}
		if err := unreadable[b]; err != nil {
			results[b] = err
			continue
		}
		if len(boxes) < leastSiblings {
			// Only to have it on its way. In a batch this read would keep PrefetchWhole from the pack.
			h.chunks.PrefetchUpTo(r.Root.Manifest)
			go func() { _, _ = snapshot.OpenGuarded(ctx, h.chunks, r.Root, func() error { return errEnough }) }()
		}
		next := *r
		if req.Salvaged && !r.Paused() {
			if results[b] = h.takeSalvaged(ctx, &next); results[b] != nil {
				continue
			}
		}
		next.Claim(h.self.ID, req.Key)
		next.Spec = next.Spec.WithMoved(req.Services)
		commits, claimants = append(commits, ledger.Commit{Put: []ledger.Record{&next}}), append(claimants, b)
	}
	for i, err := range h.commitEach(commits) {
		if err == nil {
			claimants[i].record = commits[i].Put[0].(*ledger.Sandbox)
		} else if errors.Is(err, ledger.ErrConflict) || errors.Is(err, ledger.ErrOwned) {
			err = errMoved
		}
		results[claimants[i]] = err
	}
	return results
}

// Park implements Host.
func (h *Host) Park(ctx context.Context, req *api.HostBatch) (*api.HostOutcomes, error) {
	return h.batch(ctx, req.Ids, func(boxes []*box) ([]*api.Outcome, error) {
		outcomes := h.each(boxes, func(b *box) error {
			if err := h.ensureLocked(ctx, b); err != nil {
				return err
			}
			park := b.live.Load().Park
			if req.Offload {
				park = b.live.Load().OffloadNow
			}
			return budget.InTurn(ctx, func() (func(), error) { return func() { <-h.saving }, take(ctx, h.saving) }, nil, park)
		})
		for i, b := range boxes {
			if in := b.live.Load(); in != nil && !req.Offload {
				warnUntried(outcomes[i], in.ParkTrial().Untried())
			}
		}
		return outcomes, nil
	})
}

// Update implements Host.
func (h *Host) Update(ctx context.Context, req *api.UpdateRequest) (*api.GuestResponse, error) {
	res := &api.GuestResponse{}
	err := h.withRunning(ctx, req.Target, func(b *box, in *instance) error {
		res.Generation = b.record.Generation
		once := ledger.OnceFor("update", req.Target)
		// Egress narrows before the commit and widens after it, so it is never wider than the record says.
		if req.Network != nil {
			if spent, err := h.ledger.Keys.Spent(ctx, once); err != nil {
				return err
			} else if spent {
				return in.SetNetwork(h.life, b.record.Spec.GetNetwork())
			}
			if err := h.ledger.Space.CheckRewrite(b.record); err != nil {
				return err
			}
			if in.Sandbox != nil {
				in.Sandbox.Commands().Numbers.Skip()
			}
			if err := in.SetNetwork(ctx, req.Network.Common(b.record.Spec.GetNetwork())); err != nil {
				return err
			}
		}
		err := h.updateLocked(b, func(next *ledger.Sandbox) (ledger.Commit, error) {
			next.Update(req)
			return ledger.Commit{Once: once}, nil
		})
		if errors.Is(err, ledger.ErrRepeated) {
			err = nil
		}
		if err != nil && !errors.Is(err, ledger.ErrFull) || req.Network == nil {
			return err
		}
		return cmp.Or(err, in.SetNetwork(h.life, b.record.Spec.GetNetwork()))
	})
	return res, err
}

// GetUsage implements Host.
func (h *Host) GetUsage(_ context.Context, target *api.Target) (*api.Usage, error) {
	if in := h.running(target.Sandbox); in != nil {
		usage := in.Usage()
		usage.Held = cmp.Or(usage.Held, h.governor.WhyWaiting(in.Sandbox))
		if why := in.unsaved.Load(); why != nil {
			usage.Warnings = append(usage.Warnings, *why)
		}
		return usage, nil
	}
	return nil, errMoved
}

// Drain implements Host.
func (h *Host) Drain(ctx context.Context, req *api.HostBatch) (*api.HostBatch, error) {
	if err := h.checkIncarnation(req.Incarnation); err != nil {
		return nil, err
	}
	h.given.Lineage.Note(warden.Drained, true)
	if err := h.governor.Drain(ctx); err != nil {
		return nil, err
	}
	ids, err := h.ledger.OwnedBy(ctx, h.self.ID)
	return &api.HostBatch{Ids: ids, Incarnation: string(h.self.ID)}, err
}
