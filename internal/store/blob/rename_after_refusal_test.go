package blob

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/forkyard/forkyard/internal/bubble"
)

// GRD-3: a write that had waited for the throttle, or had failed once, never got a new name.
func TestAWriteThatWasHeldBackStillGetsANewName(t *testing.T) {
	slowDown := minio.ErrorResponse{StatusCode: http.StatusServiceUnavailable, Code: "SlowDown"}
	for name, c := range map[string]struct {
		earlier, own error
		refusals     int
		renamed      bool
	}{
		"after another's refusal": {earlier: slowDown, renamed: true},
		"after its own":           {own: slowDown, refusals: 1, renamed: true},
		"after a failure":         {own: errors.New("reset"), refusals: 1, renamed: true},
		"but not while refused":   {own: slowDown, refusals: 1 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				es, p, renamed := &endpoints{all: []*endpoint{{}}}, newPace(time.Minute), false
				p.throttle.note(time.Now(), c.earlier)
				_ = new(Renames).Watch(ctx, 1<<20, func() { renamed = true }, func(ctx context.Context) error {
					_, err := call(ctx, es, p, 1<<20, func(ctx context.Context, _ *minio.Core) (bool, error) {
						if c.refusals > 0 {
							c.refusals--
							return false, c.own
						}
						<-ctx.Done()
						return false, ctx.Err()
					})
					return err
				})
				if renamed != c.renamed {
					t.Errorf("it got a new name: %v", renamed)
				}
				time.Sleep(2 * throttleIdle)
			})
		})
	}
}
