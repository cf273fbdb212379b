package blob

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestAWriteThatNobodyWaitsForKeepsItsName(t *testing.T) {
	for name, c := range map[string]struct{ patientFor, takes, renamedAt time.Duration }{
		"a few seconds do not matter":  {time.Hour, patientLate / 2, 0},
		"many do":                      {time.Hour, time.Minute, patientLate},
		"and few, once somebody waits": {3 * time.Second, time.Minute, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var renamedAt time.Duration
				began := time.Now()
				ctx := PatientWhile(t.Context(), func() bool { return time.Since(began) < c.patientFor })
				err := new(Renames).Watch(ctx, 1<<20, func() { renamedAt = time.Since(began) }, func(context.Context) error {
					time.Sleep(c.takes)
					return nil
				})
				if err != nil || renamedAt != c.renamedAt {
					t.Errorf("it got a new name after %v: %v", renamedAt, err)
				}
			})
		})
	}
}

// On eight hosts, one pack waited half a minute for a slow disk after all else was saved.
func TestTheLastWriteGetsNewNamesThoughTheBudgetIsSpent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		r, began := &Renames{spent: mostDebt}, time.Now()
		var times []time.Duration
		for ctx.Err() == nil {
			late := make(chan struct{})
			go r.Watch(ctx, 1<<20, func() { close(late) }, func(ctx context.Context) error {
				<-ctx.Done()
				return ctx.Err()
			})
			select {
			case <-late:
				times = append(times, time.Since(began))
			case <-ctx.Done():
			}
		}
		if got := fmt.Sprint(times); got != "[2s 6s 14s 30s]" {
			t.Error(got)
		}
	})
}
