package images

import "sync"

// A loop device has 128 requests, and keeps none for writes. Once reads of originals have taken them all, that image's
// write-back waits for those originals too, and the server never hears of it. See journal/bugs/clone-reads-block-write-back.md.

// An image is crowded from when that many reads of originals are waiting until none is.
const crowdedAt = 64

// crowding counts the images that are crowded.
type crowding struct {
	mu      sync.Mutex
	changed sync.Cond
	waiting map[*image]int
	crowded map[*image]bool
}

func newCrowding() *crowding {
	c := &crowding{waiting: map[*image]int{}, crowded: map[*image]bool{}}
	c.changed.L = &c.mu
	return c
}

// add counts reads that begin or end.
func (c *crowding) add(im *image, reads int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	was := len(c.crowded)
	switch c.waiting[im] += reads; c.waiting[im] {
	case 0:
		delete(c.waiting, im)
		delete(c.crowded, im)
	case crowdedAt:
		c.crowded[im] = true
	}
	if len(c.crowded) != was {
		c.changed.Broadcast()
	}
}

func (c *controller) AwaitCrowded(crowded bool, _ *struct{}) error {
	counts := c.readers.crowding
	counts.mu.Lock()
	defer counts.mu.Unlock()
	for (len(counts.crowded) > 0) != crowded {
		counts.changed.Wait()
	}
	return nil
}

// AwaitCrowded returns once some image's write-back may have to wait for originals, or with false once none's may.
// It fails when the server has ended, or the client is closed.
func (c *Client) AwaitCrowded(crowded bool) error {
	return c.rpc.Call("Images.AwaitCrowded", crowded, &struct{}{})
}
