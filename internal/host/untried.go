package host

import "github.com/forkyard/forkyard/api"

// warnUntried adds to an outcome why what was just done to its sandbox was not tried first, if there is such a reason.
func warnUntried(outcome *api.Outcome, why string) {
	if why != "" && outcome.Failure == nil {
		outcome.Warnings = append([]string{"its processes were not restored on trial, as " + why}, outcome.Warnings...)
	}
}
