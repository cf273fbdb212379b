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

// Verdict returns the error for a command that ended with exit, and was killed
// for failure unless that is nil. An interruption outranks any failure, since it may have caused it.
func Verdict(exit *Exit, failure *Failure) error {
	if stalled := exit.GetStalled(); stalled.GetInterrupted() {
		lost := time.Duration(stalled.FenceUs+stalled.StoreUs+stalled.HostUs) * time.Microsecond
		why := stalled.Reason
		if lost > 0 {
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
