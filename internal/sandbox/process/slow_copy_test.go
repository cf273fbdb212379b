package process

import (
	"testing"
	"time"
)

func TestAFreezeWaitsOutASlowCopy(t *testing.T) {
	t.Parallel()
	b := newWorld(t).start("echo ready; read")
	b.expect("ready")
	check(t, b.gate.enter(t.Context()))
	b.ownCalls.Store(true)
	time.AfterFunc(freezeTimeout+time.Second, func() { b.gate.leave(func() { b.ownCalls.Store(false) }) })
	frozen, err := b.Freeze(t.Context())
	check(t, err)
	frozen.Thaw()
}
