package process

import "github.com/forkyard/forkyard/internal/cpuclass"

// Class describes what this host offers to running programs, for cpuclass.Compatible. They have chosen code for
// its processor. Its vDSO matters only to a thread with a tie; otherwise needs leave that part empty.
func Class() string {
	class := tie{vdso: true, vendor: true}.needs()
	if choosesTimerIDs() {
		return cpuclass.With(class, cpuclass.TimerIDs)
	}
	return class
}

func (t tie) needs() string {
	features := cpuclass.Features()
	if t.vendor {
		features = cpuclass.FeaturesAndVendor()
	}
	if t.vdso {
		return hostVDSO().Build + "-" + features
	}
	return "-" + features
}

// An IncompatibleError says what a host lacks to restore an Image.
type IncompatibleError = cpuclass.IncompatibleError
