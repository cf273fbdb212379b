package blob

import (
	"context"
	"errors"
	"time"
)

// ProbeTimeout is how long a store may leave a probe unanswered before it counts as unreachable.
const ProbeTimeout = 10 * time.Second

// Probe returns nil if the store answers. It asks for an object that never exists.
func Probe(ctx context.Context, store Store) error {
	ctx, cancel := context.WithTimeout(ctx, ProbeTimeout)
	defer cancel()
	if _, err := store.Get(ctx, "probe", 0, 1); !errors.Is(err, ErrNotFound) {
		return err
	}
	return nil
}
