package command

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
