package main

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger"
)

const siblings, callers = 16, 256

var ofTheJob = map[string]string{"run": "job"}

// A job is a trainer. Each phase returns how many sandboxes it dealt with.
type job struct {
	yard      *client.Client
	snapshots []*client.Snapshot

	mu    sync.Mutex
	boxes []*client.Sandbox
	// digests has the saved state of each, when that was last checked.
	digests map[string]string
}

type phase func(context.Context) (int, error)

// drive runs phases, and prints a line for each. Those that a + joins run side by side.
func (r *rig) drive(ctx context.Context, names []string) error {
	j := &job{yard: r.yard}
	phases := map[string]phase{
		"prepare": j.prepare, "pause": batch(j.yard.Pause), "resume": batch(j.yard.Resume), "destroy": j.destroy,
		"save-each": j.saveEach, "destroy-each": j.destroyEach, "calls": j.calls, "churn": j.churn,
		"storm": func(ctx context.Context) (int, error) { return j.fork(ctx, *tasks) },
		"fill":  func(ctx context.Context) (int, error) { return j.fork(ctx, (*live-len(j.boxes))/siblings) },
		"idle":  func(context.Context) (int, error) { time.Sleep(*lasting); return len(j.boxes), nil },
	}
	fmt.Println(heading)
	for _, name := range names {
		parts := strings.Split(name, "+")
		if slices.ContainsFunc(parts, func(part string) bool { return phases[part] == nil }) {
			return fmt.Errorf("there is no phase %q", name)
		}
		err := r.measure(ctx, name, func(ctx context.Context) (int, error) {
			counts := make([]int, len(parts))
			err := each(len(parts), len(parts), func(i int) (err error) {
				counts[i], err = phases[parts[i]](ctx)
				return err
			})
			return counts[0], err
		})
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if err := j.check(ctx, name); err != nil {
			return fmt.Errorf("after %s: %w", name, err)
		}
	}
	return nil
}

// check lists the job after a phase: each sandbox once, in the right state, saved anew by a pause and not by a resume.
func (j *job) check(ctx context.Context, phase string) error {
	state, checked := map[string]api.Sandbox_State{"pause": api.Sandbox_PAUSED, "resume": api.Sandbox_LIVE, "destroy": 0}[phase]
	if !checked {
		return nil
	}
	listed, err := j.list(ctx)
	if err != nil {
		return err
	}
	digests, distinct := map[string]string{}, map[string]bool{}
	for _, s := range listed {
		digest := s.Saved.GetDigest()
		if s.State != state || s.Generation != 1 || distinct[digest] || (digest == j.digests[s.Id]) != (phase == "resume") {
			return fmt.Errorf("wrong answer: %v", s)
		}
		digests[s.Id], distinct[digest] = digest, true
	}
	for _, box := range j.boxes {
		if digests[box.ID] == "" {
			return fmt.Errorf("wrong answer: %s is not listed", box.ID)
		}
	}
	if j.digests = digests; len(listed) != len(j.boxes) {
		return fmt.Errorf("wrong answer: %d are listed, of %d", len(listed), len(j.boxes))
	}
	return nil
}

// list asks for the largest pages.
func (j *job) list(ctx context.Context) (all []*api.Sandbox, _ error) {
	for page := ""; ; {
		res, err := client.Call(ctx, j.yard, j.yard.Yard.ListSandboxes, &api.ListRequest{Labels: ofTheJob, Page: page, Limit: ledger.MaxPage})
		if all, page = append(all, res.GetSandboxes()...), res.GetNextPage(); page == "" {
			return all, err
		}
	}
}

func each(n, atOnce int, do func(int) error) error {
	var all errgroup.Group
	all.SetLimit(atOnce)
	for i := range n {
		all.Go(func() error { return do(i) })
	}
	return all.Wait()
}

func batch(do func(context.Context, client.Batch) ([]*api.Outcome, error)) func(context.Context) (int, error) {
	return func(ctx context.Context) (int, error) {
		outcomes, err := do(ctx, client.Batch{Labels: ofTheJob})
		return len(outcomes), err
	}
}

// prepare makes an image, a line of saves from it, and from that a snapshot for each task.
func (j *job) prepare(ctx context.Context) (int, error) {
	var files bytes.Buffer
	archive := tar.NewWriter(&files)
	if err := errors.Join(archive.WriteHeader(&tar.Header{Name: "root/", Typeflag: tar.TypeDir, Mode: 0o700}), archive.Close()); err != nil {
		return 0, err
	}
	spec := &api.Spec{Workdir: "/root", Env: map[string]string{"PATH": "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin", "LANG": "C.UTF-8"}}
	_, err := j.yard.ImportImage(ctx, "base", spec, &files)
	var line *client.Snapshot
	for i := 0; i < *depth && err == nil; i++ {
		line, err = j.descend(ctx, line, client.Options{})
	}
	if err != nil {
		return 0, err
	}
	j.snapshots = make([]*client.Snapshot, *tasks)
	return *tasks, each(*tasks, callers, func(i int) (err error) {
		j.snapshots[i], err = j.descend(ctx, line, client.Options{Labels: map[string]string{"run": "job", "task": fmt.Sprint("task-", i)}})
		return err
	})
}

// descend returns a snapshot of a child of from, or of the image if from is nil.
func (j *job) descend(ctx context.Context, from *client.Snapshot, options client.Options) (_ *client.Snapshot, err error) {
	boxes := make([]*client.Sandbox, 1)
	if from == nil {
		boxes[0], err = j.yard.Create(ctx, "base", options)
	} else {
		boxes, err = from.Fork(ctx, 1, options)
	}
	if err != nil {
		return nil, err
	}
	snap, err := boxes[0].Snapshot(ctx)
	return snap, errors.Join(err, boxes[0].Destroy(ctx))
}

func (j *job) fork(ctx context.Context, groups int) (int, error) {
	return groups * siblings, each(groups, *tasks, func(i int) error {
		children, err := j.snapshots[i%*tasks].Fork(ctx, siblings, client.Options{TTL: *ttl})
		j.mu.Lock()
		defer j.mu.Unlock()
		j.boxes = append(j.boxes, children...)
		return err
	})
}

// some is as many sandboxes as one step of a trainer has.
func (j *job) some() []*client.Sandbox { return j.boxes[:min(len(j.boxes), *tasks*siblings)] }

func (j *job) saveEach(ctx context.Context) (int, error) {
	boxes := j.some()
	return len(boxes), each(len(boxes), callers, func(i int) error {
		_, err := boxes[i].Snapshot(ctx)
		return err
	})
}

// destroyEach takes the newest, which saveEach has left alone.
func (j *job) destroyEach(ctx context.Context) (int, error) {
	kept := len(j.boxes) - len(j.some())
	boxes := j.boxes[kept:]
	j.boxes = j.boxes[:kept]
	return len(boxes), each(len(boxes), callers, func(i int) error { return boxes[i].Destroy(ctx) })
}

func (j *job) destroy(ctx context.Context) (int, error) {
	j.boxes = nil
	return batch(j.yard.Destroy)(ctx)
}
