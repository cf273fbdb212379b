package stall

import (
	"slices"
	"strings"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// WaitOf judges a thread by its status, and by the function in which it sleeps.
func WaitOf(thread int, status tracee.Fields) Wait {
	state := status.Get("State")
	if strings.HasPrefix(state, "R") {
		return Runnable
	}
	function, _ := tracee.ReadFile(thread, "wchan") // one that has ended waits for nothing
	return waitIn(state, function)
}

func waitIn(state, function string) Wait {
	deep := strings.HasPrefix(state, "D")
	for _, place := range sleepPlaces {
		matches := slices.ContainsFunc(place.names, func(name string) bool { return strings.Contains(function, name) })
		if matches && (deep || place.wait != ForDisk) {
			return place.wait
		}
	}
	if deep || strings.HasPrefix(state, "t") { // as in a capture
		return ForOther
	}
	return Asleep
}

// SessionOf returns a thread's session as the sandbox numbers it. A command's is its first process's id.
func SessionOf(status tracee.Fields) uint32 { return uint32(status.Uint("NSsid", 10)) }

// sleepPlaces are parts of the names of the kernel's functions. The first that matches decides.
var sleepPlaces = []struct {
	wait  Wait
	names []string
}{
	{Asleep, []string{"vfork", "kernel_clone", "refrigerator"}},
	{ForSharedFile, []string{"fuse_file_llseek"}},
	{ForFile, []string{"fuse", "request_wait_answer"}},
	{ForMemory, []string{"userfault"}},
	{ForDaemon, []string{"seccomp"}},
	{ForPage, []string{"folio_wait", "folio_lock"}},
	{ForDisk, []string{"_dio_", "submit_bio", "blk_", "rq_qos", "dirty_pages", "_buffer", "jbd2", "ext4_", "wb_wait"}},
}
