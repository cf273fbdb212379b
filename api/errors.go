// Package api is Forkyard's one protobuf API, and the errors that cross it.
package api

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
)

// KeyHeader carries the API key on public calls.
const KeyHeader = "X-API-Key"

// The kinds of Failure, by shorter names. yard.proto says what each means.
const (
	Refused         = Failure_REFUSED
	Unavailable     = Failure_UNAVAILABLE
	SandboxLost     = Failure_SANDBOX_LOST
	NotFound        = Failure_NOT_FOUND
	CommandTimeout  = Failure_COMMAND_TIMEOUT
	OutOfMemory     = Failure_OUT_OF_MEMORY
	Uncapturable    = Failure_UNCAPTURABLE
	Corrupt         = Failure_CORRUPT
	Invalid         = Failure_INVALID
	Unauthenticated = Failure_UNAUTHENTICATED
	LimitExceeded   = Failure_LIMIT_EXCEEDED
	Incompatible    = Failure_INCOMPATIBLE
	AlreadyExists   = Failure_ALREADY_EXISTS
	Moved           = Failure_MOVED
	Interrupted     = Failure_INTERRUPTED
)

var codes = map[Failure_Kind]connect.Code{
	Refused:         connect.CodeResourceExhausted,
	Unavailable:     connect.CodeUnavailable,
	SandboxLost:     connect.CodeAborted,
	NotFound:        connect.CodeNotFound,
	CommandTimeout:  connect.CodeDeadlineExceeded,
	OutOfMemory:     connect.CodeResourceExhausted,
	Uncapturable:    connect.CodeFailedPrecondition,
	Corrupt:         connect.CodeDataLoss,
	Invalid:         connect.CodeInvalidArgument,
	Unauthenticated: connect.CodeUnauthenticated,
	LimitExceeded:   connect.CodeResourceExhausted,
	Incompatible:    connect.CodeFailedPrecondition,
	AlreadyExists:   connect.CodeAlreadyExists,
	Moved:           connect.CodeUnavailable,
	Interrupted:     connect.CodeAborted,
}

// Errorf returns an error of the given kind that keeps its kind on the wire.
func Errorf(kind Failure_Kind, format string, args ...any) error {
	return (&Failure{Kind: kind, Message: valid(fmt.Sprintf(format, args...))}).Err()
}

// Err returns f as an error, or nil if f is nil.
func (f *Failure) Err() error {
	if f == nil {
		return nil
	}
	code, ok := codes[f.Kind]
	if !ok {
		code = connect.CodeUnknown
	}
	return f.errWithCode(code)
}

func (f *Failure) errWithCode(code connect.Code) error {
	err := connect.NewError(code, errors.New(f.Message))
	if detail, derr := connect.NewErrorDetail(f); derr == nil {
		err.AddDetail(detail)
	}
	return err
}

// FailureOf classifies err, or returns nil if err is nil. An error that says
// nothing about itself is Unavailable: its outcome is unknown.
func FailureOf(err error) *Failure {
	if err == nil {
		return nil
	}
	var wire *connect.Error
	if !errors.As(err, &wire) {
		return &Failure{Kind: Unavailable, Message: valid(err.Error())}
	}
	for _, detail := range wire.Details() {
		if value, derr := detail.Value(); derr == nil {
			if f, ok := value.(*Failure); ok {
				return f
			}
		}
	}
	if inner := (*connect.Error)(nil); errors.As(wire.Unwrap(), &inner) { // as from a codec
		return FailureOf(inner)
	}
	kind := Unavailable
	switch wire.Code() {
	case connect.CodeUnauthenticated:
		kind = Unauthenticated
	case connect.CodeResourceExhausted, connect.CodeUnimplemented:
		kind = Invalid // an oversized message or an unknown call
	}
	return &Failure{Kind: kind, Message: wire.Message()}
}

// KindOf returns the kind of err, or zero if err is nil.
func KindOf(err error) Failure_Kind { return FailureOf(err).GetKind() }

// Classify returns an interceptor that gives every handler error a Failure.
func Classify(classify func(error) *Failure) connect.Interceptor { return classifier(classify) }

type classifier func(error) *Failure

func (c classifier) convert(err error) error {
	if err == nil {
		return nil
	}
	return c(err).Err()
}

func (c classifier) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		res, err := next(ctx, req)
		return res, c.convert(err)
	}
}

func (c classifier) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (c classifier) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return c.convert(next(ctx, decodingConn{conn}))
	}
}

// A decodingConn tells a message that can never be decoded from one that was cut off. Connect gives both one code.
type decodingConn struct{ connect.StreamingHandlerConn }

func (c decodingConn) Receive(message any) error {
	err := c.StreamingHandlerConn.Receive(message)
	if errors.Is(err, proto.Error) {
		return Errorf(Invalid, "%s", FailureOf(err).Message)
	}
	return err
}

// valid makes text fit for protobuf. Messages quote names that a sandbox chose, and one bad byte would spoil a whole reply.
func valid(text string) string { return strings.ToValidUTF8(text, "\uFFFD") }

// OlderRelease makes the error of a call that its server does not have Incompatible, and leaves any other as it is.
func OlderRelease(err error) error {
	if err == nil || connect.CodeOf(err) != connect.CodeUnimplemented {
		return err
	}
	return Errorf(Incompatible, "a gateway or the sandbox's host runs an older release, which lacks this call: finish the upgrade, or use that release's client")
}
