package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// Everything here is answered from what the gateway already knows, so none of it waits for etcd or the store.

// The health of a service, as StatusResponse gives it.
const (
	reachable   = "ok"
	unreachable = "unreachable"
	unknown     = "unknown"
)

// etcdHealth goes by the gateway's own reads, of which there are two a second.
func (g *Gateway) etcdHealth() string {
	if g.ledger.Silence() > lostAfter {
		return unreachable
	}
	return reachable
}

// liveJanitors are those that renew. The last to crash stays in etcd, as none is left to give it up.
func (g *Gateway) liveJanitors() []ledger.Status {
	return slices.DeleteFunc(slices.Clone(g.members.List()), func(s ledger.Status) bool {
		return s.Role != ledger.Janitor || g.state(s) != "live" || s.Level < g.ledger.Level()
	})
}

// storeHealth goes by the janitors' probes, which reach the gateway through etcd.
func (g *Gateway) storeHealth() string {
	janitors := g.liveJanitors()
	switch {
	case g.etcdHealth() != reachable || len(janitors) == 0:
		return unknown
	case !slices.ContainsFunc(janitors, func(s ledger.Status) bool { return !s.Load.GetStranded() }):
		return unreachable
	}
	return reachable
}

// hostStatuses lists the hosts' incarnations as last seen, and the hosts that have died and not come back.
func (g *Gateway) hostStatuses(hosts []ledger.Status) (all []*api.HostStatus) {
	for _, s := range hosts {
		all = append(all, &api.HostStatus{
			Name: s.Name, Incarnation: string(s.ID), State: g.state(s), Cores: s.Cores, Cpu: s.Class, Load: g.loadOf(s), Version: s.Version,
		})
	}
	for _, name := range g.members.Missing() {
		all = append(all, &api.HostStatus{Name: name, State: "dead"})
	}
	return all
}

func (g *Gateway) lastSeenHosts() []ledger.Status {
	return slices.DeleteFunc(slices.Clone(g.members.List()), func(s ledger.Status) bool { return s.Role != ledger.Host })
}

// statusWithoutEtcd is what can be said while etcd is away.
func (g *Gateway) statusWithoutEtcd() *api.StatusResponse {
	res := &api.StatusResponse{Cluster: g.ledger.ClusterID(), Etcd: unreachable, Store: unknown, Hosts: g.hostStatuses(g.lastSeenHosts())}
	for _, host := range res.Hosts {
		host.State = unknown
	}
	res.Problems = []string{fmt.Sprintf("the gateway cannot reach etcd, and shows the hosts as they were %v ago",
		time.Since(g.members.Refreshed()).Round(time.Second))}
	if g.wrongCluster.Load() {
		res.Problems = []string{errWrongCluster.Error()}
	}
	return res
}

// problemsOf says in sentences what an operator should look at.
func problemsOf(res *api.StatusResponse) (problems []string) {
	if res.Janitors == 0 {
		problems = append(problems, "no janitor is running, so nothing fails over or is collected")
	}
	if res.Store == unreachable {
		problems = append(problems, "no janitor can reach the store")
	}
	for _, host := range res.Hosts {
		switch host.State {
		case "dead", "silent":
			problems = append(problems, fmt.Sprintf("host %s is %s", host.Name, host.State))
		default:
			for _, problem := range host.Load.GetProblems() {
				problems = append(problems, fmt.Sprintf("host %s: %s", host.Name, problem))
			}
		}
	}
	return problems
}

// Ready fails while the gateway cannot reach etcd, or any of several hosts that can. Clients are then better off with another.
func (g *Gateway) Ready() error { return g.contact.spell.Load().check() }

// Healthy fails while the gateway is not Ready, etcd takes no writes, or no janitor reaches the store.
func (g *Gateway) Healthy() error {
	if err := cmp.Or(g.Ready(), g.ledger.Space.CheckQuota()); err != nil {
		return err
	}
	if len(g.liveJanitors()) == 0 {
		return errors.New("no janitor is running")
	}
	if g.storeHealth() == unreachable {
		return errors.New("no janitor can reach the store")
	}
	if !slices.ContainsFunc(g.liveJanitors(), mayHaveTheStore) {
		return errors.New("every janitor that reaches a store has the wrong store")
	}
	return nil
}

// mayHaveTheStore goes by a janitor's problems, in which every build has the same words for a wrong store.
func mayHaveTheStore(janitor ledger.Status) bool {
	return !janitor.Load.GetStranded() && !slices.ContainsFunc(janitor.Load.GetProblems(), func(problem string) bool {
		return strings.HasPrefix(problem, ledger.ErrWrongStore.Error())
	})
}

// serveHealth asks for no key, so it counts hosts and does not name them.
func (g *Gateway) serveHealth(w http.ResponseWriter, _ *http.Request) {
	var dead, troubled int
	for _, host := range g.hostStatuses(g.lastSeenHosts()) {
		if host.State == "dead" || host.State == "silent" {
			dead++
		} else if len(host.Load.GetProblems()) > 0 {
			troubled++
		}
	}
	verdict, code := "ok", http.StatusOK
	if err := g.Healthy(); err != nil {
		verdict, code = err.Error(), http.StatusServiceUnavailable
	}
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.WriteHeader(code)
	fmt.Fprintf(w, "%s\netcd: %s\nstore: %s\nhosts dead or silent: %d\nhosts stalled or with another problem: %d\n",
		strings.TrimSpace(verdict), g.etcdHealth(), g.storeHealth(), dead, troubled)
}

// ForgetHost implements Yard.
func (g *Gateway) ForgetHost(ctx context.Context, req *api.GetRequest) (*api.Empty, error) {
	if req.Id == "" || len(req.Id) > maxKeySize {
		return nil, invalid("name the host to forget")
	}
	return g.onceDone(ctx, "forget host", req.Id, req.Key, func(once string) error {
		if _, err := g.hosts(ctx, req.Id); err == nil {
			return invalid("host %s is still running, or has not yet been fenced", req.Id)
		} else if api.KindOf(err) != api.NotFound {
			return err
		}
		return g.ledger.ForgetHost(ctx, req.Id, once)
	})
}
