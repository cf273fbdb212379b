package blob

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/minio/minio-go/v7"
)

// A read that is silent at an endpoint which answers for other names is probably queued at a slow disk. Every endpoint would send
// its repeat there, and the disk also serves a read that was given up. So such a try outlasts its timeout. See journal/slow-disk.md.
const (
	// A try's endpoint is checked after a silence of pingAfter, and then every pingEvery, which is under muteAfter.
	pingAfter, pingEvery = time.Second, 3 * time.Second
	// Each of the pings has a new name, as one may lie on that disk too.
	pings, pingTimeout = 2, time.Second
)

// whileQueued returns once e stops answering, or the try there has been silent for most. That is for a try that was lost after all.
func (es *endpoints) whileQueued(ctx context.Context, e *endpoint, try *Progress, most time.Duration) {
	for wait := pingAfter; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
		switch silence := try.Silence(); {
		case silence < pingAfter:
			wait = pingAfter - silence
		case silence >= most || !es.answers(e):
			return
		default:
			wait = pingEvery
		}
	}
}

// answers pings e, unless it has just answered somebody.
func (es *endpoints) answers(e *endpoint) bool {
	heard := func() bool { return es.silence(e) < pingAfter }
	_, _, _ = e.pinging.Do("", func() (any, error) {
		for i := 0; i < pings && !heard(); i++ {
			ctx, cancel := context.WithTimeout(context.Background(), pingTimeout)
			if es.ping(ctx, e.client) {
				es.judge(e, true)
			}
			cancel()
		}
		return nil, nil
	})
	return heard()
}

// ping asks for an object that never exists.
func (s *s3Store) ping(ctx context.Context, c *minio.Core) bool {
	_, _, err := s.read(ctx, c, "ping-"+rand.Text(), 0, 1)
	return errorCode(err) == minio.NoSuchKey && isFinal(err)
}
