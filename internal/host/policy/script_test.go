package policy

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
)

const mib = 1 << 20

// TestScripts runs the files in testdata/scripts. Run it with -rewrite to see what a change does to them.
// That is off, as a test that rewrites its own answers checks nothing. It saves editing them by hand, which was not measured. See
// journal/policy.md.
//
// Sizes are in MiB. A script starts with an idle host of 10,000 MiB, all of which sandboxes may have but for the
// reserve, with 4 cores and plenty of disk. The commands are:
//
//	host KEY=VALUE...          changes the host; private memory is the sum of the sandboxes' and names, and used is at least that
//	slots per-core=X express=X sets how many there are, so that a few commands fill them
//	sandbox id=N KEY=VALUE...  adds or changes a sandbox, on each line of the input if there is any
//	step [after=D]             samples, and prints the plan; the slow actions are then under way
//	done [id=N] [declined]     ends slow actions
//	ask name=X kind=K ...      queues a request
//	finish name=X              ends one
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		s := &script{policy: New(Defaults()), host: idleHost(10000 * mib)}
		datadriven.RunTest(t, path, s.run)
	})
}

func idleHost(memory uint64) Sample {
	return Sample{
		Now: time.Minute, Memory: Memory{Limit: memory, Ceiling: memory}, DiskFree: 1 << 40,
		Cores: 4, MaxThreads: 1 << 20, MaxSandboxes: 1 << 20,
	}
}

type script struct {
	policy *Policy
	host   Sample
	asked  []*askedRequest
	out    strings.Builder
}

type askedRequest struct {
	name    string
	ticket  Ticket
	sandbox ID
	waiting bool
}

func (s *script) run(t *testing.T, d *datadriven.TestData) string {
	s.out.Reset()
	switch d.Cmd {
	case "host":
		m := &s.host.Memory
		scan(t, d.CmdArgs, map[string]any{
			"limit": &m.Limit, "ceiling": &m.Ceiling, "used": &m.Used, "services": &m.Services, "shared": &m.SharedInUse,
			"unwritten": &m.Unwritten, "names": &m.Names, "stalled": &m.Stalled, "disk": &s.host.DiskFree, "store": &s.host.Store,
			"disk-used": &s.host.DiskUsed, "store-used": &s.host.StoreUsed,
			"max-sandboxes": &s.host.MaxSandboxes,
		})
	case "slots":
		scan(t, d.CmdArgs, map[string]any{"per-core": &s.policy.settings.SlotsPerCore, "express": &s.policy.settings.ExpressShare})
	case "sandbox":
		if d.Input == "" {
			s.sandbox(t, d.CmdArgs)
		}
		for line := range strings.Lines(d.Input) {
			_, args, err := datadriven.ParseLine("sandbox " + strings.TrimSpace(line))
			if err != nil {
				t.Fatal(err)
			}
			s.sandbox(t, append(args, d.CmdArgs...))
		}
	case "step":
		after := 50 * time.Millisecond
		scan(t, d.CmdArgs, map[string]any{"after": &after})
		s.step(after)
	case "done":
		var id int
		var declined bool
		scan(t, d.CmdArgs, map[string]any{"id": &id, "declined": &declined})
		s.done(ID(id), declined)
	case "ask":
		s.ask(t, d.CmdArgs)
	case "finish":
		var name string
		scan(t, d.CmdArgs, map[string]any{"name": &name})
		r := s.asked[slices.IndexFunc(s.asked, func(r *askedRequest) bool { return r.name == name })]
		r.waiting = false
		s.report(s.policy.Finish(s.host.Now, r.ticket))
	default:
		t.Fatalf("unknown command %q", d.Cmd)
	}
	return s.out.String()
}

func scan(t *testing.T, args []datadriven.CmdArg, into map[string]any) {
	t.Helper()
	for _, arg := range args {
		value := strings.Join(arg.Vals, "")
		var err error
		switch p := into[arg.Key].(type) {
		case *uint64:
			*p, err = strconv.ParseUint(value, 10, 64)
			*p *= mib
		case *int:
			*p, err = strconv.Atoi(value)
		case *float64:
			*p, err = strconv.ParseFloat(value, 64)
		case *time.Duration:
			*p, err = time.ParseDuration(value)
		case *bool:
			*p = value != "false"
		case *string:
			*p = value
		case *Store:
			*p = Store(slices.Index([]string{"room", "short", "spent"}, value))
		case *Kind:
			*p = Kind(slices.Index([]string{"command", "wake", "resume", "branch", "group"}, value))
		default:
			t.Fatalf("unknown argument %q", arg.Key)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func (s *script) find(id ID) *Sandbox {
	i := slices.IndexFunc(s.host.Sandboxes, func(b Sandbox) bool { return b.ID == id })
	if i < 0 {
		i = len(s.host.Sandboxes)
		s.host.Sandboxes = append(s.host.Sandboxes, Sandbox{ID: id, LastCall: s.host.Now - time.Second})
	}
	return &s.host.Sandboxes[i]
}

func (s *script) sandbox(t *testing.T, args []datadriven.CmdArg) {
	var id int
	scan(t, args[:1], map[string]any{"id": &id})
	b := s.find(ID(id))
	idle, refused, weight, parked := s.host.Now-b.LastCall, int(b.RefusedForks), int(b.Weight), b.Parked
	scan(t, args[1:], map[string]any{
		"private": &b.Private, "written": &b.Offloadable, "cached": &b.Cached, "files": &b.Files, "local": &b.Local, "taken": &b.Taken, "dirty": &b.Dirty,
		"in-call": &b.InCall, "stopped": &b.Stopped, "connected": &b.Connected, "hindered": &b.Hindered, "parked": &b.Parked, "sparse": &b.WantsCompaction, "idle": &idle,
		"cpu": &b.CPU, "weight": &weight, "refused-forks": &refused, "many-threads": &b.ManyThreads,
		"commands": &b.Commands, "demand": &b.Demand,
	})
	b.LastCall, b.RefusedForks, b.Weight = s.host.Now-idle, uint64(refused), uint32(weight)
	if parked && !b.Parked {
		b.ResidentSince = s.host.Now
	}
}

func (s *script) step(after time.Duration) {
	s.host.Now += after
	sample := s.host
	sample.Sandboxes = slices.Clone(sample.Sandboxes)
	for i := range sample.Sandboxes {
		b := &sample.Sandboxes[i]
		sample.Memory.Private += b.Private
		if b.Commands > 0 {
			b.DemandAt = sample.Now
		}
		b.Queued = slices.ContainsFunc(s.asked, func(r *askedRequest) bool { return r.waiting && r.sandbox == b.ID })
	}
	m := &sample.Memory
	m.Private += m.Names
	m.Used = max(m.Used, m.Private+m.Services+m.SharedInUse)
	plan := s.policy.Step(sample)

	r := plan.Readings
	fmt.Fprintf(&s.out, "used %.2f, working set %.2f, pinned %.2f of %d\n", r.Used, r.WorkingSet, r.Pinned, plan.Capacity/mib)
	for _, a := range plan.Reclaim {
		fmt.Fprintf(&s.out, "%s down to %d: %s\n", a.Verb, a.Bytes/mib, a.Why)
	}
	for _, a := range plan.Actions {
		s.apply(a)
	}
	s.report(plan.Granted)
}

func (s *script) apply(a Action) {
	fmt.Fprint(&s.out, a.Verb)
	if a.Sandbox != 0 {
		fmt.Fprint(&s.out, " ", a.Sandbox)
	}
	switch a.Verb {
	case DropCopies:
	case ReclaimNames:
		fmt.Fprintf(&s.out, " to %d", a.Bytes/mib)
	case YieldCache:
		fmt.Fprintf(&s.out, " by %d", a.Bytes/mib)
	case Hold:
		s.find(a.Sandbox).Held = a.Why
		if a.SelfInflicted {
			fmt.Fprint(&s.out, " by its own doing")
		}
	case Release:
		s.find(a.Sandbox).Held = NoReason
	case SetPriority:
		s.find(a.Sandbox).Priority = a.Priority
		fmt.Fprint(&s.out, " to ", []string{"normal", "lowered", "background", "throttled"}[a.Priority])
	case DropCache, CallOff: // it takes no time to speak of
	default:
		s.find(a.Sandbox).Acting = a.Verb
	}
	fmt.Fprintf(&s.out, ": %s\n", a.Why)
}

func (s *script) done(id ID, declined bool) {
	var stay []Sandbox
	for _, b := range s.host.Sandboxes {
		verb := NoVerb
		if id == 0 || id == b.ID {
			verb, b.Acting = b.Acting, NoVerb
		}
		switch {
		case declined:
		case verb == Displace:
			s.host.DiskFree += b.Local
			continue
		case verb == Offload:
			b.Private -= b.Offloadable
			b.Offloaded += b.Offloadable
			b.Offloadable = 0
		case verb == ParkIdle || verb == ParkBusy:
			b.Parked, b.WantsCompaction = true, false
			b.Private, b.Offloadable, b.Offloaded = 0, 0, 0
		}
		stay = append(stay, b)
	}
	s.host.Sandboxes = stay
}

func (s *script) ask(t *testing.T, args []datadriven.CmdArg) {
	request := Request{Queues: true}
	var id int
	r := &askedRequest{waiting: true}
	scan(t, args, map[string]any{
		"name": &r.name, "kind": &request.Kind, "id": &id, "count": &request.Count, "bytes": &request.Bytes, "waited": &request.Waited,
		"displaced": &request.Displaced, "files": &request.Files, "queues": &request.Queues, "within": &request.Within, "bounded": &request.Bounded,
		"family": &request.Family, "gap": &request.Gap, "replayed": &request.Replayed,
	})
	request.Sandbox, r.sandbox = ID(id), ID(id)
	var granted []Ticket
	r.ticket, granted = s.policy.Ask(s.host.Now, request)
	s.asked = append(s.asked, r)
	s.report(granted)
}

// report prints the requests that were granted, in that order, and then those that wait.
func (s *script) report(granted []Ticket) {
	for _, ticket := range granted {
		r := s.asked[slices.IndexFunc(s.asked, func(r *askedRequest) bool { return r.ticket == ticket })]
		r.waiting = false
		fmt.Fprintf(&s.out, "%s goes ahead\n", r.name)
	}
	for _, r := range s.asked {
		if r.waiting {
			fmt.Fprintf(&s.out, "%s waits: %s\n", r.name, s.policy.Why(r.ticket))
		}
	}
}
