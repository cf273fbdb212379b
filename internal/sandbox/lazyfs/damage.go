package lazyfs

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/chunk"
)

// The kernel tells the client only EIO. So the server notes, for each of the client's threads, the damage that it last met.

type damage struct {
	at      time.Duration
	message string
}

// A DamageQuery asks what a thread has met since then.
type DamageQuery struct {
	Thread uint32
	Since  time.Duration
}

// uptime is a clock that both processes share.
func uptime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // cannot fail for this clock
	return time.Duration(now.Nano())
}

func (c *controller) Damage(query DamageQuery, message *string) error {
	if met, ok := c.damage.LoadAndDelete(query.Thread); ok && met.(damage).at >= query.Since {
		*message = met.(damage).message
	}
	return nil
}

// Explain runs use. If that gets EIO from data that is missing or damaged, by whatever path, it returns chunk.ErrCorrupt.
func (c *Client) Explain(ctx context.Context, use func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	query := DamageQuery{uint32(unix.Gettid()), uptime()}
	err := use()
	var message string
	if errors.Is(err, unix.EIO) && c.call(ctx, "Control.Damage", query, &message) == nil && message != "" {
		return fmt.Errorf("%w: %s", chunk.ErrCorrupt, message)
	}
	return err
}
