package gateway

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/knownbug"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/wire"
)

// An emptyHost answers as one does that has started in a new directory.
type emptyHost struct {
	apiconnect.UnimplementedHostHandler
}

func (emptyHost) ListPastLogs(_ context.Context, req *api.PastLogsRequest) (*api.PastLogs, error) {
	return &api.PastLogs{Accounts: req.Accounts}, nil
}

func TestAReportNamesAHostThatIsBackWithoutItsLogs(t *testing.T) {
	if knownbug.Shows(t, "UOP-3", `no gap names the host once it is back`) {
		return
	}
	y, ctx := newYard(t), t.Context()
	named := func() bool {
		must(0, y.gateway.members.Refresh(ctx))
		return slices.ContainsFunc(must(y.Yard.GetReport(ctx, &api.ReportRequest{})).Gaps, func(gap string) bool {
			return strings.Contains(gap, " on replaced ")
		})
	}
	_, handler := apiconnect.NewHostHandler(emptyHost{}, wire.HandlerOptions(ledger.FailureOf))
	host := ledger.Member{Name: "replaced", Role: ledger.Host, Address: y.serve(handler)}
	must(0, must(y.ledger.Register(ctx, host)).Depart(ctx, y.ledger))
	if !named() {
		t.Fatal("no gap names the host while it is away")
	}
	back := must(y.ledger.Register(ctx, host))
	must(0, y.ledger.Renew(ctx, back, nil))
	go y.ledger.KeepRenewing(ctx, back, func() (*api.Load, func(error)) { return nil, func(error) {} })
	if !named() {
		t.Error("no gap names the host once it is back")
	}
}
