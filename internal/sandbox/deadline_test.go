package sandbox

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// holdCommand holds a command up for three times its deadline. The command ends as soon as it is told to.
func holdCommand(b box, cause stall.Cause) (*api.Exit, error) {
	const deadline = time.Second
	end := b.Stalls().Begin(cause, "a test holds it")
	defer end()
	b.must(&api.ExecRequest{Target: key("held"), Script: "read; exit 3", KeepStdin: true, Background: true, Timeout: durationpb.New(deadline)})
	time.Sleep(3 * deadline)
	_ = b.commands.Input(b.t.Context(), &api.InputRequest{Command: "held", Close: true}) // it may have been killed
	r := &result{}
	err := b.commands.Attach(b.t.Context(), &api.AttachRequest{Command: "held"}, r.take)
	return r.exit, err
}

var deadlineTests = map[string]func(*testing.T, *yard){
	"AFaultStopsTheDeadlineAndInterrupts": func(t *testing.T, y *yard) {
		exit, err := holdCommand(y.create(t, nil), stall.Host)
		check(t, err)
		equal(t, exit.Code, 3)
		equal(t, exit.Stalled.Interrupted, true)
		equal(t, exit.Stalled.HostUs >= 3e6, true)
	},
	"AQueueOnlyStopsTheDeadline": func(t *testing.T, y *yard) {
		exit, err := holdCommand(y.create(t, nil), stall.Queue)
		check(t, err)
		equal(t, exit.Code, 3)
		equal(t, exit.Stalled.Interrupted, false)
	},
	"OwnHoldsCountAgainstTheDeadline": func(t *testing.T, y *yard) {
		// The hold lasts for as long as the command does, so only its deadline can end it.
		b := y.create(t, nil)
		defer b.Stalls().Begin(stall.Own, "a test holds it")()
		_, err := b.exec(&api.ExecRequest{Script: "sleep 1000", Timeout: durationpb.New(time.Second)})
		wantKind(t, err, api.CommandTimeout)
		equal(t, api.FailureOf(err).Exit.Stalled.OwnUs > 0, true)
		equal(t, api.FailureOf(err).Exit.Stalled.Interrupted, false)
	},
	"LostTimeTravelsThroughAPause": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.must(&api.ExecRequest{Target: key("held"), Script: "read; exit 3", KeepStdin: true, Background: true})
		end := b.Stalls().Begin(stall.Fence, "a test holds it")
		time.Sleep(stall.Tolerated + time.Millisecond)
		end()
		c, err := b.Stop(t.Context())
		check(t, err)
		defer c.Release()
		b.Destroy()
		time.Sleep(time.Second)
		b = y.start(t, c.Root, Options{})
		check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "held", Close: true}))
		stalled := b.attach("held").exit.Stalled
		if !stalled.Interrupted || stalled.FenceUs < 1e6 || stalled.PauseUs < 1e6 || stalled.StoreUs > 0 {
			t.Errorf("got %v", stalled)
		}
	},
	"APauseDoesNotMoveTheDeadline": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.must(&api.ExecRequest{Target: key("slow"), Script: "sleep 1000", Background: true, Timeout: durationpb.New(5 * time.Second)})
		b = b.move(y)
		err := b.commands.Attach(t.Context(), &api.AttachRequest{Command: "slow"}, (&result{}).take)
		wantKind(t, err, api.CommandTimeout)
		equal(t, api.FailureOf(err).Exit.Timing.RunUs >= 5e6, true)
	},
	"AnotherProcessKilledForMemoryLeavesTheExitCode": func(t *testing.T, y *yard) {
		b := y.create(t, &api.Spec{Limits: &api.Limits{MemoryMb: 64}})
		b.must(&api.ExecRequest{Target: key("bystander"), Script: "read; exit 3", KeepStdin: true, Background: true})
		_, err := b.exec(&api.ExecRequest{Script: "tail /dev/zero"})
		wantKind(t, err, api.OutOfMemory)
		check(t, b.Park(t.Context())) // the count must outlast the jail
		check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "bystander", Close: true}))
		exit := b.attach("bystander").exit
		equal(t, exit.Code, 3)
		equal(t, exit.OomKills, 1)
		equal(t, b.must(&api.ExecRequest{Script: "true"}).exit.OomKills, 0)
	},
}
