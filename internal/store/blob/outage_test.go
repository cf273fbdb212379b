package blob

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/forkyard/forkyard/internal/bubble"
)

// Every try fails after a second. Then the endpoint that is asked first says nothing, and the others answer.
func TestAHedgeIsLeftAfterAnOutage(t *testing.T) {
	for range 20 { // endpoints are picked at random
		bubble.Test(t, func(t *testing.T) {
			es := &endpoints{all: []*endpoint{{client: &minio.Core{}}, {client: &minio.Core{}}, {client: &minio.Core{}}}}
			var silent atomic.Pointer[minio.Core]
			back := time.Now().Add(time.Minute)
			_, err := call(t.Context(), es, newPace(200*time.Millisecond), 4<<20, func(ctx context.Context, c *minio.Core) (bool, error) {
				if time.Now().Before(back) {
					time.Sleep(1100 * time.Millisecond)
					return false, errors.New("reset")
				} else if silent.CompareAndSwap(nil, c) || silent.Load() == c {
					<-ctx.Done()
				}
				return true, ctx.Err()
			})
			if took := time.Since(back); err != nil || took > 10*time.Second {
				t.Errorf("the call ended %v after the outage, with %v", took, err)
			}
			time.Sleep(time.Minute) // for a try that is still asleep
		})
	}
}

// Every try hangs during the outage. After it all endpoints but one say nothing.
func TestTwoSilentEndpointsDoNotHoldACall(t *testing.T) {
	for range 40 { // endpoints are picked at random
		bubble.Test(t, func(t *testing.T) {
			es := &endpoints{all: []*endpoint{{client: &minio.Core{}}, {client: &minio.Core{}}, {client: &minio.Core{}}}}
			back := time.Now().Add(time.Minute)
			_, err := call(t.Context(), es, newPace(200*time.Millisecond), 4<<20, func(ctx context.Context, c *minio.Core) (bool, error) {
				if time.Now().Before(back) || c != es.all[0].client {
					<-ctx.Done()
				}
				return true, ctx.Err()
			})
			if took := time.Since(back); err != nil || took > 20*time.Second {
				t.Errorf("the call ended %v after the outage, with %v", took, err)
			}
		})
	}
}
