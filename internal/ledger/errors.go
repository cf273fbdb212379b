package ledger

import (
	"errors"
	"fmt"
)

// After any of these but ErrUnknown, a write did not happen and never will.
var (
	// ErrUnknown means that a write may have happened, or still may. That is so
	// when its context ended first, or when etcd lost the lane that would
	// tell. To settle a save, close its upload and read the record again.
	ErrUnknown = errors.New("the write's outcome is unknown")
	// ErrUnavailable means that the context ended before etcd answered.
	ErrUnavailable = errors.New("etcd is unavailable")
	// ErrNotFound means that there is no such snapshot, image or sandbox.
	ErrNotFound = errors.New("not found")
	// ErrConflict matches every *ConflictError.
	ErrConflict = errors.New("a record changed")
	// ErrDead matches every *DeadError.
	ErrDead = errors.New("the incarnation is dead")
	// ErrOwned means that a sandbox belongs to another incarnation, not yet fenced.
	ErrOwned = errors.New("the sandbox belongs to a host that is not fenced")
	// ErrUploadClosed means that an upload's packs may be gone by now.
	ErrUploadClosed = errors.New("the upload is closed")
	// ErrRepeated means that a commit with the same Once has been made.
	ErrRepeated = errors.New("an earlier try has done it")
	// ErrFull means that the cluster's storage is spent, or etcd's.
	ErrFull = errors.New("storage is full")
	// ErrInvalid means that the call breaks a rule or a size limit, and always will.
	ErrInvalid = errors.New("invalid change")
	// ErrDamaged means that a record cannot be decoded.
	ErrDamaged = errors.New("damaged record")
	// ErrWrongCluster means that etcd no longer holds the cluster that Open found.
	ErrWrongCluster = errors.New("etcd holds another cluster, or none")
)

// ConflictError names a record that is not as it was read: it changed, went
// away, or exists although it was to be created.
type ConflictError struct {
	// Record is the very value that the caller passed.
	Record Record
}

func (e *ConflictError) Error() string { return fmt.Sprintf("%v changed", e.Record) }

// Is makes the error match ErrConflict.
func (e *ConflictError) Is(target error) bool { return target == ErrConflict }

// DeadError names an incarnation that had to be live.
type DeadError struct{ Incarnation IncarnationID }

func (e *DeadError) Error() string { return fmt.Sprintf("incarnation %s is dead", e.Incarnation) }

// Is makes the error match ErrDead.
func (e *DeadError) Is(target error) bool { return target == ErrDead }

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, args...))
}
