package janitor

import (
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// haunted lists the first pack that is deleted until that name is written again, as Ceph can.
type haunted struct {
	*bucket
	first sync.Once
	ghost sync.Map
}

func (h *haunted) Delete(ctx context.Context, name string) error {
	if strings.HasPrefix(name, pack.Prefix) {
		h.first.Do(func() { h.ghost.Store(name, nil) })
	}
	return h.bucket.Delete(ctx, name)
}

func (h *haunted) Put(ctx context.Context, name string, data []byte) error {
	h.ghost.Delete(name)
	return h.bucket.Put(ctx, name, data)
}

func (h *haunted) List(ctx context.Context, prefix string, fn func(blob.Info) error) error {
	for name := range h.ghost.Range {
		if name := name.(string); strings.HasPrefix(name, prefix) {
			if err := fn(blob.Info{Name: name, Size: 1}); err != nil {
				return err
			}
		}
	}
	return h.bucket.List(ctx, prefix, fn)
}

func TestAPackThatStaysListedIsRemoved(t *testing.T) {
	y := newYard(t, realEtcd(t), &haunted{bucket: newBucket()})
	y.remove(y.snapshot("gone", y.image, map[string][]byte{"file": noise(1, 10<<10)}))
	y.settle()
}
