package client

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/url"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
)

// WithWarnings gives f, in place of slog's default logger, what a pause could not keep as it was. That is told by
// Sandbox.Resume, and by any call that resumes its sandbox. Client.Resume returns it in its outcomes.
func WithWarnings(f func(sandbox, text string)) Option { return func(c *Client) { c.warn = f } }

// A warner is an interceptor that passes on the warnings in answers' trailers.
type warner func(sandbox, text string)

func logWarning(sandbox, text string) { slog.Warn(text, "sandbox", sandbox) }

func (warn warner) read(trailer http.Header) {
	for _, value := range trailer.Values(api.WarningTrailer) {
		warnings, _ := url.ParseQuery(value) // it returns all that it can read
		for sandbox := range warnings {
			warn(sandbox, warnings.Get(sandbox))
		}
	}
}

func (warn warner) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		res, err := next(ctx, req)
		if err == nil {
			warn.read(res.Trailer())
		} else if failed, ok := errors.AsType[*connect.Error](err); ok {
			warn.read(failed.Meta())
		}
		return res, err
	}
}

func (warn warner) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return func(ctx context.Context, spec connect.Spec) connect.StreamingClientConn {
		return &warnedStream{next(ctx, spec), warn}
	}
}

func (warner) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return next
}

type warnedStream struct {
	connect.StreamingClientConn
	// warn is nil once the stream has ended.
	warn warner
}

func (s *warnedStream) Receive(message any) error {
	err := s.StreamingClientConn.Receive(message)
	if err != nil && s.warn != nil {
		s.warn.read(s.ResponseTrailer())
		s.warn = nil
	}
	return err
}
