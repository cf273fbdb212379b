package blob

import (
	"context"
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
