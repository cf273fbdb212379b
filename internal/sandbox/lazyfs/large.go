package lazyfs

import "github.com/forkyard/forkyard/internal/store/snapshot"

// leastCloned is where a copy begins to cost more than stopping the sandbox for a clone does.
const leastCloned = 16 << 20

// OfferLargeFiles has the copy-up of each large file reported with its Data, and followed by a Fill.
func (c *Client) OfferLargeFiles() error {
	return c.rpc.Call("Control.OfferLargeFiles", true, &struct{}{})
}

func (c *controller) OfferLargeFiles(offer bool, _ *struct{}) error {
	c.offersLarge.Store(offer)
	return nil
}

// isWorthCloning leaves out a file with many holes, which a clone would fill.
func (fs *filesystem) isWorthCloning(e *snapshot.Entry) bool {
	return fs.offersLarge.Load() && e.Nlink <= 1 && e.Data.DataBytes() >= max(leastCloned, e.Data.Size()/8*7)
}
