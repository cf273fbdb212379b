package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv"
)

func (c *clerk) Fetch(_ context.Context, req *api.FetchRequest) (*api.Empty, error) {
	if c.stranded.Load() {
		return nil, api.Errorf(api.Unavailable, "no store")
	}
	if req.Data {
		c.fetched.Store(req.Id, true)
	}
	return &api.Empty{}, nil
}

func (c *clerk) Resume(ctx context.Context, req *api.HostBatch) (*api.HostOutcomes, error) {
	c.waited.Store(int64(req.Waited.AsDuration()))
	if req.MayLeave && c.behind.Add(-1) >= 0 {
		return &api.HostOutcomes{Behind: true}, sleep(ctx, 10*time.Millisecond)
	}
	return c.each(ctx, req, func(s *ledger.Sandbox) ledger.Commit {
		if !s.Paused() {
			s.Generation++
		}
		s.Incarnation, s.Epoch = c.self.ID, s.Epoch+1
		return ledger.Commit{By: c.self, Put: []ledger.Record{s}}
	})
}

// Update answers as the successor of a crashed daemon does.
func (c *clerk) Update(context.Context, *api.UpdateRequest) (*api.GuestResponse, error) {
	c.updates.Add(1)
	return nil, api.Errorf(api.Moved, "not here")
}

// await has no deadline but the test's own.
func await(holds func() bool) {
	for !holds() {
		time.Sleep(10 * time.Millisecond)
	}
}

// doomed returns sandboxes of as many families, on a new host that has been marked dead, and what fences it.
func (y *yard) doomed(families int) (boxes []*client.Sandbox, fence func()) {
	ctx, name := y.t.Context(), fmt.Sprint("doomed", len(y.hosts))
	id := y.addHost(name, nil).self.ID
	for i := range families {
		boxes = append(boxes, must(y.save(&ledger.Snapshot{ID: fmt.Sprint(name, "-", i)}).Fork(ctx, 1, client.Options{Host: name}))...)
	}
	var status ledger.Status
	await(func() bool { // a renewal may come in between
		if status, _ = y.gateway.members.Get(id); status.State == ledger.Live {
			_ = y.ledger.MarkDead(ctx, status)
			_ = y.gateway.members.Refresh(ctx)
		}
		return status.State == ledger.Dead
	})
	return boxes, func() { await(func() bool { return y.ledger.Fence(ctx, status) == nil }) }
}

func TestAGatewayThatLosesEtcdSendsItsCallsAway(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	req := &api.ForkRequest{Key: "key", Source: &api.ForkRequest_Snapshot{Snapshot: y.save(&ledger.Snapshot{ID: "s"}).ID}, Count: 2}
	// The fork lands, and its gateway never hears of that.
	y.etcd.cutAfter.Store(new(func(txn kv.Txn) bool {
		return len(txn.Then) > 0 && txn.Then[0].Kind == kv.KindTxn && len(must(y.ledger.Forked(ctx, req.Key))) > 0
	}))
	await(func() bool {
		_, err := y.Yard.Fork(ctx, req)
		if api.KindOf(err) != api.Unavailable {
			t.Fatalf("the fork gave %v", err)
		}
		return y.etcd.cut.Load()
	})
	await(func() bool { return y.gateway.Ready() != nil })
	for _, path := range []string{"/healthz", "/forkyard.v1.Yard/ListImages"} {
		call, answer := httptest.NewRequest(http.MethodPost, path, strings.NewReader("{}")), httptest.NewRecorder()
		call.Header.Set("Content-Type", "application/json")
		y.gateway.Handler().ServeHTTP(answer, call)
		if answer.Code != http.StatusServiceUnavailable || answer.Header().Get("Retry-After") == "" {
			t.Errorf("%s: %d %v", path, answer.Code, answer.Header())
		}
	}

	y.etcd.cut.Store(false)
	children, all := must(client.Call(ctx, y.Client, y.Yard.Fork, req)).Sandboxes, must(y.ListSandboxes(ctx, nil))
	if len(children) != 2 || len(all) != 2 {
		t.Errorf("the retry gave %v, and there are %v", children, all)
	}
}

func TestAGatewayThatReachesNoHostSendsItsCallsAway(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	box := must(y.save(&ledger.Snapshot{ID: "s"}).Fork(ctx, 1))[0]
	for _, host := range y.hosts {
		host.deaf.Store(true)
	}
	if _, err := y.Yard.Update(ctx, &api.UpdateRequest{Target: box.Target(), Network: &api.Network{}}); api.KindOf(err) != api.Unavailable {
		t.Errorf("got %v", err)
	}
	y.hosts["a"].deaf.Store(false)
	await(func() bool { return y.gateway.Ready() == nil })
}

func TestNothingIsSaidOnceEtcdIsLost(t *testing.T) {
	for _, said := range []error{nil, api.Errorf(api.Refused, "a step was cut short")} {
		var c contact
		c.set(nil)
		s := c.spell.Load()
		err := s.run(t.Context(), func(ctx context.Context) error {
			c.set(errors.New("cut off"))
			<-ctx.Done()
			c.set(nil)
			if (boundStream{spell: s}).Send(&api.Progress{}) == nil {
				t.Error("a stream went on")
			}
			return said
		})
		if api.KindOf(err) != api.Unavailable {
			t.Errorf("%v came out as %v", said, err)
		}
	}
}

func TestARepeatedCommandUndoesNoPause(t *testing.T) {
	y := newYard(t)
	box := must(y.save(&ledger.Snapshot{ID: "s"}).Fork(t.Context(), 1))[0]
	must(y.Pause(t.Context(), client.Batch{Sandboxes: []*client.Sandbox{box}}))
	// It is given up when the gateway has looked at the sandbox, or at the stamp of its shard, six times.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	looks := make(chan struct{}, 5)
	y.etcd.cutAfter.Store(new(func(txn kv.Txn) bool {
		if slices.ContainsFunc(txn.Then, func(op kv.Op) bool { return strings.HasSuffix(op.Key, box.ID) || op.Key == "fy/c/"+box.ID[:3] }) {
			select {
			case looks <- struct{}{}:
			default:
				cancel()
			}
		}
		return false
	}))
	stream, err := y.Guest.Exec(ctx, &api.ExecRequest{Target: &api.Target{Sandbox: box.ID}, Begun: true})
	if err == nil {
		for stream.Receive() {
		}
		err = stream.Err()
	}
	if paused := y.record(box).Paused(); !paused || ctx.Err() == nil {
		t.Errorf("it did not wait: %v; paused is %v", err, paused)
	}
}

func TestUpdateRestsBetweenTries(t *testing.T) {
	y := newYard(t)
	box := must(y.save(&ledger.Snapshot{ID: "s"}).Fork(t.Context(), 1, client.Options{Host: "a"}))[0]
	began := time.Now()
	go y.Yard.Update(t.Context(), &api.UpdateRequest{Target: box.Target(), Network: &api.Network{}})
	await(func() bool { return y.hosts["a"].updates.Load() >= 10 })
	if took := time.Since(began); took < 500*time.Millisecond { // a slow machine only makes it longer
		t.Errorf("ten tries took %v", took)
	}
}

// Placement is advice, which a stalled machine may make the gateway ignore. So it has some tries,
// at each of which it would fail without that advice.
func placedRightly(t *testing.T, try func() error) {
	var err error
	for range 5 {
		if err = try(); err == nil {
			return
		}
	}
	t.Error(err)
}

func TestLostSandboxesGoWhereTheirStateWasFetched(t *testing.T) {
	y := newYard(t)
	fetchedOn := func(box *client.Sandbox) ledger.IncarnationID {
		for _, host := range y.hosts {
			if _, ok := host.fetched.Load(box.ID); ok {
				return host.self.ID
			}
		}
		return ""
	}
	placedRightly(t, func() error {
		boxes, fence := y.doomed(16)
		resumed := make(chan error)
		go func() {
			_, err := y.Resume(t.Context(), client.Batch{Sandboxes: boxes})
			resumed <- err
		}()
		await(func() bool {
			return !slices.ContainsFunc(boxes, func(box *client.Sandbox) bool { return fetchedOn(box) == "" })
		})
		fence()
		if err := <-resumed; err != nil {
			t.Fatal(err)
		}
		for _, box := range boxes {
			if on := y.record(box).Incarnation; on != fetchedOn(box) {
				return fmt.Errorf("%s was fetched on %s, and resumed on %s", box.ID, fetchedOn(box), on)
			}
		}
		return nil
	})
}

func TestLostSandboxesKeepTheirPlaceInAHostsQueue(t *testing.T) {
	y := newYard(t)
	boxes, fence := y.doomed(1)
	fence()
	must(y.Resume(t.Context(), client.Batch{Sandboxes: boxes}))
	if waited := time.Duration(max(y.hosts["a"].waited.Load(), y.hosts["b"].waited.Load())); waited < 2*ledger.ShortTerm {
		t.Errorf("it was said to have waited %v", waited)
	}
}

func TestLostSandboxesAvoidHostsThatCannotStartThem(t *testing.T) {
	y := newYard(t)
	sound := y.addHost("sound", &api.Load{Busy: 2})
	y.hosts["a"].stranded.Store(true)
	y.hosts["b"].stranded.Store(true)
	placedRightly(t, func() error {
		boxes, fence := y.doomed(16)
		fence()
		for _, box := range boxes {
			must(y.Resume(t.Context(), client.Batch{Sandboxes: []*client.Sandbox{box}}))
			if y.record(box).Incarnation != sound.self.ID {
				return fmt.Errorf("%s went to a host without a store", box.ID)
			}
		}
		return nil
	})
}
