// Package panics turns a panic into an error. A host's daemon works on state that sandboxes choose,
// and a bug that one of them reaches must not end the others.
//
// Invariant: every panic is logged with its stack, and reaches somebody who fails the work that it was part of.
// That somebody must not go on using state which the work may have left half changed.
//
// The package holds no locks.
package panics

import (
	"fmt"
	"log/slog"
	"runtime/debug"
)

// An Error is a panic that has been recovered.
type Error struct{ Value any }

func (e *Error) Error() string { return fmt.Sprint("a bug in Forkyard: panic: ", e.Value) }

// Recover stops a panic and passes it to handle. It must be deferred directly.
func Recover(handle func(error)) {
	if value := recover(); value != nil {
		slog.Error("recovered from a panic", "value", value, "stack", string(debug.Stack()))
		handle(&Error{value})
	}
}

// Catch returns f's error, or its panic as an *Error.
func Catch(f func() error) (err error) {
	defer Recover(func(cause error) { err = cause })
	return f()
}

// Guard returns f under Catch, for a group of goroutines.
func Guard(f func() error) func() error {
	return func() error { return Catch(f) }
}
