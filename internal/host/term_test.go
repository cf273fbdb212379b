package host

import (
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/host/warden"
)

func TestListingsGrowRarerAfterALateRenewal(t *testing.T) {
	var term term
	var listed, now warden.Instant
	listings := func(span time.Duration) (n int) {
		for range span / keepEvery {
			now += warden.Instant(keepEvery)
			if term.wantsListing(listed, now) {
				listed = now
				n++
			}
		}
		return n
	}
	for range 2 {
		term.wasLate = now + 1
		if first, rest, later := listings(2*keepEvery), listings(time.Hour), listings(time.Hour); first != 2 || rest > 10 || later != 6 {
			t.Errorf("%d listings at once, %d in the first hour, and %d in the second", first, rest, later)
		}
	}
}
