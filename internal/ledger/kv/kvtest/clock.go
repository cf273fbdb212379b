package kvtest

import "time"

// At is a ledger.Clock that trusts all wall clocks, and stands still.
type At time.Time

// Now implements ledger.Clock.
func (at At) Now() time.Time { return time.Time(at) }

// Over implements ledger.Clock.
func (at At) Over(_ int64, _ time.Duration, end time.Time) bool { return !end.After(at.Now()) }

// IsFenced implements ledger.Clock.
func (At) IsFenced(string) bool { return false }
