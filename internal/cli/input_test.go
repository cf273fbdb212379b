package cli_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/test/clustertest"
)

// TestInputThatIsRefusedEndsTheCall is CI-11. The key stops working once the command has begun.
func TestInputThatIsRefusedEndsTheCall(t *testing.T) {
	cluster := clustertest.Start(t)
	gateway, err := url.Parse(cluster.URL)
	if err != nil {
		t.Fatal(err)
	}
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	proxy := httptest.NewUnstartedServer(&httputil.ReverseProxy{
		Transport: &http.Transport{Protocols: protocols}, FlushInterval: -1,
		Rewrite: func(r *httputil.ProxyRequest) {
			if r.SetURL(gateway); r.In.URL.Path == apiconnect.GuestInputProcedure {
				r.Out.Header.Set(api.KeyHeader, "revoked")
			}
		},
	})
	proxy.Config.Protocols = protocols
	proxy.Start()
	defer proxy.Close()

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	box, err := cluster.Command(ctx, "create", "base").Output()
	if err != nil {
		t.Fatal(err)
	}
	cmd := cluster.Command(ctx, "exec", "--timeout=30s", strings.TrimSpace(string(box)), "--", "cat")
	cmd.Env, cmd.Stdin = append(cmd.Env, "FORKYARD_URL="+proxy.URL), strings.NewReader("input")
	if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != 125 || !strings.Contains(string(out), "key is missing or wrong") {
		t.Fatalf("it ended with %v: %s", cmd.ProcessState, out)
	}
}
