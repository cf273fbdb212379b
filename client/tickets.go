package client

import (
	"cmp"
	"net/http"
	"net/url"
	"strings"
	"sync"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
)

// mostRenewals bounds how often one attempt is sent again with a new ticket. It may need one for its age and one for a pause.
// After that, the refusal reaches the caller as Unavailable.
const mostRenewals = 3

// A wallet has the latest ticket that any gateway has given. api.TicketHeader says what tickets are for.
type wallet struct {
	mu     sync.Mutex
	ticket string
}

func (w *wallet) latest() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return cmp.Or(w.ticket, api.NoTicket)
}

// offer keeps a ticket unless the wallet has a later one.
func (w *wallet) offer(ticket string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ticket = max(w.ticket, ticket)
}

// replace is for the ticket that comes with a refusal. The refused one may sort later, if it is from before a restore.
func (w *wallet) replace(refused, renewal string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ticket == refused {
		w.ticket = renewal
	}
	w.ticket = max(w.ticket, renewal)
}

// readiness is a request that any gateway answers at once, with a ticket.
func readiness(gateway url.URL) *http.Request {
	gateway.Path += "/readyz"
	return &http.Request{Method: http.MethodHead, URL: &gateway, Header: http.Header{}}
}

// sendDated sends req with a ticket, and sends it again if the gateway says that the ticket is too old.
func (g *gateway) sendDated(req *http.Request) (*http.Response, error) {
	// An empty request has no key. A connection to a port is never repeated once it has been answered.
	if req.ContentLength == 0 || strings.HasSuffix(req.URL.Path, apiconnect.GuestDialProcedure) {
		return g.send(req)
	}
	isUpload := req.GetBody == nil
	if isUpload { // its body cannot be sent twice, so it gets a new ticket first
		res, err := g.send(readiness(*g.url).WithContext(req.Context()))
		if err != nil {
			closeBody(req)
			return nil, err
		}
		_ = res.Body.Close()
	}
	wallet, ticket := &g.pool.wallet, ""
	for renewals := 0; ; renewals++ {
		conn, err := g.connect(req)
		if err != nil {
			return nil, err
		}
		ticket = cmp.Or(ticket, wallet.latest()) // a new connection has brought one
		req.Header.Set(api.TicketHeader, ticket)
		res, err := g.sendOn(conn, req)
		if err != nil {
			return nil, err
		}
		renewal := res.Header.Get(api.StaleTicketHeader)
		if renewal == "" {
			return res, nil
		}
		wallet.replace(ticket, renewal)
		if isUpload || renewals == mostRenewals {
			return res, nil
		}
		_ = res.Body.Close()
		req, ticket = req.Clone(req.Context()), renewal
		if req.Body, err = req.GetBody(); err != nil {
			return nil, err
		}
	}
}
