package process

import (
	"crypto/sha256"
	"fmt"
	"testing"
)

// A thread may be saved inside these, with a frame on its stack, and a save's vDSO jumps into the thunks by their places.
// Never change a hash here: give new code a new address, at a new level.
func TestThePagesOfLevelOneKeepTheirBytes(t *testing.T) {
	for _, c := range []struct{ name, text, hash string }{
		{"the stub for transfers", fmt.Sprintf("%d %d %d %d", stubAddr, redZone, transferFrame, transferStub), "2a3563dc0a0af0b1"},
		{"level 2's stub for streams", fmt.Sprintf("%d %d %d %d", streamAddr, redZone, streamFrame, streamStub), "4a888a234b4f31e4"},
		{"the stub for receiving", fmt.Sprintf("%d %d %d %d", receiveAddr, redZone, receiveFrame, receiveStub), "72da46eb5f2cd346"},
		{"the stub for copy-ups", fmt.Sprintf("%d %d %d %d", shieldAddr, redZone, shieldFrame, shieldStub), "813efb99424a6688"},
		{"the vDSO's thunks", fmt.Sprint(thunkMagic, thunkSize, proxied[:6]), "aaa6d1bde6c1c9ba"},
	} {
		if got := fmt.Sprintf("%.8x", sha256.Sum256([]byte(c.text))); got != c.hash {
			t.Errorf("%s has the hash %s, not %s", c.name, got, c.hash)
		}
	}
}
