package sandbox

import (
	"testing"

	"github.com/forkyard/forkyard/api"
)

// Each job outlives the leader of its session, for which a restore needs a stand-in.
func testRestoreAtTheLimitOnProcesses(t *testing.T, y *yard) {
	const limit = 12
	spec := &api.Spec{Limits: &api.Limits{Processes: limit}}
	b := y.create(t, spec)
	for range limit - 1 {
		b.sh("sleep 1000 >/dev/null 2>&1 &")
	}
	b.must(&api.ExecRequest{Argv: []string{"sleep", "1000"}, Background: true})
	root := b.snapshot()
	check(t, b.Park(t.Context()))
	check(t, b.Wake(t.Context()))
	for _, b := range []box{b, y.start(t, root, Options{Spec: spec})} {
		equal(t, b.Usage().Threads, limit)
		_, err := b.exec(&api.ExecRequest{Script: "true"})
		wantKind(t, err, api.LimitExceeded)
	}
	_, err := y.Start(t.Context(), root, Options{Spec: &api.Spec{Limits: &api.Limits{Processes: limit - 1}}, Child: true})
	wantKind(t, err, api.LimitExceeded)
}
