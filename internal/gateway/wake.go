package gateway

import (
	"context"
	"net/url"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// resumeRoundFor returns the round that carries out a Resume.
func (g *Gateway) resumeRoundFor(req *api.BatchRequest) round {
	if req.AsACall {
		return g.wakeRound
	}
	return ordering(holds{g}.end, g.resumeRound)
}

// wakeRound resumes sandboxes as calls to them would. The host decides, as it claims each, that it is neither held nor lost.
func (g *Gateway) wakeRound(ctx context.Context, req *api.BatchRequest, records []*ledger.Sandbox, report report) {
	deadline := time.Now().Add(req.Queue.AsDuration())
	var all errgroup.Group
	all.SetLimit(fanOut)
	for _, record := range records {
		all.Go(func() error {
			report(g.wake(ctx, record.ID, deadline))
			return nil
		})
	}
	_ = all.Wait() // failures were reported
}

func (g *Gateway) wake(ctx context.Context, id string, deadline time.Time) *api.Outcome {
	record, owner, err := g.locate(ctx, id)
	if err == nil {
		err = record.Check(0)
	}
	switch {
	case err != nil:
		return failed(id, err)
	case owner != nil:
		return &api.Outcome{Id: id, Generation: record.Generation, Host: owner.name}
	case record.OnHold:
		return &api.Outcome{Id: id, Generation: record.Generation}
	}
	return g.resumeGroup(ctx, []*ledger.Sandbox{record}, wish{}, "", false, deadline)[0]
}

// Clients bound a response's headers.
const mostWarnings, longestWarning = 16, 1000

// warnCaller passes a resume's warnings on to the call that has caused it. A stream's headers may have gone by then.
func warnCaller(ctx context.Context, outcome *api.Outcome) {
	call, ok := connect.CallInfoForHandlerContext(ctx)
	if !ok {
		return
	}
	for _, text := range outcome.Warnings[:min(len(outcome.Warnings), mostWarnings)] {
		text = strings.ToValidUTF8(text[:min(len(text), longestWarning)], "")
		call.ResponseTrailer().Add(api.WarningTrailer, url.Values{outcome.Id: {text}}.Encode())
	}
}
