package api

import (
	"fmt"
	"time"
)

// Total returns all the time that the command lost. s may be nil.
func (s *Stalled) Total() time.Duration {
	us := s.GetFenceUs() + s.GetStoreUs() + s.GetHostUs() + s.GetQueueUs() + s.GetPauseUs() + s.GetOwnUs() + s.GetCpuUs()
	return time.Duration(us) * time.Microsecond
}

// Excused returns the part of Total that was not the sandbox's own doing. s may be nil.
func (s *Stalled) Excused() time.Duration {
	return s.Total() - time.Duration(s.GetOwnUs())*time.Microsecond
}

// A grading command's default bound on lost time is GradingMaxLost, or GradingMaxLostShare of its time if that is more.
const (
	GradingMaxLost      = time.Second
	GradingMaxLostShare = 0.1
)

// HasBound reports whether the request puts a bound on the time that its command may lose.
func (r *ExecRequest) HasBound() bool { return r.MaxLostUs != nil || r.MaxLostShare != nil }

// MaxLost returns the bound that an ExecRequest's two fields put on a command that has run for runUs. Times are in microseconds.
func MaxLost(maxLostUs int64, share float64, runUs int64) int64 {
	return max(maxLostUs, int64(share*float64(runUs)))
}

// ExceedsBound reports whether the command had a bound on lost time, and has lost more. s may be nil.
func (s *Stalled) ExceedsBound() bool {
	return s != nil && s.MaxLostUs != nil && s.SinceStartUs > *s.MaxLostUs
}

// DescribeExcess is the reason of a command that ExceedsBound.
func (s *Stalled) DescribeExcess() string {
	lost, bound := time.Duration(s.SinceStartUs)*time.Microsecond, time.Duration(s.GetMaxLostUs())*time.Microsecond
	if lost-bound >= time.Millisecond {
		lost, bound = lost.Round(time.Millisecond), bound.Round(time.Millisecond)
	}
	return fmt.Sprintf("it lost %v while it ran, and its max_lost is %v", lost, bound)
}

// Verdict returns the error for a command that ended with exit, and was killed
// for failure unless that is nil. An interruption outranks any failure, since it may have caused it.
func Verdict(exit *Exit, failure *Failure) error {
	if stalled := exit.GetStalled(); stalled.GetInterrupted() {
		lost := time.Duration(stalled.FenceUs+stalled.StoreUs+stalled.HostUs) * time.Microsecond
		why := stalled.Reason
		if lost > 0 && !stalled.ExceedsBound() {
			why = fmt.Sprintf("it lost %v, as %s", lost.Round(time.Millisecond), why)
		}
		message := fmt.Sprintf("the command was interrupted: %s; it then ended with exit code %d", why, exit.Code)
		return (&Failure{Kind: Interrupted, Message: message, Exit: exit, Otherwise: failure}).Err()
	}
	if failure == nil {
		return nil
	}
	return (&Failure{Kind: failure.Kind, Message: failure.Message, Exit: exit}).Err()
}

// Uninterrupted returns the error that an interrupted command would have had otherwise, which is usually nil.
// It returns any other error as it is, and so an interruption that has cost more than time.
func Uninterrupted(err error) error {
	if failure := FailureOf(err); failure.GetKind() == Interrupted && failure.Exit.GetStalled().GetInterrupted() {
		return failure.Otherwise.Err()
	}
	return err
}

// AmendExit returns err with its Exit edited, if it has one.
func AmendExit(err error, edit func(*Exit)) error {
	failure := FailureOf(err)
	if failure.GetExit() == nil {
		return err
	}
	edit(failure.Exit)
	return failure.Err()
}
