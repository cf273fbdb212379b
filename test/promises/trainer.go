//go:build ceph

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"

	"github.com/forkyard/forkyard/test/faults/rig"
)

// trainers has the scenes that testdata/trainer.py plays, with the Python SDK and Docker's clients.
var trainers = []scene{
	{"trainer: services across moves", true, func(s *stage, _ *rand.Rand, h *rig.Node) { s.trainer("services", "P97", h) }},
	{"trainer: periodic saves", true, func(s *stage, _ *rand.Rand, h *rig.Node) { s.trainer("save_every", "P99", h) }},
	{"trainer: a pause with a deadline", true, func(s *stage, _ *rand.Rand, h *rig.Node) { s.trainer("deadline", "P100", h) }},
	{"trainer: Docker under faults", true, func(s *stage, _ *rand.Rand, h *rig.Node) { s.trainer("containers", "P101", h) }},
}

// trainer records what the script has found, and deals it the faults that it asks for.
func (s *stage) trainer(name, promise string, h *rig.Node) {
	faults := map[string]func(during func()){
		"host killed":    func(during func()) { s.kill(h, during) },
		"gateway killed": func(during func()) { s.kill(s.rig.Gateways[0], during) },
		"drain":          func(during func()) { s.drain(h, during) },
		"stall":          func(during func()) { s.fault("brief", h, lossy, stop(h, "daemon"), during) },
		"slow link":      func(during func()) { s.fault("slow link", h, harmless, slow(h, 80), during) },
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*patience)
	defer cancel()
	python := exec.CommandContext(ctx, ".cache/venv/bin/python", "test/promises/testdata/trainer.py", name, h.Name, rig.ClientAddress, s.rig.Binary)
	python.Env, python.Stderr = s.rig.Command(ctx).Env, os.Stderr
	in, inErr := python.StdinPipe()
	pipe, outErr := python.StdoutPipe()
	must(errors.Join(inErr, outErr, python.Start()))
	out := json.NewDecoder(pipe)
	var follow func() // lets the script go on, until it ends or asks for a fault's end
	follow = func() {
		for {
			_, _ = fmt.Fprintln(in) // one that has died is judged below
			var c Call
			if out.Decode(&c) != nil || c.Op == "mend" {
				return
			} else if c.Op == "fault" {
				faults[c.Msg](follow)
			} else {
				s.log(&c)
			}
		}
	}
	follow()
	s.expect(promise, "how trainer.py ended", nil, python.Wait())
}
