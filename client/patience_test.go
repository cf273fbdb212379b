package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/api"
)

func TestAnOutageOfEtcdHasAPatienceOfItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{patience: time.Minute, etcdPatience: 10 * time.Minute, onRetry: func(error) {}}
		for away, want := range map[bool]time.Duration{false: time.Minute, true: 11 * time.Minute} {
			began := time.Now()
			err := c.retry(t.Context(), func(func()) error { return (&api.Failure{Kind: api.Unavailable, EtcdAway: away}).Err() })
			if took := time.Since(began).Round(time.Minute); err == nil || took != want {
				t.Errorf("with etcd away %v, it ended with %v after %v", away, err, took)
			}
		}
	})
}
