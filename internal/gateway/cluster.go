package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/pack"
)

const (
	loadTimeout    = 5 * time.Second
	measureTimeout = 10 * time.Second
)

// hosts lists the hosts of that name, or all of them, as of now.
func (g *Gateway) hosts(ctx context.Context, name string) ([]ledger.Status, error) {
	err := g.members.Refresh(ctx)
	hosts := slices.DeleteFunc(slices.Clone(g.members.List()), func(s ledger.Status) bool {
		return s.Role != ledger.Host || name != "" && s.Name != name
	})
	if err == nil && name != "" && len(hosts) == 0 {
		err = api.Errorf(api.NotFound, "there is no host %.80q; `forkyard status` lists them", name)
	}
	return hosts, err
}

// eachHost calls the hosts that are answering, all at once.
func (g *Gateway) eachHost(ctx context.Context, hosts []ledger.Status, call func(context.Context, int, *peer) error) error {
	errs := make([]error, len(hosts))
	var all sync.WaitGroup
	for i, s := range hosts {
		if state := g.state(s); state == "live" || state == "draining" {
			all.Go(func() {
				errs[i] = g.peer(s).do(ctx, func(ctx context.Context, p *peer) error { return call(ctx, i, p) })
			})
		}
	}
	all.Wait()
	return errors.Join(errs...)
}

// Status implements Yard.
func (g *Gateway) Status(ctx context.Context, req *api.StatusRequest) (*api.StatusResponse, error) {
	reading := ctx
	if req.Partial {
		var cancel context.CancelFunc
		reading, cancel = context.WithTimeout(ctx, lostAfter)
		defer cancel()
	}
	res, hosts, err := g.statusFromEtcd(reading)
	switch {
	case err != nil && req.Partial:
		res = g.statusWithoutEtcd()
		g.noteFullEtcd(res) // one before 3.6 then refuses reads too
		return res, nil
	case err != nil:
		return nil, err
	case !req.Quick:
		err = g.askForStatus(ctx, req, hosts, res)
	}
	res.Problems = append(problemsOf(res), res.Problems...)
	g.noteFullEtcd(res)
	if lost := g.Ready(); lost != nil {
		res.Problems = append(res.Problems, api.FailureOf(lost).Message)
	}
	return res, err
}

func (g *Gateway) noteFullEtcd(res *api.StatusResponse) {
	if full := g.ledger.Space.CheckSpace(); full != nil {
		res.Problems = append(res.Problems, full.Error())
	}
}

// statusFromEtcd also returns the incarnations, which come first in the response's hosts and in the same order.
func (g *Gateway) statusFromEtcd(ctx context.Context) (*api.StatusResponse, []ledger.Status, error) {
	hosts, err := g.hosts(ctx, "")
	if err != nil {
		return nil, nil, err
	}
	counts, err := g.ledger.Count(ctx)
	if err != nil {
		return nil, nil, err
	}
	storage, err := g.ledger.Accounts.GetStorage(ctx)
	if err != nil {
		return nil, nil, err
	}
	gateways, err := g.ledger.GatewayVersions(ctx)
	if err != nil {
		return nil, nil, err
	}
	mark, err := g.ledger.Guard.GetStoreMark(ctx)
	if err != nil {
		return nil, nil, err
	}
	res := &api.StatusResponse{
		GatewayVersions: gateways, JanitorVersions: map[string]string{},
		Cluster: g.ledger.ClusterID(), Sandboxes: uint64(counts.Sandboxes), Snapshots: uint64(counts.Snapshots),
		StoredBytes: storage.Stored, ReservedBytes: storage.Reserved,
		Etcd: reachable, Store: g.storeHealth(), Hosts: g.hostStatuses(hosts),
	}
	if mark.Restored {
		res.Problems = append(res.Problems, "etcd was restored from a backup, so nothing is collected until `forkyard fsck` finds nothing missing")
	}
	if mark.Held {
		res.Problems = append(res.Problems, "collection is on hold until `forkyard gc --release`")
	}
	for _, s := range g.members.List() {
		if s.Role == ledger.Janitor && g.state(s) == "live" {
			res.Janitors++
			res.JanitorVersions[s.Name] = s.Version
			for _, problem := range s.Load.GetProblems() {
				res.Problems = append(res.Problems, "janitor "+s.Name+": "+problem)
			}
		}
	}
	return res, hosts, g.addLevel(ctx, res)
}

// askForStatus adds to res what the hosts and a janitor say now.
func (g *Gateway) askForStatus(ctx context.Context, req *api.StatusRequest, hosts []ledger.Status, res *api.StatusResponse) error {
	// A host that does not answer keeps the load that it last reported.
	_ = g.eachHost(ctx, hosts, func(ctx context.Context, i int, p *peer) error {
		ctx, cancel := context.WithTimeout(ctx, loadTimeout)
		defer cancel()
		load, err := p.host.GetLoad(ctx, &api.Empty{})
		if err == nil {
			load.Problems = hosts[i].Load.GetProblems() // they come only with renewals
			res.Hosts[i].Load, res.Hosts[i].Answering = load, true
		}
		return err
	})
	// Status is most needed when something is down, so it does without a janitor and the store too.
	if !req.Measure {
		if res.Janitors == 0 || res.Store == unreachable {
			return nil
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, measureTimeout)
		defer cancel()
	}
	measured, err := askJanitor(ctx, g, apiconnect.JanitorClient.Measure, &api.MeasureRequest{Always: req.Measure})
	switch {
	case err == nil:
		res.StoredBytes, res.Replicated = measured.StoredBytes, measured.Replicated
	case req.Measure:
		return err
	default:
		res.Store = unknown
		res.Problems = append(res.Problems, "the store could not be measured, so its size is as last seen: "+api.FailureOf(err).Message)
	}
	return nil
}

// Evict implements Yard.
func (g *Gateway) Evict(ctx context.Context, req *api.EvictRequest) (*api.Empty, error) {
	images, err := g.ledger.ListImages(ctx)
	if err != nil {
		return nil, err
	}
	which, keep := &api.Eviction{}, map[pack.ID]bool{}
	for _, image := range images {
		for _, id := range image.Root.Packs {
			keep[id] = true
		}
	}
	for id := range keep {
		which.Keep = append(which.Keep, id.Bytes())
	}
	if req.Sandbox != "" {
		if err := checkID("sandbox", req.Sandbox); err != nil {
			return nil, err
		}
		record, _, err := g.read(ctx, req.Sandbox)
		if err != nil {
			return nil, err
		}
		for _, id := range record.Root.Packs {
			if !keep[id] {
				which.Only = append(which.Only, id.Bytes())
			}
		}
		if len(which.Only) == 0 {
			return &api.Empty{}, nil
		}
	}
	hosts, err := g.hosts(ctx, req.Host)
	if err != nil {
		return nil, err
	}
	return &api.Empty{}, g.eachHost(ctx, hosts, func(ctx context.Context, _ int, p *peer) error {
		_, err := p.host.Evict(ctx, which)
		return err
	})
}

// Drain implements Yard.
func (g *Gateway) Drain(ctx context.Context, req *api.DrainRequest, out *connect.ServerStream[api.Progress]) error {
	if req.Host == "" {
		return invalid("name the host to drain")
	}
	hosts, err := g.hosts(ctx, req.Host)
	if err = cmp.Or(checkKey(req.Key), err); err != nil {
		return err
	}
	newest, once := g.peer(hosts[len(hosts)-1]), ledger.Once("drain", req.Host, req.Key)
	if first, err := g.ledger.Keys.AnswerOf(ctx, once); err != nil {
		return err
	} else if first != nil && first.Incarnation != string(newest.id) { // the host has started afresh since this call drained it
		return out.Send(&api.Progress{})
	}
	var present *api.HostBatch
	err = newest.do(ctx, func(ctx context.Context, p *peer) (err error) {
		present, err = p.host.Drain(ctx, &api.HostBatch{Incarnation: string(p.id)})
		return err
	})
	switch {
	case err != nil:
		return err
	case present.Incarnation != "" && present.Incarnation != string(newest.id):
		return api.Errorf(api.Unavailable, "host %s has started afresh", newest.name)
	}
	if _, err := g.ledger.Keys.Settle(ledger.WithWork(ctx), once, &api.Answer{Incarnation: string(newest.id)}); err != nil {
		return err
	}
	if len(present.Ids) == 0 {
		return out.Send(&api.Progress{})
	}
	if err := out.Send(&api.Progress{Total: uint64(len(present.Ids)), Found: present.Ids}); err != nil {
		return err
	}
	// Each is reported even if the host dies, as no later drain would name it.
	return g.runBatch(ctx, &api.BatchRequest{Ids: present.Ids}, nil, g.drainRound(newest), pausing, g.goneWillDo(out))
}

// drainRound pauses only what is still on p.
func (g *Gateway) drainRound(p *peer) round {
	return func(ctx context.Context, req *api.BatchRequest, records []*ledger.Sandbox, report report) {
		var left []*api.Outcome
		records = slices.DeleteFunc(records, func(s *ledger.Sandbox) bool {
			if s.Incarnation != p.id {
				owner, _ := g.members.Get(s.Incarnation)
				left = append(left, &api.Outcome{Id: s.ID, Generation: s.Generation, Host: owner.Name})
			}
			return s.Incarnation != p.id
		})
		report(left...)
		g.onHosts(func(host apiconnect.HostClient, ctx context.Context, batch *api.HostBatch) (*api.HostOutcomes, error) {
			batch.Displaces = true
			return host.Pause(ctx, batch)
		})(ctx, req, records, report)
	}
}

// janitors lists those that are worth asking, the most recently heard first. One that is late with a renewal may only be busy.
func (g *Gateway) janitors() []ledger.Status {
	janitors := slices.DeleteFunc(g.members.Janitors(), func(s ledger.Status) bool { return !g.inherited.mayCall(s.ID) })
	slices.SortFunc(janitors, func(a, b ledger.Status) int { return b.Heard.Compare(a.Heard) })
	return janitors
}

// askJanitor tries the janitors in turn.
func askJanitor[Req, Res any](ctx context.Context, g *Gateway, call func(apiconnect.JanitorClient, context.Context, Req) (Res, error), req Req) (res Res, err error) {
	if err := g.members.Refresh(ctx); err != nil {
		return res, err
	}
	err = api.Errorf(api.Unavailable, "no janitor is running")
	for _, s := range g.janitors() {
		if res, err = call(g.dialer.Janitor(s.Address), ctx, req); api.KindOf(err) != api.Unavailable {
			break
		}
	}
	return res, err
}

// Collect implements Yard.
func (g *Gateway) Collect(ctx context.Context, req *api.CollectRequest) (*api.CollectResponse, error) {
	switch {
	case req.Hold && req.Release:
		return nil, invalid("ask for either a hold or a release")
	case req.Hold, req.Release:
		_, err := g.onceDone(ctx, "hold collection", strconv.FormatBool(req.Hold), req.Key, func(once string) error {
			return g.ledger.HoldCollection(ctx, req.Hold, once)
		})
		if err == nil && req.Hold {
			waiting, cancel := context.WithTimeout(ctx, holdPatience)
			defer cancel()
			for _, s := range g.janitors() {
				_, _ = g.dialer.Janitor(s.Address).Collect(waiting, req) // one that is down or stuck must not keep the hold from the operator
			}
		}
		return &api.CollectResponse{Held: req.Hold}, err
	}
	return askJanitor(ctx, g, apiconnect.JanitorClient.Collect, req)
}

// Fsck implements Yard.
func (g *Gateway) Fsck(ctx context.Context, req *api.FsckRequest) (*api.FsckResponse, error) {
	return askJanitor(ctx, g, apiconnect.JanitorClient.Fsck, req)
}

// Diff implements Yard.
func (g *Gateway) Diff(ctx context.Context, req *api.DiffRequest, out *connect.ServerStream[api.DiffResponse]) error {
	stream, err := askJanitor(ctx, g, apiconnect.JanitorClient.Diff, req)
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
		if err := out.Send(stream.Msg()); err != nil {
			return err
		}
	}
	return stream.Err()
}
