package sandbox

import (
	"testing"

	"github.com/forkyard/forkyard/api"
)

// A save keeps reserved space as a hole, so it is free afterwards.
func TestSpaceThatAnOpenFileHadReservedCanBeWrittenAfterAPause(t *testing.T) {
	y := newYard(t)
	b := y.create(t, &api.Spec{Limits: &api.Limits{DiskMb: 64}})
	b.sh("fallocate -l 58M /data; sleep 1000 >/dev/null 2>&1 5<>/data & until [ -e /proc/$!/fd/5 ]; do sleep 0.01; done")
	b = b.move(y)
	b.sh("yes | dd of=/data bs=1M count=58 iflag=fullblock conv=notrunc,fsync status=none")
	b.sh("! head -c 10M /dev/zero >/more") // and the limit holds
}
