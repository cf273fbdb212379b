package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/bench/report"
	"github.com/forkyard/forkyard/internal/bench/work"
)

const (
	// Each link of a chain dirties this many scattered pages, and edits a file.
	linkPages   = 16
	bigFileSize = 1 << 30
)

var depths = []int{200, 1000}

// tip is a snapshot whose cold resumes are timed.
type tip struct {
	name  string
	snap  *client.Snapshot
	state *work.Rollout
}

// chain compares deep chains with flat snapshots of the same content, on a task
// of weight's size, and then measures a small write to a large file.
func (r *run) chain(ctx context.Context) error {
	r.report.Tasks = 1
	r.pin.Store(&r.hosts[0])
	task := r.job.Task(0)
	root, err := r.prepare(ctx, task)
	if err != nil {
		return err
	}
	deep, deepErr := r.grow(ctx, task, root, depths[len(depths)-1], true)
	tips, errs := deep, []error{deepErr}
	for _, depth := range depths {
		flat, err := r.grow(ctx, task, root, depth, false)
		tips, errs = append(tips, flat...), append(errs, err)
	}
	if err := first(errs); err != nil {
		return err
	}
	slog.Info("resuming cold, in turn", "samples", r.Samples)
	for round := range r.Samples {
		for _, t := range tips {
			if err := r.resumeTip(ctx, t, round == 0); err != nil {
				return fmt.Errorf("%s: %w", t.name, err)
			}
		}
	}
	return errors.Join(r.writeBigFile(ctx), r.audit(ctx, false))
}

// grow applies the same series of changes to a fork of root, with a snapshot after each or only at the end.
func (r *run) grow(ctx context.Context, task *work.Task, root *client.Snapshot, depth int, linked bool) (tips []tip, err error) {
	slog.Info("growing", "changes", depth, "snapshot_each", linked)
	boxes, err := r.fork(ctx, root, 1, r.options(false))
	if err != nil {
		return nil, err
	}
	defer r.destroy(ctx, boxes...)
	state := task.Rollout("chain", 0)
	for n := 1; n <= depth; n++ {
		if err := r.call(ctx, boxes[0], state.Dirty(linkPages, true)); err != nil {
			return nil, err
		}
		if !linked && n < depth {
			continue
		}
		snap, err := r.snapshot(ctx, boxes[0], nil)
		switch {
		case err != nil:
			return nil, err
		case !linked:
			tips = append(tips, tip{report.Flat(n), snap, state.Fork(0)})
		case n == depths[len(tips)]:
			tips = append(tips, tip{report.Depth(n), snap, state.Fork(0)})
		}
	}
	return tips, nil
}

// resumeTip uses a fresh fork each time, since every pause would add to the depth.
func (r *run) resumeTip(ctx context.Context, t tip, grade bool) error {
	boxes, err := r.fork(ctx, t.snap, 1, r.options(false))
	if err != nil {
		return err
	}
	defer r.destroy(ctx, boxes...)
	if err := errors.Join(r.do(ctx, boxes[0].Pause), r.evict(ctx)); err != nil {
		return err
	}
	took, err := r.timeResume(ctx, boxes[0], t.state.Answer())
	if r.time(t.name, took, err); err != nil || !grade {
		return err
	}
	return r.call(ctx, boxes[0], t.state.Grade())
}

func (r *run) writeBigFile(ctx context.Context) error {
	slog.Info("writing 4 KiB into 1 GiB")
	create, write, check := r.job.BigFile(bigFileSize)
	parent, err := r.build(ctx, r.options(false), create)
	if err != nil {
		return err
	}
	snap, err := r.snapshot(ctx, parent, nil)
	r.destroy(ctx, parent)
	if err := errors.Join(err, r.evict(ctx)); err != nil {
		return err
	}

	before, err := r.status(ctx, false)
	if err != nil {
		return err
	}
	if snap, err = r.forkAndSave(ctx, snap, write); err != nil {
		return err
	}
	after, err := r.status(ctx, false)
	if err != nil {
		return err
	}
	grew := func(of func(*api.Load) uint64) report.Number {
		return report.Number(total(after, of) - total(before, of))
	}
	r.report.Figure(report.BigFetchedBytes, grew((*api.Load).GetStoreReadBytes)+grew((*api.Load).GetPeerReadBytes))
	r.report.Figure(report.BigStoredBytes, max(grew((*api.Load).GetStoreWrittenBytes), report.Number(snap.Info.NewBytes)))

	if err := r.evict(ctx); err != nil {
		return err
	}
	_, err = r.forkAndSave(ctx, snap, check)
	return err
}

// forkAndSave runs one call in a fork of a snapshot, and returns a snapshot of the result.
func (r *run) forkAndSave(ctx context.Context, from *client.Snapshot, call work.Call) (*client.Snapshot, error) {
	boxes, err := r.fork(ctx, from, 1, r.options(false))
	if err != nil {
		return nil, err
	}
	defer r.destroy(ctx, boxes...)
	if err := r.call(ctx, boxes[0], call); err != nil {
		return nil, err
	}
	return r.snapshot(ctx, boxes[0], nil)
}
