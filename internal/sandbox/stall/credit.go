package stall

import "time"

// Credit charges the command, as Pause, for time that has only now turned out to be lost.
func (a *Account) Credit(lost time.Duration) {
	a.meter.tracker.lock()
	defer a.meter.tracker.mu.Unlock()
	a.lost.By[Pause] += lost
}

// Credit is Account.Credit for the sandbox's total.
func (m *Meter) Credit(lost time.Duration) { m.total.Credit(lost) }
