package gateway

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
)

const (
	// maxLargeReads is how many reads of over freeBody may be open at hosts. Each may be several MiB ahead of its caller.
	maxLargeReads = 64
	// readPatience is how long another waits for one of those to end.
	readPatience = time.Minute
)

// readSlots has an element for each.
type readSlots chan struct{}

func (s readSlots) release() { <-s }

func (s readSlots) take(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	case <-time.After(readPatience):
		return tryLater()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// read passes on a host's answers. While no slot is free it first tries up to freeBody, so that large reads hold up no small one.
func (s readSlots) read(ctx context.Context, p *peer, req *api.ReadFileRequest, send func(*api.ReadFileResponse) error) error {
	select {
	case s <- struct{}{}:
	default:
		if done, err := readIfSmall(ctx, p, req, send); done || err != nil {
			return err
		}
		if err := s.take(ctx); err != nil {
			return err
		}
	}
	defer s.release()
	return readFrom(ctx, p, req, send)
}

func readFrom(ctx context.Context, p *peer, req *api.ReadFileRequest, send func(*api.ReadFileResponse) error) error {
	stream, err := p.guest.ReadFile(ctx, req)
	if err != nil {
		return err
	}
	return relay(p, stream, send)
}

func readIfSmall(ctx context.Context, p *peer, req *api.ReadFileRequest, send func(*api.ReadFileResponse) error) (done bool, err error) {
	short := proto.CloneOf(req)
	if short.Length == 0 || short.Length > freeBody {
		short.Length = freeBody + 1
	}
	var answers []*api.ReadFileResponse
	var size int
	err = readFrom(ctx, p, short, func(res *api.ReadFileResponse) error {
		answers, size = append(answers, res), size+len(res.Data)
		return nil
	})
	if size > freeBody {
		return false, err
	}
	for i := 0; i < len(answers) && err == nil; i++ {
		err = send(answers[i])
	}
	return true, err
}
