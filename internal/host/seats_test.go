package host

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestSeatsServeFamiliesTogetherAndInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, order := newSeats(1), make(chan string, 10)
		leave, _ := s.take(t.Context(), "a")
		arrive := func(ctx context.Context, family string) {
			go func() {
				if leave, err := s.take(ctx, family); err == nil {
					order <- family
					leave()
				}
			}()
			synctest.Wait()
		}
		impatient, giveUp := context.WithCancel(t.Context())
		arrive(impatient, "x")
		for _, family := range []string{"b", "c", "b", "a"} {
			arrive(t.Context(), family)
		}
		time.Sleep(2 * familyTurn)
		arrive(t.Context(), "a") // too late for the first turn
		arrive(t.Context(), "c")
		giveUp()
		synctest.Wait()
		leave()
		synctest.Wait()
		close(order)
		var got strings.Builder
		for family := range order {
			got.WriteString(family)
		}
		if got.String() != "abbcca" || s.free != 1 || len(s.turns) != 0 {
			t.Errorf("order %q, %d seats free, %d turns left", got.String(), s.free, len(s.turns))
		}
	})
}
