package blob

import (
	"errors"
	"sync"
	"time"
)

// MinIO answers a read of a block that has rotted as it does any other, and then hangs up where that block begins. The reader of
// any sound chunk in the same request waits too. So a call ends well before CallTimeout if its replies keep ending at one place.

// errCutShort is an endpoint's answer. It is no proof of damage, so those who can wait try again.
var errCutShort = errors.New("the store keeps hanging up at one place in its reply, as MinIO does where its disk is damaged")

// A cutReply is the failure of a body after that many bytes.
type cutReply struct {
	error
	at int
}

func (c cutReply) Unwrap() error { return c.error }

// cutReplies follows the tries of one call.
type cutReplies struct {
	mu sync.Mutex
	// Every try since then has been cut off, and none beyond that byte.
	since time.Time
	at    int
}

// judge takes a try's error, and returns it or errCutShort.
func (c *cutReplies) judge(err error) error {
	if err == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch cut, isCut := errors.AsType[cutReply](err); {
	case !isCut:
		c.since = time.Time{}
	case c.since.IsZero() || cut.at > c.at:
		c.since, c.at = time.Now(), cut.at
	case time.Since(c.since) >= muteAfter:
		return errCutShort
	}
	return err
}
