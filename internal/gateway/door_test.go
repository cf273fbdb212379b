package gateway

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/bubble"
	"github.com/forkyard/forkyard/internal/wire"
)

// LD-6
func TestWritesThatWaitForTheirSandboxGiveWayOnlyToOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var read, cut atomic.Int64
		door := chargeBodies(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			read.Add(1)
			<-r.Context().Done()
			if api.FailureOf(orCrowded(r.Context(), r.Context().Err())).RetryAfter != nil {
				cut.Add(1)
			}
		}))
		var calls sync.WaitGroup
		defer calls.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		write := func() {
			r := httptest.NewRequestWithContext(ctx, http.MethodPost, apiconnect.GuestWriteFileProcedure, bytes.NewReader(make([]byte, 2*freeBody)))
			r.ContentLength = wire.MaxMessage
			calls.Go(func() { door.ServeHTTP(httptest.NewRecorder(), r) })
		}
		const fit = bodyPool / wire.MaxMessage
		for range fit {
			write()
		}
		if time.Sleep(time.Hour + time.Millisecond); cut.Load() > 0 {
			t.Error("a write was cut while none waited")
		}
		write()
		if time.Sleep(time.Millisecond); read.Load() != fit {
			t.Errorf("%d bodies have been read, and %d fit", read.Load(), fit)
		}
		if time.Sleep(bodyPatience); read.Load() != fit+1 || cut.Load() == 0 {
			t.Errorf("%d bodies have been read, and %d calls cut", read.Load(), cut.Load())
		}
	})
}
