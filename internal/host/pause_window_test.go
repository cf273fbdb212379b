package host

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAWindowIsWideOnlyWhileTheStoreKeepsUp(t *testing.T) {
	for keepsUp, want := range map[bool]int{false: 4, true: 4 * widening} {
		synctest.Test(t, func(t *testing.T) {
			w := newWindow(func() bool { return keepsUp })
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			for entered := 0; ; entered++ {
				if _, err := w.enter(ctx, writingBytes/4); err != nil {
					if entered != want {
						t.Errorf("%d entered, and not %d", entered, want)
					}
					return
				}
			}
		})
	}
}
