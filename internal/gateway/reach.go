package gateway

import (
	"context"
	"net/http"

	"github.com/forkyard/forkyard/api"
)

// serveReach answers as soon as the host to which this gateway sends a sandbox's calls does. A client times that during
// a call, to learn of a delay that no host can count. It reads no record, and no sandbox can make it slow.
func (g *Gateway) serveReach(w http.ResponseWriter, r *http.Request) {
	if p, ok := g.routes.GetIfPresent(r.PathValue("sandbox")); ok {
		// A failure is the call's to report.
		_ = p.do(r.Context(), func(ctx context.Context, p *peer) error {
			_, err := p.host.GetUsage(ctx, &api.Target{})
			return err
		})
	}
	w.WriteHeader(http.StatusNoContent)
}
