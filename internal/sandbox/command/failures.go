package command

import (
	"fmt"

	"github.com/forkyard/forkyard/api"
)

// A call that has failed for good is answered too, so a late try of it must fail in the same way (rule 14).

// NoteFailure remembers how the call with that key has failed, in a number that means something to its caller.
func (t *Table) NoteFailure(key string, how uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.setNoteLocked("failed "+key, how)
}

// FailureOf returns what NoteFailure was given.
func (t *Table) FailureOf(key string) (how uint64, failed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.noteLocked("failed " + key)
}

func startKey(id string, req *api.ExecRequest) string {
	return fmt.Sprintf("%q", []any{execKey(id), req.Script, req.Argv, req.Workdir, req.User})
}

// earlierFailure is why another try could not start the command. A key that a user has chosen, or that names a container's
// tagged process, is for more than one call, and may try again.
func (t *Table) earlierFailure(id string, req *api.ExecRequest) error {
	if _, failed := t.FailureOf(startKey(id, req)); !failed || req.CheckKey || req.Tag != "" {
		return nil
	}
	if c := t.find(id); c != nil && c.Info.Pid == 0 {
		return c.Failure.Err()
	}
	return api.Errorf(api.Invalid, "an earlier try of this call could not start its command")
}
