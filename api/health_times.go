package api

import (
	"cmp"
	"math"
	"time"
)

// These are Docker's defaults.
const usualHealthMs, usualStartIntervalMs, usualHealthRetries = 30_000, 5000, 3

// NewHealthTimes takes a health check's settings, where zero or less leaves one unset.
func NewHealthTimes(interval, timeout, startPeriod, startInterval time.Duration, retries int64) *HealthTimes {
	ms := func(d time.Duration) uint32 {
		if d <= 0 {
			return 0
		}
		return uint32(min(max(d.Milliseconds(), 1), math.MaxUint32))
	}
	return &HealthTimes{
		IntervalMs: ms(interval), TimeoutMs: ms(timeout), StartPeriodMs: ms(startPeriod), StartIntervalMs: ms(startInterval),
		Retries: uint32(min(max(retries, 0), math.MaxUint16)),
	}
}

// Timeout is that of one check.
func (t *HealthTimes) Timeout() time.Duration {
	return time.Duration(cmp.Or(t.GetTimeoutMs(), usualHealthMs)) * time.Millisecond
}

// Patience is the longest that Docker could wait for a check to pass.
func (t *HealthTimes) Patience() time.Duration {
	each := uint64(cmp.Or(t.GetIntervalMs(), usualHealthMs)) + uint64(t.Timeout().Milliseconds())
	return time.Duration(min(uint64(t.GetStartPeriodMs())+uint64(cmp.Or(t.GetRetries(), usualHealthRetries))*each, math.MaxUint32)) * time.Millisecond
}

// SetHealthTimes sets all of a health check's.
func (s *Startup) SetHealthTimes(t *HealthTimes) {
	s.HealthTimes, s.HealthTimeoutMs, s.HealthPatienceMs = t, uint32(t.Timeout().Milliseconds()), uint32(t.Patience().Milliseconds())
}

// HealthInterval is how long Docker waits before the next check of a container of that age, the first check included.
func (s *Startup) HealthInterval(age time.Duration) time.Duration {
	ms := cmp.Or(s.HealthTimes.GetIntervalMs(), usualHealthMs)
	if s.HealthTimes == nil { // the interval is not known, but it was at most this
		ms = min(ms, s.HealthPatienceMs)
	} else if age.Milliseconds() < int64(s.HealthTimes.StartPeriodMs) {
		ms = cmp.Or(s.HealthTimes.StartIntervalMs, usualStartIntervalMs)
	}
	return time.Duration(ms) * time.Millisecond
}

// ForgetHealthTimes removes what a cluster below level 5 cannot store.
func (s *Spec) ForgetHealthTimes() {
	if s.GetStartup() != nil {
		s.Startup.HealthTimes = nil
	}
	for _, c := range s.GetContainers() {
		if c.GetStartup() != nil {
			c.Startup.HealthTimes = nil
		}
	}
}
