package gateway

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/wire"
)

// OPS-3: it passed a part of the sums off as the whole.
func TestAReportNamesTheHostsThatHaveGone(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	dead := must(y.ledger.Register(ctx, ledger.Member{Name: "dead", Role: ledger.Host}))
	stopped := must(y.ledger.Register(ctx, ledger.Member{Name: "stopped", Role: ledger.Host}))
	members := y.ledger.NewMembers()
	status := func() ledger.Status {
		must(0, members.Refresh(ctx))
		s, _ := members.Get(dead.ID)
		return s
	}
	must(0, y.ledger.MarkDead(ctx, status()))
	must(0, y.ledger.Fence(ctx, status()))
	must(0, stopped.Depart(ctx, y.ledger))
	must(0, y.gateway.members.Refresh(ctx))
	gaps := must(y.Yard.GetReport(ctx, &api.ReportRequest{})).Gaps
	for _, name := range []string{"dead", "stopped"} {
		if !slices.ContainsFunc(gaps, func(gap string) bool { return strings.Contains(gap, " on "+name+" ") }) {
			t.Errorf("%s is not among the gaps: %v", name, gaps)
		}
	}
}

// OPS-7: it counted as "ok", so no alert could show a preemption's losses.
func TestABatchCountsAsItsWorstOutcome(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	box := must(y.save(&ledger.Snapshot{ID: "s"}).Fork(ctx, 1, client.Options{Host: "a"}))[0]
	must(0, y.ledger.Retire(ctx, y.hosts["a"].self.ID))
	must(0, y.gateway.members.Refresh(ctx))
	if _, err := y.Park(ctx, client.Batch{Sandboxes: []*client.Sandbox{box}}); api.KindOf(err) != api.SandboxLost {
		t.Fatal(err)
	}
	page := httptest.NewRecorder()
	wire.Metrics().ServeHTTP(page, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	if !strings.Contains(page.Body.String(), `forkyard_call_seconds_count{call="Park",outcome="sandbox_lost"}`) {
		t.Error("no series counts the loss")
	}
}
