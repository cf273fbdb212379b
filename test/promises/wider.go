//go:build ceph

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/faults/rig"
)

// wider has the scenes that bring programs of their own. It is dealt apart from the others, so that their seeds keep their meaning.
var wider = []scene{
	{"programs on tour", true, func(s *stage, rng *rand.Rand, _ *rig.Node) {
		var all []actor
		for _, p := range programs {
			all = append(all, func(rng *rand.Rand) {
				t := s.begin(p, "")
				t.travel(rng, tour...)
				t.end()
			})
		}
		all = append(all, func(rng *rand.Rand) { // once they are offloaded, they share nothing more
			t := s.begin(workers, "")
			t.travel(rng, "snapshot", "park", "pause", "fork")
			t.end()
		})
		for _, name := range []string{"large output", "spliced output", "late output", "loopback requests", "loopback requests"} {
			all = append(all, func(rng *rand.Rand) { s.shaken(rng, name) })
		}
		var running sync.WaitGroup
		for _, act := range append(all, s.attached) {
			own := rand.New(rand.NewPCG(rng.Uint64(), 0))
			running.Go(func() { act(own) })
			sleep(0.7)()
		}
		running.Wait()
	}},
	{"programs through a fence and a drain", true, func(s *stage, rng *rand.Rand, h *rig.Node) {
		t := s.begin(blockedWrite, "")
		together(func() { s.job(rng) }, func() { s.download("") }, func() { sleep(1.5)(); s.noStore(func() { s.noEtcd(sleep(20)) }) })
		t.next()
		t.end()
		s.settle()
		together(func() { s.download(h.Name) }, func() { s.drain(h, sleep(3)) })
	}},
	{"large programs on one host", true, func(s *stage, rng *rand.Rand, h *rig.Node) {
		s.shedding.Store(true)
		var snapshots []func()
		for range 9 {
			t, own := s.begin(python("new_child", "", nil), h.Name), rand.New(rand.NewPCG(rng.Uint64(), 0))
			t.travel(rng, "offload")
			snapshots = append(snapshots, func() { t.travel(own, "snapshot"); t.end() })
		}
		together(snapshots...)
		t := s.begin(python("pool anonymous 48 15", "P91", &api.Limits{MemoryMb: 256}), h.Name)
		t.travel(rng, "offload", "pause")
		t.end()
	}},
	{"gateways hang under large output", true, func(s *stage, _ *rand.Rand, _ *rig.Node) {
		var scored []func()
		for name, t := range map[string]task{
			"output that is taken and not delivered": {"P48", "sleep 3; seq 40000", 0, numbered(40_000)},
			"output that waits, under our timeout":   {"P53", "sleep 3; seq 3000000", 20, numbered(3_000_000)},
			"output that waits, under its own":       {"P52", "timeout 20 sh -c 'sleep 3; seq 3000000'", 0, numbered(3_000_000)},
		} {
			for _, b := range s.fresh(name, "", nil) {
				scored = append(scored, func() { s.grade(b, t); s.destroy(b) })
			}
		}
		together(append(scored, func() {
			sleep(1.5)()
			s.fault("no gateway", nil, harmless, nothing, func() {
				each(s.rig.Gateways, func(n *rig.Node) { freeze(n)(); sleep(38)(); s.kill(n, sleep(0)) })
			})
		})...)
	}},
	{"a flood of output", true, func(s *stage, _ *rand.Rand, h *rig.Node) {
		s.beside(h, "a flood of output", func() {
			end, flood := s.now()+15, task{"P82", "head -c 7M /dev/zero", ample, shortened(string(make([]byte, 7<<20)))}
			boxes := s.fork(&Call{Op: "fork", Snap: s.kit, Count: 32, Host: h.Name}, 60, nil)
			var writers []func()
			for some := range slices.Chunk(boxes, 8) {
				writers = append(writers, func() {
					for i := 0; (i < 5*len(some) || s.now() < end) && s.grade(some[i%len(some)], flood).Err == ""; i++ {
					}
				})
			}
			together(writers...)
			s.destroy(boxes...)
		})
	}},
	{"large directories", true, func(s *stage, rng *rand.Rand, h *rig.Node) {
		s.beside(h, "large directories", func() {
			t := s.begin(python("large_directories 6 20000", "P10", nil), h.Name)
			for n := 0; n < 7 && t.ok; n++ { // each directory is inherited before the next is made
				s.batch(t.box, t.box.call("pause"))
				back := t.box.call("resume")
				back.Host = h.Name
				s.batch(t.box, back)
				t.next()
			}
			t.end()
		})
	}},
	{"many file names", true, func(s *stage, _ *rand.Rand, h *rig.Node) {
		s.beside(h, "many file names", func() {
			install := func() {
				t := s.begin(python("many_names 80000", "P44", nil), h.Name)
				t.next()
				t.end()
			}
			together(install, install, install)
		})
	}},
	{"bad replies from the store", true, func(s *stage, _ *rand.Rand, h *rig.Node) {
		s.badReplies(h, 4, "a page", "short bodies", "flipped bits at one endpoint", "denials at one endpoint")
	}},
	{"a failing disk", true, func(s *stage, _ *rand.Rand, h *rig.Node) {
		s.shedding.Store(true)
		disk := filepath.Join(s.rig.Dir, h.Name)
		for _, b := range s.fresh("a disk that stands still", h.Name, nil) {
			s.evict(h.Name)
			together(func() { s.fault("disk stalled", h, lossy, stall(disk), sleep(8)) },
				func() { sleep(1)(); s.grade(b, task{"P53", "git --version >/dev/null; printf $?", 5, "0"}) })
			s.destroy(b)
		}
		s.settle()
		boxes := s.fresh("a disk that fails its reads", h.Name, nil)
		for _, b := range boxes {
			s.run(b.call("prepare"), "head -c 8M /dev/urandom | tee /data | md5sum >/sum; dd if=/data of=/dev/null bs=1M iflag=direct status=none")
		}
		s.fault("disk failed", h, lossy, fail(disk), func() {
			var reads sync.WaitGroup
			for _, b := range boxes {
				reads.Go(func() {
					s.grade(b, task{"P52", "dd if=/data bs=1M iflag=direct status=none | md5sum | cmp - /sum; printf $?", 0, "0"})
				})
			}
			sleep(25)()
			if status, err := s.Status(s.ctx, false); err == nil {
				s.expect("P66", "whether the status knows that "+h.Name+" has had no disk for 25 s", true, strings.Contains(fmt.Sprint(status.Problems), h.Name) ||
					!slices.ContainsFunc(status.Hosts, func(is *api.HostStatus) bool { return is.Name == h.Name && is.State == "live" }))
			}
			s.kill(h, func() { replace(disk) })
			reads.Wait()
		})
		s.destroy(boxes...)
	}},
	{"refusals and boundaries", true, func(s *stage, rng *rand.Rand, h *rig.Node) {
		together(func() { s.refusal("own_descriptors") }, s.earning, s.network, s.records, func() { s.leftovers(h) }, func() {
			t := s.begin(python("debugger", "P9", nil), "")
			t.travel(rng, "pause")
			t.end()
		})
	}},
}

// badReplies has the store tell a host each lie for some seconds, while one sandbox reads and another is saved.
func (s *stage) badReplies(h *rig.Node, seconds float64, lies ...string) {
	s.shedding.Store(true)
	liar, direct := s.liar(), s.rig.StoreURL
	defer liar.close()
	s.rig.StoreURL = liar.url
	s.fault("shut down", h, harmless, nothing, func() { s.restart(h) })
	s.rig.StoreURL = direct
	s.settle()
	for _, lie := range lies {
		const write, read = "head -c 8M /dev/urandom | tee /cold | md5sum >/sum", "md5sum </cold | cmp - /sum; printf $?"
		check, boxes := task{"P7", read, ample, "0"}, slices.Concat(s.fresh(lie, h.Name, nil), s.fresh(lie, h.Name, nil))
		if len(boxes) < 2 || s.run(boxes[0].call("prepare"), write).Err != "" {
			s.destroy(boxes...)
			continue
		}
		reader, saver := boxes[0], boxes[1].call("snapshot")
		s.batch(reader, reader.call("pause"))
		back := reader.call("resume")
		back.Host = h.Name
		s.batch(reader, back)
		s.evict("")
		if warm := s.snapshot(boxes[1].call("snapshot")); warm.Err == "" { // so that the next capture has nothing to read
			s.delete(warm.Snap)
		}
		written := s.run(boxes[1].call("prepare"), write).Err == ""
		together(func() { s.fault("bad replies", h, harmless, liar.tell(lie), sleep(seconds)) },
			func() { sleep(0.2)(); s.grade(reader, check) }, func() { sleep(0.2)(); s.snapshot(saver) })
		if s.destroy(boxes...); saver.Err != "" {
			continue
		}
		s.evict("")
		for _, b := range s.fork(&Call{Op: "fork", For: "P1", Program: lie, Snap: saver.Snap, Count: 1}, 20, nil) {
			if b.program, check.promise = lie, "P1"; written {
				s.grade(b, check)
			}
			s.destroy(b)
		}
		s.delete(saver.Snap)
	}
	s.evict("")
	s.fault("shut down", h, harmless, liar.tell("denials at one endpoint"), func() { s.restart(h) })
}

// beside has a bystander answer before and after what its neighbours do.
func (s *stage) beside(h *rig.Node, what string, neighbours func()) {
	s.shedding.Store(true)
	boxes := s.fork(&Call{Op: "fork", Snap: s.task, Count: 1, Host: h.Name}, 60, nil)
	for _, b := range boxes {
		s.ask(b.call("step"))
	}
	neighbours()
	for _, b := range boxes {
		c := s.ask(b.call("look"))
		s.expect("P71", "a bystander on "+h.Name+", after "+what+" "+c.Msg, "ok", c.Err+c.Got)
		s.destroy(b)
	}
}

// refusal snapshots a rare state, which must be kept or else refused by name.
func (s *stage) refusal(name string) {
	t := s.begin(python(name, "P11", nil), "")
	defer t.end()
	if !t.ok {
		return
	}
	c := t.box.call("snapshot")
	c.For = "P11"
	if s.snapshot(c); c.Err == "UNCAPTURABLE" {
		s.expect("P11", "whether the refusal names a process: "+c.Msg, true, regexp.MustCompile(`process [1-9]\d* \(python3`).MatchString(c.Msg))
	} else if c.Err == "" {
		back := t.box.call("rollback")
		back.Snap = c.Snap
		s.rollback(t.box, back)
		s.delete(c.Snap)
	}
	t.next()
}

// earning fills a sandbox's own limit with memory that no kill frees.
func (s *stage) earning() {
	script := "for i in $(seq 50); do /kit/segments & done; wait"
	for _, b := range s.fresh("shared segments", "", &api.Spec{Limits: &api.Limits{MemoryMb: 64}}) {
		for range 20 {
			c := b.call("offend")
			c.Limit = ample
			s.run(c, script)
			script = "exec /kit/segments"
			if s.expect("P55", "whether a sandbox that fills its own memory earns an excuse "+c.Msg, false, c.Interrupted || c.Err == "SANDBOX_LOST"); c.Err == "SANDBOX_LOST" {
				break
			}
		}
		s.destroy(b)
	}
}

// network tries the outside with egress closed, and the cluster's own machines with it allowed.
func (s *stage) network() {
	reach := func(spec *api.Spec, address, want string) {
		for _, b := range s.fresh("a connection to "+address, "", spec) {
			s.grade(b, task{"P72", "curl -sm 4 -o /dev/null http://" + address + "/ && printf reached || printf no", ample, want})
			s.destroy(b)
		}
	}
	all := &api.Spec{Network: &api.Network{Open: true, Allow: []string{"198.18.0.0/24"}}}
	reach(all, outside, "reached")
	together(func() { reach(nil, outside, "no") }, func() { reach(all, s.rig.Etcd[0].Address+":2379", "no") },
		func() { reach(all, s.rig.Gateways[0].Address+":7780", "no") }, func() { reach(all, s.rig.Stores[2].Address+":7480", "no") })
}

// leftovers looks in new sandboxes for what their host's earlier ones wrote.
func (s *stage) leftovers(h *rig.Node) {
	const look = `ls -d /left /tmp/left /dev/shm/left 2>/dev/null; ipcs | grep -c ^0x; fallocate -l 4M /new; tr -d '\0' </new | wc -c; ` +
		`python3 -c 'import os; print(os.listxattr("/")); os.setxattr("/", "user.left", b"1")'; ipcmk -M 4096 >/dev/null; yes | head -c 4M | tee /left /tmp/left >/dev/shm/left`
	for range 8 {
		for _, b := range s.fresh("leftovers", h.Name, nil) {
			s.grade(b, task{"P21", look, ample, "0\n0\n[]\n"})
			s.destroy(b)
		}
	}
}

// records reads a paused sandbox's log, and compares two of its snapshots.
func (s *stage) records() {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	for _, b := range s.fresh("records", "", nil) {
		defer s.destroy(b)
		for _, req := range []*api.ExecRequest{
			{Script: "cd /kit; echo >added; echo >>inherited1; rm inherited2 # logged", Env: map[string]string{"KEY": "secret"}, Stdin: []byte("secret")},
			{Script: "echo secret", Unlogged: true},
		} {
			if _, err := s.SandboxAt(b.id, 1).Exec(ctx, req, client.Output{}); err != nil {
				return
			}
		}
		saved := s.snapshot(b.call("snapshot"))
		if saved.Err != "" {
			return
		}
		defer s.delete(saved.Snap)
		s.batch(b, b.call("pause"))
		if log, err := client.Call(ctx, s.Client, s.Yard.GetLog, &api.GetRequest{Id: b.id}); err == nil {
			text := log.String()
			s.expect("P75", "whether the log has its ancestor's command, its own, and a secret", "true true false",
				fmt.Sprint(strings.Contains(text, "kit.sh"), strings.Contains(text, "# logged"), strings.Contains(text, "secret")))
		}
		if changes, err := s.Snapshot(s.kit).Diff(ctx, s.Snapshot(saved.Snap)); err == nil {
			var got []string
			for _, change := range changes {
				got = append(got, fmt.Sprint(change.Kind, " ", change.Path))
			}
			s.expect("P80", "a diff", "[ADDED /kit/added MODIFIED /kit/inherited1 REMOVED /kit/inherited2]", slices.Sorted(slices.Values(got)))
		}
	}
}
