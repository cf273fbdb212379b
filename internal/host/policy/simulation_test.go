package policy

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// A simulation is a host that does what the policy says, with sandboxes that want several times its memory. It knows
// nothing of page cache, so it shows whether the policy is fair and stable, and not whether its marks are right.
type simulation struct {
	t      *testing.T
	policy *Policy
	host   Sample
	disk   uint64
	boxes  []*simulated
	byWait map[Ticket]*simulated

	calls, evictions int
	longest          time.Duration
}

const simulatedTick = 50 * time.Millisecond

// Each call grows a simulated sandbox to its size, at fillRate, and then computes for a while. An action moves its
// memory at moveRate.
const fillRate, moveRate = 400 * mib, 200 * mib

type simulated struct {
	Sandbox
	size        uint64
	think, work time.Duration
	// spins says that it grows between calls too, so that it is never idle.
	spins bool

	displaced bool
	// ticket is its command's, and waiting what it waits for, if anything.
	ticket, waiting Ticket
	waitingFor      Kind
	// calledAt is when its caller asked, or will. left is the work that the call has left.
	calledAt, left time.Duration
	doneAt         time.Duration
	wakeBytes      uint64
}

func (s *simulation) ask(b *simulated, request Request) {
	request.Sandbox = b.ID
	ticket, granted := s.policy.Ask(s.host.Now, request)
	b.waiting, b.waitingFor, s.byWait[ticket] = ticket, request.Kind, b
	s.grant(granted)
}

func (s *simulation) finish(ticket *Ticket) {
	if t := *ticket; t != 0 {
		*ticket = 0
		delete(s.byWait, t)
		s.grant(s.policy.Finish(s.host.Now, t))
	}
}

func (s *simulation) grant(granted []Ticket) {
	for _, ticket := range granted {
		b := s.byWait[ticket]
		if b.waitingFor == Command {
			b.ticket, b.waiting, b.InCall = ticket, 0, true
			continue
		}
		if b.displaced {
			b.ID += 1000
		}
		b.displaced, b.Parked, b.Private, b.ResidentSince = false, false, 2*mib, s.host.Now
		s.finish(&b.waiting)
	}
}

func (s *simulation) advance(b *simulated, frozen bool) {
	now := s.host.Now
	if b.Acting != NoVerb {
		if now >= b.doneAt {
			s.endAction(b)
		}
		return
	}
	wanted := now >= b.calledAt
	switch {
	case b.waiting != 0:
	case b.displaced && wanted:
		s.ask(b, Request{Kind: Resume, Count: 1, Displaced: true})
	case !b.displaced && wanted && !b.InCall:
		s.ask(b, Request{Kind: Command})
	case !b.displaced && b.Parked && (b.InCall || b.spins):
		s.ask(b, Request{Kind: Wake, Bytes: b.wakeBytes})
	}
	switch {
	case b.Parked || frozen || !b.InCall && !b.spins:
	case b.Private < b.size:
		b.Private = min(b.size, b.Private+uint64(fillRate*simulatedTick.Seconds()))
	case b.InCall && b.left > 0:
		b.left -= simulatedTick
	case b.InCall:
		s.calls++
		s.longest = max(s.longest, now-b.calledAt)
		b.InCall, b.LastCall, b.calledAt, b.left = false, now, now+b.think, b.work
		s.finish(&b.ticket)
	}
}

func (s *simulation) endAction(b *simulated) {
	verb := b.Acting
	b.Acting = NoVerb
	if verb == ParkIdle && (b.spins || b.InCall) || verb != ParkIdle && verb != ParkBusy && verb != Displace {
		return
	}
	s.evictions++
	b.Parked, b.wakeBytes, b.Private, b.Local = true, b.Private, 0, b.size
	if verb == Displace {
		b.displaced, b.InCall, b.Local = true, false, 0
		s.finish(&b.waiting)
		s.finish(&b.ticket)
	}
}

func (s *simulation) run(length time.Duration) {
	var frozen bool
	for end := s.host.Now + length; s.host.Now < end; s.host.Now += simulatedTick {
		sample := s.host
		sample.DiskFree = s.disk
		byID := map[ID]*simulated{}
		for _, b := range s.boxes {
			if !b.displaced {
				b.Queued = b.waiting != 0 && b.waitingFor == Command
				b.Waking = b.waiting != 0 && b.waitingFor == Wake
				sample.Sandboxes = append(sample.Sandboxes, b.Sandbox)
				sample.Memory.Private += b.Private
				sample.DiskFree = less(sample.DiskFree, b.Local)
				byID[b.ID] = b
			}
		}
		sample.Memory.Used = sample.Memory.Private
		plan := s.policy.Step(sample)
		for _, a := range plan.Actions {
			if b := byID[a.Sandbox]; b != nil && a.Verb <= Displace {
				if b.Acting != NoVerb {
					s.t.Fatalf("%v is planned for a sandbox in the middle of %v", a.Verb, b.Acting)
				}
				b.Acting, b.doneAt = a.Verb, s.host.Now
				if a.Verb == ParkBusy || a.Verb == Displace || a.Verb == ParkIdle && !b.spins {
					b.doneAt += time.Duration(float64(b.Private) / moveRate * float64(time.Second))
				}
			}
		}
		s.grant(plan.Granted)
		// As the sandboxes' guard does.
		private := sample.Memory.Private
		for _, b := range s.boxes {
			frozen = float64(private) > 0.92*float64(plan.Capacity) || frozen && float64(private) > 0.90*float64(plan.Capacity)
			private -= b.Private
			s.advance(b, frozen)
			private += b.Private
		}
	}
	for _, b := range s.boxes {
		s.longest = max(s.longest, s.host.Now-b.calledAt)
	}
}

func TestNobodyStarvesOnAnOverfullHost(t *testing.T) {
	const memory = 3 << 30
	for name, c := range map[string]struct {
		disk  uint64
		shape func(b *simulated, random *rand.Rand)
	}{
		"calls without a break": {1 << 40, func(*simulated, *rand.Rand) {}},
		"and a small disk":      {3 * memory, func(*simulated, *rand.Rand) {}},
		"and hardly any disk":   {1400 * mib, func(*simulated, *rand.Rand) {}},
		"never idle":            {3 * memory, func(b *simulated, _ *rand.Rand) { b.spins, b.think = true, 5*time.Second }},
		"of all sizes and habits": {3 * memory, func(b *simulated, random *rand.Rand) {
			b.size = 16 * mib << random.IntN(5)
			b.think = time.Duration(random.IntN(10)) * time.Second
			b.work = time.Duration(random.IntN(20)) * 100 * time.Millisecond
			b.spins = random.IntN(10) == 0
		}},
	} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				s := &simulation{t: t, policy: New(Defaults()), host: idleHost(memory), disk: c.disk, byWait: map[Ticket]*simulated{}}
				s.host.Cores = 8
				random := rand.New(rand.NewPCG(seed, 0))
				for total := uint64(0); total < 3*memory; {
					b := &simulated{size: 64 * mib, work: 300 * time.Millisecond}
					c.shape(b, random)
					b.ID, b.Private, b.left = ID(len(s.boxes)+1), 2*mib, b.work
					b.calledAt = s.host.Now + time.Duration(random.IntN(1000))*time.Millisecond
					s.boxes = append(s.boxes, b)
					total += b.size
				}
				s.run(10 * time.Minute)
				t.Logf("%d calls, %d evictions, the longest call took %v", s.calls, s.evictions, s.longest)
				if s.longest > time.Minute {
					t.Errorf("a call took %v", s.longest)
				}
				if s.evictions > 3*s.calls {
					t.Errorf("it thrashes: %d evictions for %d calls", s.evictions, s.calls)
				}
			})
		}
	}
}
