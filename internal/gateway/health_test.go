package gateway

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
)

// OP-9.
func TestAGatewayWithNoJanitorIsNotHealthy(t *testing.T) {
	y := newYard(t)
	if y.gateway.Healthy() == nil || y.gateway.Ready() != nil {
		t.Errorf("it is healthy: %v; ready: %v", y.gateway.Healthy(), y.gateway.Ready())
	}
	must(y.ledger.Register(t.Context(), ledger.Member{Name: "j", Role: ledger.Janitor}))
	await(func() bool { return y.gateway.Healthy() == nil })
}

// OP-14.
func TestAHostThatRenewsAndCannotBeReachedIsAProblem(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	host := must(y.ledger.Register(ctx, ledger.Member{Name: "far", Role: ledger.Host, Address: y.serve(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))}))
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		must(0, y.ledger.Renew(ctx, host, nil))
		problems := strings.Join(must(y.Status(ctx, true)).Problems, "; ")
		if strings.Contains(problems, "host far: the gateway cannot reach it") {
			return
		}
		if time.Since(began) > 30*time.Second {
			t.Fatalf("the problems are %q", problems)
		}
	}
}
