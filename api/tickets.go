package api

import "connectrpc.com/connect"

// A ticket dates one attempt of a call, so that a gateway can refuse a delayed retry whose idempotency key may have been
// forgotten. docs/retries.md has the protocol.
const (
	// TicketHeader has the gateway's present ticket in a reply, and the client's latest one in a request. Of two tickets, the one that sorts last is the later.
	TicketHeader = "Forkyard-Ticket"
	// StaleTicketHeader says that the attempt did nothing, because its ticket was too old. Its value is the ticket to send it again with.
	StaleTicketHeader = "Forkyard-Stale-Ticket"
	// NoTicket is what a client sends before it has had any reply.
	NoTicket = "0"
)

// StaleTicket returns the error that goes with StaleTicketHeader. It is Unavailable, but has the HTTP status 400, as a
// load balancer would take many replies of 503 for a gateway that has failed.
func StaleTicket() error {
	failure := &Failure{Kind: Unavailable, Message: "the request's ticket is too old, so it may be a delayed retry of a call that has been answered"}
	return failure.errWithCode(connect.CodeFailedPrecondition)
}
