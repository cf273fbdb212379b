//go:build ceph

package main

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/faults/rig"
)

// awkwardPrograms stay out of the load. One that a bug keeps from being saved would spoil every drain.
var awkwardPrograms = []program{
	python("stopped_job", "P9", nil),
	python("stopped_terminal", "P9", nil),
	python("full_listen_queue", "P9", nil),
	python("netlink_reply", "P9", nil),
	python("shm_directory", "P10", nil),
	python("waiting_splice", "P9", nil),
	python("full_disk", "P46", &api.Limits{MemoryMb: 256, DiskMb: 64}),
	python("mapped_and_rewritten", "P92", nil),
	python("profiled", "P92", nil),
	python("thread_clock", "P9", nil),
	python("own_memory", "P92", nil),
}

// awkward has the scenes for states that were refused, faults that were scored, and calls that come late. It is dealt apart, as wider is.
var awkward = []scene{
	{"awkward programs on tour", true, func(s *stage, rng *rand.Rand, h *rig.Node) {
		all := []func(){func() { s.refusal("huge_memfd") }, func() {
			first, second := s.begin(python("locked_event", "P70", nil), h.Name), s.begin(python("locked_event", "P70", nil), h.Name)
			first.end()
			second.end()
		}}
		for i, p := range awkwardPrograms {
			own := rand.New(rand.NewPCG(rng.Uint64(), 0))
			all = append(all, func() {
				sleep(0.7 * float64(i))()
				t := s.begin(p, "")
				t.travel(own, "pause", "snapshot", "offload", "fork", "park", "move", "rollback")
				t.end()
			})
		}
		together(all...)
	}},
	{"background work through moves", true, func(s *stage, _ *rand.Rand, h *rig.Node) {
		together(func() { s.inBackground("", func(b *box) { s.batch(b, b.call("park")) }) },
			func() { s.inBackground("", func(b *box) { s.batch(b, b.call("pause")) }) }, s.wallClock)
		s.inBackground(h.Name, func(*box) { s.drain(h, sleep(0)) })
	}},
	{"short stalls", true, func(s *stage, _ *rand.Rand, h *rig.Node) {
		const lookups = `python3 -c 'import os; print(sum(os.path.exists(f"/usr/lib/{i}") for i in range(10000)), end="")'`
		for _, b := range s.fresh("", h.Name, nil) {
			together(func() { sleep(1)(); s.grade(b, task{"P53", lookups, 10, "0"}) },
				func() { s.fault("stuttering", h, lossy, stutter(stop(h, "lazyfs"), 0.8), sleep(15)) })
			s.destroy(b)
		}
	}},
	{"failover beside a slow etcd", true, func(s *stage, _ *rand.Rand, h *rig.Node) {
		together(func() { s.kill(h, sleep(30)) }, func() {
			each(s.rig.Etcd, func(n *rig.Node) { s.fault("stuttering", n, harmless, stutter(freeze(n), 0.3), sleep(30)) })
		})
	}},
	{"long spells of bad replies", true, func(s *stage, _ *rand.Rand, h *rig.Node) { s.badReplies(h, 9, "empty answers", "a proxy's 404") }},
	{"scratch damaged", true, func(s *stage, _ *rand.Rand, h *rig.Node) {
		for _, b := range s.fresh("damaged scratch", h.Name, nil) {
			const write = "head -c 8M /dev/urandom | tee /data | md5sum >/sum"
			s.run(b.call("prepare"), write)
			saved := s.snapshot(b.call("snapshot"))
			s.fault("scratch damaged", h, lossy, damage(filepath.Join(s.rig.Dir, h.Name, "data", "scratch")), func() {
				s.evict(h.Name)
				s.run(b.call("prepare"), write)
				s.batch(b, b.call("pause"))
				s.grade(b, task{"P2", "md5sum </data | cmp - /sum; printf $?", ample, "0"})
			})
			if s.destroy(b); saved.Err == "" {
				s.delete(saved.Snap)
			}
		}
	}},
	{"late repeats and races with batches", true, func(s *stage, _ *rand.Rand, _ *rig.Node) {
		together(s.lateRepeats, func() {
			for range 3 {
				s.pauseTheFinishing()
			}
		})
	}},
}

// stutter breaks something again and again, for so many seconds at a time. All that stutter at one pace do so in step.
func stutter(breaks breaker, seconds float64) breaker {
	return func() func() {
		const between = 40 * time.Millisecond
		period := time.Duration(seconds*1e9) + between
		ctx, cancel := context.WithCancel(context.Background())
		done := make(chan struct{})
		go func() {
			for ; ctx.Err() == nil; time.Sleep(between) {
				mend := breaks()
				time.Sleep(time.Until(time.Now().Truncate(period).Add(period)))
				mend()
			}
			close(done)
		}()
		return func() { cancel(); <-done }
	}
}

// inBackground leaves a download running with no command, and moves it. Either it is whole, or the next command is told.
func (s *stage) inBackground(host string, move func(*box)) {
	for _, b := range s.fresh("a download in the background", host, open) {
		const script = "(curl -sNo /part http://" + outside + "/slow; wc -c </part >/done) >/dev/null 2>&1 & until [ -s /part -o -s /done ]; do sleep 0.1; done"
		if start := s.run(b.call("start"), script); start.Err == "" && !start.Interrupted {
			move(b)
			s.grade(b, task{"P52", "until [ -s /done ]; do sleep 0.1; done; cat /done", ample, fetching.want})
		}
		s.destroy(b)
	}
}

// wallClock holds a pause for longer than a timeout that the program counts on the wall clock.
func (s *stage) wallClock() {
	const script = `python3 -c 'import multiprocessing, threading
lock = multiprocessing.Lock(); lock.acquire(); threading.Timer(5, lock.release).start(); open("/ready", "w"); print(lock.acquire(timeout=10), end="")'`
	for _, b := range s.fresh("a timeout on the wall clock", "", nil) {
		together(func() { s.grade(b, task{"P52", script, ample, "True"}) }, func() {
			s.run(b.call("poll"), "until [ -e /ready ]; do sleep 0.1; done")
			s.batch(b, b.call("pause"))
			sleep(11)()
			s.batch(b, b.call("resume"))
		})
		s.destroy(b)
	}
}

// lateRepeats sends an update and a resume again, after calls that they must not undo.
func (s *stage) lateRepeats() {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	for _, b := range s.fresh("late repeats", "", nil) {
		defer s.destroy(b)
		sandbox := s.SandboxAt(b.id, 1)
		opening := &api.UpdateRequest{Target: sandbox.Target(), Network: open.Network}
		for _, req := range []*api.UpdateRequest{opening, {Target: sandbox.Target(), Network: &api.Network{}}, opening} {
			if _, err := client.Call(ctx, s.Client, s.Yard.Update, req); err != nil {
				return
			}
		}
		resume := s.batch(b, b.call("resume"))
		if resume.Err != "" || sandbox.PauseAndHold(ctx) != nil {
			return
		}
		s.batch(b, &Call{Op: "resume", Box: b.id, Gen: resume.Gen, Key: resume.Key})
		if info, err := sandbox.Get(ctx); err == nil {
			s.expect("P50", "what a sandbox may reach, after an update was repeated", "[]", info.Spec.GetNetwork().GetAllow())
			s.expect("P59", "whether a hold outlasts the repeat of an earlier resume", true, info.OnHold)
		}
	}
}

// pauseTheFinishing pauses a wave by label while half of it is destroyed.
func (s *stage) pauseTheFinishing() {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	labels := map[string]string{"wave": client.NewKey()}
	boxes := s.fork(&Call{Op: "fork", Snap: s.tools, Count: 24}, 60, labels)
	finishing, staying := boxes[:len(boxes)/2], boxes[len(boxes)/2:]
	together(func() { s.destroy(finishing...) }, func() {
		outcomes, err := s.Pause(ctx, client.Batch{Labels: labels})
		s.expect("P58", "the error of a pause by label while rollouts finish", nil, err)
		s.expect("P58", "whether it passed over one that stays", false, slices.ContainsFunc(staying, func(b *box) bool {
			return !slices.ContainsFunc(outcomes, func(o *api.Outcome) bool { return o.Id == b.id })
		}))
	})
	s.destroy(staying...)
}
