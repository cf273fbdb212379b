package host

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/forkyard/forkyard/internal/store/blob"
)

// failingWrites gives err for every put, unless it is nil.
type failingWrites struct {
	blob.Store
	err error
}

func (s *failingWrites) Put(ctx context.Context, name string, data []byte) error {
	if s.err != nil {
		return fmt.Errorf("put %s: %w", name, s.err)
	}
	return s.Store.Put(ctx, name, data)
}

func TestADeniedWriteStrandsAHostUntilOneIsTaken(t *testing.T) {
	dir, err := blob.Open(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	store := &failingWrites{Store: dir}
	h := &Host{life: t.Context(), config: Config{Store: store}}
	for _, step := range []struct {
		err      error
		stranded bool
	}{
		{context.DeadlineExceeded, false},
		{minio.ErrorResponse{StatusCode: http.StatusForbidden}, true},
		{context.DeadlineExceeded, true},
		{nil, false},
	} {
		store.err = step.err
		if h.probeWrites(); h.stranded() != step.stranded {
			t.Errorf("after a write that gave %v, stranded is %v", step.err, !step.stranded)
		}
	}
	if left, err := blob.Names(t.Context(), dir, ""); len(left) > 0 || err != nil {
		t.Errorf("the probe has left %v: %v", left, err)
	}
}
