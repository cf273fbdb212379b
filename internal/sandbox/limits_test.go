package sandbox

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/files"
)

var limitTests = map[string]func(*testing.T, *yard){
	"CeilingStallsAndNeverHarms":  testCeilingStalls,
	"TippingAHostOverIsNoExcuse":  testTippingAHostOver,
	"PageTablesAreLimited":        testPageTablesAreLimited,
	"SharedMemoryCounts":          testSharedMemoryCounts,
	"ForksRaiseNoLimit":           testForksRaiseNoLimit,
	"AllowanceEndsWithTheCopies":  testAllowanceEndsWithTheCopies,
	"LimitCountsAllMemory":        testMemoryLimitCountsAllMemory,
	"WorkersOwnPagesCount":        testWorkersOwnPagesCount,
	"TwoPoolsCount":               testTwoPoolsOfOneParentCount,
	"AParentsHeapCounts":          testAParentsHeapCountsBesideItsWorkers,
	"LimitSparesThoseWithinIt":    testMemoryLimitKillsNobodyWithinIt,
	"OverrunEndsWholeSandboxes":   testOverrun,
	"OverfillInOneCall":           testOverfillInOneCall,
	"OuterLimitIsALoss":           testOuterLimitIsALoss,
	"ProgramsSeeTheirLimits":      testProgramsSeeTheirLimits,
	"RestoresNeedNoSpareProcess":  testRestoreAtTheLimitOnProcesses,
	"LocksAreTheSandboxesOwn":     testLocksAreTheSandboxesOwn,
	"RestoresHaveRoomForHoles":    testRestoreOfFilesWithHoles,
	"RestoresHaveRoomForDeleted":  testRestoreOfDeletedInheritedFile,
	"RestoresHaveBoundedRoom":     testRestoreBeyondAllReason,
	"LimitFilesSurviveAMove":      testLimitFilesAndAffinitySurviveAMove,
	"MonitorsFindWhatTheyExpect":  testMonitorsFindWhatTheyExpect,
	"StallsGoUnnoticed":           testStallsGoUnnoticed,
	"StallsAmidDiscards":          testStallsAmidDiscards,
	"ScratchStaysWithinItsBound":  testScratchIsCompacted,
	"PrioritiesReachTheKernel":    testPriorities,
	"WorkersStayWithinTheLimit":   testForkedWorkersStayWithinTheLimit,
	"CopiesAreDroppedInTime":      testCopiesAreDroppedBeforeTheyFillTheHost,
	"SIGTERMFromOutsideIsALoss":   testSIGTERMFromOutsideIsALoss,
	"CutOutputHidesNoLimit":       testCutOutputHidesNoLimit,
	"CutOutputIsSaidToBe":         testCutOutputIsSaidToBe,
	"CopiesWaitForALateOffload":   testCopiesWaitForALateOffload,
	"CopiesOfARestoreDoNotCount":  testCopiesOfARestoreDoNotCount,
	"AKillForCopiesIsALoss":       testAKillForCopiesIsALoss,
	"AKillInACaptureIsALoss":      testAKillDuringACaptureIsALoss,
	"ASandboxAtItsLimitIsSaved":   testASandboxAtItsLimitIsSaved,
	"RestoresNeedNoRoomForMapped": testWakeOfMappedFileOnFullDisk,
	"MemoryHogIsKilled": func(t *testing.T, y *yard) {
		b := y.create(t, &api.Spec{Limits: &api.Limits{MemoryMb: 64}})
		_, err := b.exec(&api.ExecRequest{Script: `python3 -c 'x = b"x" * (200 << 20)' && echo survived`})
		wantKind(t, err, api.OutOfMemory)
		r, err := b.exec(&api.ExecRequest{Script: "exit 1"})
		check(t, err)
		equal(t, r.exit.Code, 1)
	},
	"ForkBombMeetsItsLimit": func(t *testing.T, y *yard) {
		b, neighbour := y.create(t, &api.Spec{Limits: &api.Limits{Processes: 50}}), y.create(t, nil)
		const bomb = "import os\nwhile True:\n try: os.fork()\n except OSError: os.execvp('sleep', ['sleep', '1000'])"
		b.must(&api.ExecRequest{Target: key("bomb"), Argv: []string{"python3", "-c", bomb}, Background: true})
		eventually(t, "the bomb has gone off", func() bool { return b.Usage().Threads == 50 })
		_, err := b.exec(&api.ExecRequest{Script: "true"})
		wantKind(t, err, api.LimitExceeded)
		equal(t, neighbour.sh("echo fine | cat"), "fine\n")
		check(t, b.commands.Signal(t.Context(), &api.SignalRequest{Command: "bomb", Signal: 9}))
		eventually(t, "the bomb is gone", func() bool { return b.Usage().Threads == 0 })
		equal(t, b.sh("echo fine"), "fine\n")
	},
	"DiskFillerMeetsItsLimit": func(t *testing.T, y *yard) {
		b := y.create(t, &api.Spec{Limits: &api.Limits{DiskMb: 32}})
		if out := b.sh("! cat /dev/zero 2>&1 >/dev/shm/fill"); !strings.Contains(out, "No space left") {
			t.Fatal(out)
		}
		wantKind(t, b.Files().WriteFile(t.Context(), &api.WriteFileRequest{Path: "/more", Data: make([]byte, files.MaxWrite)}), api.LimitExceeded)
		equal(t, b.sh("rm /dev/shm/fill; echo fine >/f; cat /f"), "fine\n")
	},
	"ResumingGivesNoEndlessDisk": func(t *testing.T, y *yard) {
		spec := &api.Spec{Limits: &api.Limits{DiskMb: 16}}
		b := y.create(t, spec)
		resume := func() {
			root := b.snapshot()
			b.Destroy()
			b = y.start(t, root, Options{Spec: spec})
		}
		// One that keeps within its limit always has all of it.
		for range 5 {
			b.sh("rm -f /one; yes | head -c 15M >/one")
			resume()
		}
		b.sh("rm /one; mkdir /fill")
		for range 6 {
			b.sh("! yes >$(mktemp -p /fill)")
			resume()
		}
		equal(t, b.sh("echo $(($(cat /fill/* | wc -c) <= 49 << 20))"), "1\n")
		b.sh("rm -r /fill")
		resume()
		b.sh("yes | head -c 15M >/one")
	},
	"OutputFloodIsCut": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		r, err := b.exec(&api.ExecRequest{Script: "yes", MaxOutput: 3_000_000})
		wantKind(t, err, api.LimitExceeded)
		equal(t, len(r.out()), 3_000_000)

		b.must(&api.ExecRequest{Target: key("log"), Script: "seq -f %099.0f 120000; touch /done", Background: true})
		b.sh("until [ -e /done ]; do sleep 0.05; done")
		wantKind(t, b.commands.Attach(t.Context(), &api.AttachRequest{Command: "log"}, (&result{}).take), api.LimitExceeded)
	},
	"LosingInitFailsTheSandbox": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		err := b.commands.Exec(t.Context(), &api.ExecRequest{Script: "sleep 1000"}, func(e *api.ExecEvent) error {
			if e.GetStarted() == nil {
				t.Errorf("got %v from a sandbox that was lost", e)
				return nil
			}
			return unix.Kill(b.current().jail.PID(), unix.SIGKILL)
		})
		wantKind(t, err, api.SandboxLost)
		wantKind(t, b.Err(), api.SandboxLost)
	},
}
