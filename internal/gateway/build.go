package gateway

import (
	"cmp"
	"context"
	"io"
	"strings"
	"sync"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/builder"
)

// BuildImage implements Yard. The build ends if its caller goes.
func (g *Gateway) BuildImage(ctx context.Context, in *connect.ClientStream[api.BuildImageRequest]) (*api.Image, error) {
	if !in.Receive() {
		return nil, cmp.Or(in.Err(), invalid("the image has no name"))
	}
	req := in.Msg()
	if err := checkNetwork(req.Network); err != nil {
		return nil, err
	}
	return g.putImage(ctx, req.Name, req.Key, req.Repeat, func(once string) (*api.Image, error) {
		ctx, cancel := untilSpent(ctx, g.ledger, once, ticketLife)
		defer cancel()
		image, err := g.build(ctx, in, once)
		return image, unlessCut(in, err)
	})
}

func (g *Gateway) build(ctx context.Context, in *connect.ClientStream[api.BuildImageRequest], once string) (*api.Image, error) {
	req := in.Msg()
	dockerfile := cmp.Or(string(req.RawDockerfile), req.Dockerfile)
	archive := &contextReader{in: in, unread: req.Tar}
	files, err := builder.ContextFromTar(ctx, archive, dockerfile)
	if err != nil {
		return nil, err
	}
	defer files.Close()
	// An HTTP/1.1 server notices that its caller has gone only once it has read the whole request.
	if _, err := io.Copy(io.Discard, archive); err != nil {
		return nil, err
	}

	log := &logTail{}
	layer, err := g.builder.Build(ctx, builder.Request{
		Dockerfile: dockerfile, Context: files, Args: req.Args, Target: req.Target,
		NoCache: req.NoCache, Network: req.Network, Log: log,
	})
	if err != nil {
		failure := api.FailureOf(err)
		failure.Message += "\n" + strings.ToValidUTF8(log.String(), "\uFFFD")
		return nil, failure.Err()
	}
	return g.nameImage(ctx, &api.NameImageRequest{Name: req.Name, Snapshot: layer.Snapshot()}, once)
}

// contextReader reads the tar in a stream of requests.
type contextReader struct {
	in     *connect.ClientStream[api.BuildImageRequest]
	unread []byte
}

func (r *contextReader) Read(p []byte) (int, error) {
	for len(r.unread) == 0 {
		if !r.in.Receive() {
			return 0, cmp.Or(r.in.Err(), io.EOF)
		}
		r.unread = r.in.Msg().Tar
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

// logTail keeps the end of a build's output, for its error.
type logTail struct {
	mu   sync.Mutex
	text []byte
}

func (l *logTail) Write(p []byte) (int, error) {
	const kept = 4 << 10
	l.mu.Lock()
	defer l.mu.Unlock()
	l.text = append(l.text, p...)
	l.text = l.text[max(0, len(l.text)-kept):]
	return len(p), nil
}

func (l *logTail) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return string(l.text)
}
