package client

import (
	"testing"

	"github.com/forkyard/forkyard/api"
)

// The snapshot has no client, as nothing may be forked.
func TestNoGradeStartsFromAnOutsideConnection(t *testing.T) {
	snapshot := &Snapshot{ID: "s", Info: &api.Snapshot{OutsideConnections: []string{"192.0.2.1:80"}}}
	if _, err := snapshot.Grade(t.Context(), &api.ExecRequest{Script: "true"}, Grading{}); api.KindOf(err) != api.Interrupted {
		t.Errorf("it gave %v", err)
	}
}
