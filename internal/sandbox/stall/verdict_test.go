package stall

import (
	"testing"
	"testing/synctest"
	"time"
)

type threads = [waits]int

// Each case is a command that looks the same for ten seconds, on a clock that the test sets.
func TestTheRule(t *testing.T) {
	const lasts, second = 10 * time.Second, time.Second
	type by = [none]time.Duration
	silent, doubted := Outage{Cause: Store, Reason: "silent"}, Outage{Cause: Store, Reason: "doubted", Partial: true}
	reader := Look{Threads: threads{ForFile: 1}, Unbroken: 300 * ms}
	for name, test := range map[string]struct {
		look                Look
		host                Conditions
		want                by
		behind, interrupted bool
	}{
		"a sleeper beside an outage": {look: Look{Threads: threads{Asleep: 1}}, host: Conditions{Outage: silent}},
		"a reader in an outage":      {look: reader, host: Conditions{Outage: silent}, want: by{Store: lasts}, interrupted: true},
		"a restore in an outage":     {look: Look{Restoring: true}, host: Conditions{Outage: silent}, want: by{Store: lasts}, interrupted: true},
		"one that is served in an outage of another part": {
			look: Look{Threads: threads{ForFile: 1}, Answers: 1000}, host: Conditions{Outage: silent},
		},
		"one whose reads are answered while a pack is doubted": {
			look: reader, host: Conditions{Outage: doubted, Store: Part{Busy: true}}, want: by{Store: lasts},
		},
		"one that waits for that pack": {
			look: Look{Threads: threads{ForFile: 1}, Unbroken: second}, host: Conditions{Outage: doubted}, want: by{Store: lasts}, interrupted: true,
		},
		"cold reads of a healthy store": {
			look: Look{Threads: threads{ForPage: 1}, Answers: 5, Used: 4 * ms}, host: Conditions{Store: Part{Busy: true, Work: 16 * ms}},
			want: by{Store: 9900 * ms},
		},
		"a store at a fifth of the least speed": {
			look: reader, host: Conditions{Store: Part{Busy: true, Slow: true, Work: 10 * ms, Waiting: 1}}, want: by{Store: lasts}, behind: true,
		},
		"a fast store that its own readers fill": {
			look: Look{Threads: threads{ForFile: 64}}, host: Conditions{Store: Part{Busy: true, Slow: true, Work: 120 * ms, Waiting: 64}},
			want: by{Store: lasts},
		},
		"a fast store that neighbours fill": {
			look: reader, host: Conditions{Store: Part{Busy: true, Slow: true, Work: 120 * ms, Waiting: 16}}, want: by{Store: lasts}, behind: true,
		},
		"a flood of lookups":              {look: Look{Threads: threads{ForFile: 900}, Answers: 2500}, host: Conditions{Store: Part{Busy: true}}},
		"a flood of page faults":          {look: Look{Threads: threads{ForMemory: 900}, Answers: 2500}},
		"a flood of calls that we serve":  {look: Look{Threads: threads{ForDaemon: 900}}},
		"reads of the host's cache":       {look: Look{Threads: threads{ForFile: 1}, Answers: 20}},
		"a lock of its own":               {look: Look{Threads: threads{ForOther: 1}, Unbroken: lasts}, host: Conditions{Disk: Part{Slow: true}}},
		"a lazyfs that is short of cores": {look: reader, want: by{Host: lasts}},
		"its own first write":             {look: Look{Threads: threads{ForFile: 1, ForSharedFile: 1}, Unbroken: lasts}, want: by{Host: lasts}},
		"a stranger's first write":        {look: Look{Threads: threads{ForSharedFile: 1}, Unbroken: lasts}, want: by{Host: lasts}, behind: true},
		"a stranger's fill": {
			look: Look{Threads: threads{ForSharedFile: 1}, Unbroken: second}, host: Conditions{FileHeld: true}, want: by{Host: lasts}, behind: true,
		},
		"siblings that need a core to pass a lock on": {look: Look{Threads: threads{ForSharedFile: 1}, Unbroken: second}, want: by{Host: lasts}},
		"a disk that it keeps busy": {
			look: Look{Threads: threads{ForDisk: 1}}, host: Conditions{Disk: Part{Slow: true, Work: second, Waiting: 1}},
		},
		"a disk that neighbours keep busy": {
			look: Look{Threads: threads{ForDisk: 1}}, host: Conditions{Disk: Part{Slow: true, Work: 100 * ms, Waiting: 10}}, want: by{Host: 8 * second},
		},
		"a slow disk": {
			look: Look{Threads: threads{ForDisk: 1}}, host: Conditions{Disk: Part{Slow: true, Work: 5 * ms}}, want: by{Host: 9 * second}, behind: true,
		},
		"a reader beside threads that use all its cores": {
			look: Look{Threads: threads{ForFile: 1, Runnable: 2}, Used: 100 * ms}, host: Conditions{Store: Part{Busy: true}},
		},
		"one thread with a fifth of a core":  {look: Look{Used: 10 * ms, Delayed: 40 * ms}, want: by{CPU: 8 * second}},
		"two threads with one core":          {look: Look{Used: 50 * ms, Delayed: 50 * ms}, want: by{CPU: 5 * second}},
		"eight threads with one core":        {look: Look{Used: 50 * ms, Delayed: 350 * ms}, want: by{CPU: 5 * second}},
		"eight threads with the two it owns": {look: Look{Used: 100 * ms, Delayed: 300 * ms}},
		"a thread that mostly sleeps":        {look: Look{Used: ms, Delayed: 10 * ms}, want: by{CPU: 2 * second}},
		"waking on idle cores":               {look: Look{Used: 40 * ms, Delayed: 4 * ms}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				meter := NewTracker().NewMeter()
				command, began := meter.Open(Lost{}), time.Now()
				test.look.Elapsed, test.look.CPUs = Interval, 2
				for range lasts / Interval {
					since := time.Now()
					time.Sleep(Interval)
					if verdict := Judge(test.look, test.host); verdict.Fault {
						meter.Await(test.host.Outage, began, time.Now())
					} else {
						meter.Charge(since, verdict)
					}
				}
				got := command.Lost()
				if got.By != test.want || (got.Interruption != "") != test.interrupted || (command.Behind() != "") != test.behind {
					t.Errorf("got %+v, and behind is %q", got, command.Behind())
				}
			})
		})
	}
}

// Each case is a second in which every look finds the same. None stops a deadline.
func TestBriefWaitsAreLostToo(t *testing.T) {
	for name, test := range map[string]struct {
		look  Look
		calls int64 // to the daemon, between two looks
		want  time.Duration
	}{
		"first writes":                {look: Look{Threads: threads{ForFile: 1}, Answers: 100}, want: time.Second},
		"page faults":                 {look: Look{Threads: threads{ForMemory: 1}, Answers: 1000}, want: time.Second},
		"pages from the host's cache": {look: Look{Threads: threads{ForPage: 1}, Answers: 100}, want: time.Second},
		"one of two threads":          {look: Look{Threads: threads{ForFile: 1, Runnable: 1}, Answers: 100}, want: time.Second / 2},
		"one beside all that it owns": {look: Look{Threads: threads{ForFile: 1, Runnable: 2}, Answers: 100}},
		"calls to an idle daemon":     {look: Look{Threads: threads{ForDaemon: 1}}, calls: 100},
		"calls to one with few cores": {look: Look{Threads: threads{ForDaemon: 1}}, calls: 10, want: time.Second - MostCallTime - 19*10*DaemonCall},
		"a wait for one of its locks": {look: Look{Threads: threads{ForOther: 1}}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				meter := NewTracker().NewMeter()
				command, look := meter.Open(Lost{}), test.look
				look.Elapsed, look.CPUs = Interval, 2
				var callTime CallTime
				for n := range int64(time.Second / Interval) {
					since := time.Now()
					time.Sleep(Interval)
					look.Ordinary = callTime.Ordinary(look, n*test.calls)
					meter.Charge(since, Judge(look, Conditions{}))
				}
				if got := command.Lost(); got.Excused() != 0 || got.Taken() != test.want || meter.Total() != test.want {
					t.Errorf("got %+v, and %v in all", got, meter.Total())
				}
			})
		})
	}
}

func TestAnOutageThatIsFoundLateCountsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter := NewTracker().NewMeter()
		command, began := meter.Open(Lost{}), time.Now()
		time.Sleep(time.Second)
		meter.Charge(began, Verdict{Brief: time.Second})
		time.Sleep(time.Second)
		meter.Await(Outage{Cause: Silence, Reason: "silent"}, began, time.Now())
		if got := command.Lost(); got.Excused() != 2*time.Second || got.Brief != 0 {
			t.Errorf("got %+v", got)
		}
	})
}

func TestACommandCatchesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter := NewTracker().NewMeter()
		command := meter.Open(Lost{})
		late := func(d time.Duration) {
			since := time.Now()
			time.Sleep(d)
			meter.Charge(since, Verdict{Cause: Store, Waited: d, Late: d, Reason: SlowStore})
		}
		for range 1000 { // a long command meets many slow reads
			late(400 * ms)
			time.Sleep(10 * time.Second)
		}
		before := command.Behind()
		late(2 * time.Second)
		time.Sleep(CatchUp*time.Second - ms)
		still, next := command.Behind(), meter.Open(Lost{}).Behind()
		time.Sleep(ms)
		if before != "" || still != SlowStore || next != "" || command.Behind() != "" {
			t.Errorf("it was behind for %q, %q and %q, and the next command for %q", before, still, command.Behind(), next)
		}
	})
}

func TestLoadingStopsADeadlineOnlyForSoLong(t *testing.T) {
	lost := Lost{Loading: 3 * time.Minute}
	for timeout, want := range map[time.Duration]time.Duration{time.Second: 2 * time.Minute, 2 * time.Minute: time.Minute, time.Hour: 0} {
		if got := lost.Overdrawn(timeout); got != want {
			t.Errorf("under a timeout of %v: got %v, want %v", timeout, got, want)
		}
	}
}

// The command has a timeout of 20 s, and reads 8 MiB a second from a healthy store. Its sandbox has inherited 400 MiB.
func TestOnlyFetchingItsDataOverAndOverUsesUpADeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter := NewTracker().NewMeter()
		command := meter.Open(Lost{})
		look := Look{Elapsed: time.Second, CPUs: 2, Threads: threads{ForPage: 1}}
		for second := 1; second <= 200; second++ {
			since := time.Now()
			time.Sleep(time.Second)
			meter.Charge(since, Judge(look, Conditions{Store: Part{Busy: true, Bytes: 16 << 20, Waiting: 2}}))
			own, hosts := command.Lost().Split(20*time.Second, 400<<20)
			if want := time.Duration(max(second-100, 0)) * time.Second; own.Round(ms) != want || hosts != 0 {
				t.Fatalf("after %d s, %v is its own and %v its host's", second, own, hosts)
			}
		}
	})
}
