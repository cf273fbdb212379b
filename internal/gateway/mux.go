package gateway

import (
	"net/http"

	"github.com/forkyard/forkyard/internal/gateway/e2b"
	"github.com/forkyard/forkyard/internal/wire/mux"
)

// multiplexed lets a client make its calls over one connection. That may be silent for any time, as a trainer may block its event loop.
func (g *Gateway) multiplexed(handler http.Handler) http.Handler {
	return mux.Server{
		Handler: handler,
		Offered: func(r *http.Request) bool { return !e2b.ForSandbox(r) },
		Admit:   g.guard,
	}
}
