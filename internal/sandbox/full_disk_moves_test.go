package sandbox

import (
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/knownbug"
)

func TestASandboxWithNoInodeLeftWakes(t *testing.T) {
	b := newYard(t).create(t, &api.Spec{Limits: &api.Limits{DiskMb: 32}})
	b.sh(`exec 3>/gone; rm /gone; echo kept >&3; sleep 1000 &>/dev/null & until pgrep -fx 'sleep 1000'; do sleep 0.01; done
		mkdir /d; cd /d; while echo -n >$((++n)); do :; done 2>/dev/null`)
	for range 2 {
		check(t, b.Park(t.Context()))
		equal(t, b.sh("cat /proc/$(pidof sleep)/fd/3"), "kept\n")
	}
}

func TestAFileThatFilledTheDiskIsRewrittenInAFork(t *testing.T) {
	if knownbug.Shows(t, "UCO-4", `No space left`) {
		return
	}
	y, spec := newYard(t), &api.Spec{Limits: &api.Limits{DiskMb: 32}}
	parent := y.create(t, spec)
	const rewrite = "{ echo new 1<>/file; } 2>&1 && echo rewritten; true"
	equal(t, parent.sh("cat /dev/urandom >/file 2>/dev/null; "+rewrite), "rewritten\n")
	equal(t, y.start(t, parent.snapshot(), Options{Child: true, Spec: spec}).sh(rewrite), "rewritten\n")
}
