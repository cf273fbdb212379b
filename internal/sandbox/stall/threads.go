package stall

import (
	"slices"
	"strings"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// WaitOf judges a thread by its status, and by the function in which it sleeps.
func WaitOf(thread int, status tracee.Fields) Wait {
	wait, _ := WaitAgain(thread, status, Asleep)
	return wait
}

// WaitAgain is WaitOf for a thread whose last sleep is known. The kernel names no function for one that has only just gone to sleep, or
// has been woken since its status was read. Among many short waits that is often so, and it is then taken to sleep as it last did.
// queued says that it is in a core's queue, as such a thread is. It stays there for long only while others have that core.
func WaitAgain(thread int, status tracee.Fields, last Wait) (wait Wait, queued bool) {
	state := status.Get("State")
	if strings.HasPrefix(state, "R") {
		return Runnable, true
	}
	function, _ := tracee.ReadFile(thread, "wchan") // one that has ended waits for nothing
	queued = strings.TrimSpace(function) == "0" && (strings.HasPrefix(state, "S") || strings.HasPrefix(state, "D"))
	if queued && last != Asleep {
		return last, true
	}
	return waitIn(state, function), queued
}

func waitIn(state, function string) Wait {
	deep := strings.HasPrefix(state, "D")
	for _, place := range sleepPlaces {
		matches := slices.ContainsFunc(place.names, func(name string) bool { return strings.Contains(function, name) })
		if matches && (deep || place.wait != ForDisk && place.wait != ForWriteBack) {
			return place.wait
		}
	}
	if deep || strings.HasPrefix(state, "t") { // as in a capture
		return ForOther
	}
	return Asleep
}

// sleepPlaces are parts of the names of the kernel's functions. The first that matches decides.
var sleepPlaces = []struct {
	wait  Wait
	names []string
}{
	{Asleep, []string{"vfork", "kernel_clone", "refrigerator"}},
	{ForSharedFile, []string{"fuse_file_llseek"}},
	{ForFile, []string{"fuse", "request_wait_answer", "d_alloc_parallel", "d_wait_lookup"}}, // the last two follow a sibling's lookup
	{ForMemory, []string{"userfault"}},
	{ForDaemon, []string{"seccomp"}},
	{ForPage, []string{"folio_wait", "folio_lock"}},
	{ForWriteBack, []string{"dirty_pages"}},
	{ForDisk, []string{"_dio_", "submit_bio", "blk_", "rq_qos", "_buffer", "jbd2", "ext4_", "wb_wait"}},
}
