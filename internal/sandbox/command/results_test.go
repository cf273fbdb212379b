package command

import "testing"

// RD-8.
func TestAKeyedResultLastsAsLongAsItsKey(t *testing.T) {
	plain, keyed := &command{CommandState: &CommandState{ToldNs: 1}}, &command{CommandState: &CommandState{ToldNs: 1, Keyed: true, Request: 7}}
	if at := int64(keyLife); !plain.stale(at) || keyed.stale(at) || !keyed.stale(2*at) {
		t.Errorf("stale without a key: %v; with one: %v, and later %v", plain.stale(at), keyed.stale(at), keyed.stale(2*at))
	}
}
