//go:build ceph

package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/faults/rig"
)

// small has the faults that destroy nothing by themselves. Beside the load, plain rollouts of both SDKs count what each costs.
var small = []scene{
	{"small: etcd away for 8 s, and for a minute", true, func(s *stage, _ *rand.Rand, _ *rig.Node) {
		for _, seconds := range []float64{8, 60} {
			for sdk, c := range s.costOf("", func() { s.noEtcd(sleep(seconds)) }) {
				s.expect("P94", fmt.Sprintf("%s, %v s without etcd: interrupted, lost, and whether a step waited for it", sdk, seconds),
					"0 0 false", fmt.Sprint(c.Interrupted, c.Lost, c.Wait >= 8))
			}
		}
	}},
	{"small: a host cut off for 8 s", true, func(s *stage, _ *rand.Rand, h *rig.Node) {
		for sdk, c := range s.costOf(h.Name, func() { s.fault("cut off briefly", h, harmless, cut(h, s.nodes()), sleep(8)) }) {
			s.expect("P95", sdk+": sandboxes lost", 0, c.Lost)
		}
	}},
	{"small: a crash", true, func(s *stage, rng *rand.Rand, h *rig.Node) {
		part := pick(rng, "daemon", "lazyfs")
		for sdk, c := range s.costOf(h.Name, func() { s.fault("part killed", h, lossy, killPart(h, part), sleep(1)) }) {
			s.expect("P96", sdk+": sandboxes salvaged, and whether their loss took a term to be known", fmt.Sprint(rolloutsEach, false), fmt.Sprint(c.Salvaged, c.Wait >= 5))
		}
	}},
}

const rolloutsEach = 6

// A cost is what one SDK's rollouts met. Wait is their longest call, in seconds.
type cost struct {
	Interrupted, Lost, Salvaged, Steps int
	Wrong                              []string
	Wait                               float64
}

// costOf runs rollouts on a host, or on any, through a fault.
func (s *stage) costOf(host string, fault func()) map[string]cost {
	endGo, endPython := s.goRollouts(host), s.pythonRollouts(host)
	sleep(2)()
	fault()
	sleep(5)()
	costs := map[string]cost{"Go": endGo(), "Python": endPython()}
	for sdk, c := range costs {
		fmt.Printf("          %s: %+v\n", sdk, c)
		s.expect("P56", sdk+": wrong answers and other errors", "[]", c.Wrong)
	}
	return costs
}

func (s *stage) goRollouts(host string) (end func() cost) {
	ctx := context.Background()
	var c cost
	var mu sync.Mutex
	salvaged := map[*client.Sandbox]int{} // by the step that it may have taken
	var boxes []*client.Sandbox
	var over atomic.Bool
	var all sync.WaitGroup
	step := func(box *client.Sandbox, n int) (goesOn bool) {
		began := time.Now()
		res, err := box.Run(ctx, "echo >>/steps; sleep 0.2; wc -l </steps")
		mu.Lock()
		defer mu.Unlock()
		c.Wait = max(c.Wait, time.Since(began).Seconds())
		switch {
		case api.KindOf(err) == api.Interrupted:
			c.Interrupted++
		case api.KindOf(err) == api.SandboxLost:
			if c.Lost++; api.FailureOf(err).Salvage != nil {
				salvaged[box] = n
			}
			return false
		case err != nil || string(res.Stdout) != fmt.Sprintln(n):
			c.Wrong = append(c.Wrong, fmt.Sprintf("step %d gave %v, %v", n, res, err))
			return false
		default:
			c.Steps++
		}
		return true
	}
	for range rolloutsEach {
		box, err := s.Create(ctx, "base", client.Options{Host: host, Queue: time.Minute, Spec: &api.Spec{Limits: &api.Limits{MemoryMb: 64}}})
		must(err)
		_, err = box.Run(ctx, "while sleep 1; do :; done >&- 2>&- &")
		must(err)
		boxes = append(boxes, box)
		all.Go(func() {
			for n, last := 1, false; step(box, n) && !last; n++ {
				last = over.Load()
				sleep(0.3)()
			}
		})
	}
	return func() cost {
		over.Store(true)
		all.Wait()
		for box, n := range salvaged {
			_, err := s.Resume(ctx, client.Batch{Sandboxes: []*client.Sandbox{box}, Salvaged: true, Queue: time.Minute})
			if steps, _ := box.Read(ctx, "/steps"); err != nil || len(steps) != n && len(steps) != n-1 {
				c.Wrong = append(c.Wrong, fmt.Sprintf("of %d steps, %d were salvaged: %v", n, len(steps), err))
			}
			c.Salvaged++
		}
		_, err := s.Destroy(ctx, client.Batch{Sandboxes: boxes})
		must(err)
		return c
	}
}

func (s *stage) pythonRollouts(host string) (end func() cost) {
	python := exec.Command(".cache/venv/bin/python", "test/promises/testdata/rollouts.py", fmt.Sprint(rolloutsEach), host)
	python.Env, python.Stderr = s.rig.Command(context.Background()).Env, os.Stderr
	in, inErr := python.StdinPipe()
	pipe, outErr := python.StdoutPipe()
	must(errors.Join(inErr, outErr, python.Start()))
	out := bufio.NewReader(pipe)
	_, err := out.ReadString('\n')
	must(err)
	return func() (c cost) {
		must(errors.Join(in.Close(), json.NewDecoder(out).Decode(&c), python.Wait()))
		return c
	}
}
