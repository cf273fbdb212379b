package gateway

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/builder"
	"github.com/forkyard/forkyard/internal/gateway/compose"
	"github.com/forkyard/forkyard/internal/gateway/docker"
	"github.com/forkyard/forkyard/internal/gateway/e2b"
	"github.com/forkyard/forkyard/internal/wire"
)

// selfPatience outlasts a failover with the default lease, and leaves E2B's SDKs an answer before their own timeout.
const selfPatience = 45 * time.Second

// dockerPatience outlasts an outage of etcd that hosts ride out.
const dockerPatience = 10 * time.Minute

// startE2B makes the E2B, Docker and Compose layers and the image builder. They call the gateway as any client
// does, on a loopback port of their own, so they get the same checks and the same retries.
func (g *Gateway) startE2B(ctx context.Context, keys []string, options e2b.Options) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	key := ""
	if len(keys) > 0 {
		key = keys[0]
	}
	self, err := client.New("http://"+listener.Addr().String(), key, client.WithPatience(selfPatience), client.AcceptInterrupted(), client.UncheckedKeys(), client.WithoutRecovery())
	if err != nil {
		listener.Close()
		return err
	}
	// Docker's clients cannot ask again, and wait for a command's output for as long as it takes.
	strict, err := client.New("http://"+listener.Addr().String(), key, client.WithPatience(dockerPatience), client.UncheckedKeys(), client.WithoutRecovery())
	if err != nil {
		listener.Close()
		return err
	}
	g.builder, g.compose = builder.New(self), compose.New(self)
	g.self, g.docker = self, docker.New(ctx, strict, g.builder, keys, g.ledger.Level)
	g.e2b = e2b.New(ctx, e2b.Config{Client: self, Builder: g.builder, APIKeys: keys, Options: options})
	go func() {
		defer self.Close()
		defer strict.Close()
		// It has no other gateway to turn to, so its calls wait for etcd.
		if err := wire.ServePublic(ctx, listener, nil, g.handler()); err != nil {
			slog.Error("the E2B layer cannot reach its gateway", "error", err)
		}
	}()
	return nil
}

// withE2B gives the E2B layer the paths that mux leaves, and every path of a request for a sandbox's port.
func (g *Gateway) withE2B(mux *http.ServeMux) http.Handler {
	mux.Handle("/", g.e2b)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if e2b.ForSandbox(r) {
			g.e2b.ServeHTTP(w, r)
		} else {
			mux.ServeHTTP(w, r)
		}
	})
}

// Stop comes before the end of the context that New was given. It tells E2B's clients why their commands' streams end,
// and lets hosts see that it is we who cut the connections to sandboxes' ports.
func (g *Gateway) Stop() {
	g.e2b.Stop()
	g.dialer.HangUp()
}
