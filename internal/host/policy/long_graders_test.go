package policy

import (
	"testing"
	"time"
)

func TestGradersThatRunForMinutesDoNotInterruptEachOther(t *testing.T) {
	for cores := 1; cores <= 5; cores++ {
		d := newDrawnHost(1)
		d.host.Cores = cores
		suite := stage{length: 3 * time.Minute, threads: float64(min(2, cores))}
		d.mustLoseNothing(t, d.add(cores+1, 0, Request{Bounded: true, CPUs: 2, Text: 1}, suite))
	}
}

func TestGradersKeepWaitingWhileThoseOfAnotherTaskGoAhead(t *testing.T) {
	for cores := 1; cores <= 4; cores++ {
		d := newDrawnHost(1)
		d.host.Cores = cores
		suite := stage{length: 20 * time.Second, threads: float64(min(2, cores))}
		d.add(16, 0, Request{Bounded: true, CPUs: 2, Family: "first", Text: 1}, suite)
		d.add(4, 3*time.Second, Request{Bounded: true, CPUs: 2, Family: "second", Text: 2}, suite)
		d.mustLoseNothing(t, d.jobs)
	}
}

func TestAnEndlessGraderThatLeavesACoreKeepsOthersWaitingForTwoMinutes(t *testing.T) {
	d := newDrawnHost(1)
	d.host.Cores = 2
	d.add(1, 0, Request{Bounded: true, CPUs: 2}, endless)
	d.mustStartWithin(t, 125*time.Second, d.add(4, time.Second, Request{Bounded: true, CPUs: 2}, echo))
}

func (d *drawnHost) mustLoseNothing(t *testing.T, jobs []*job) {
	t.Helper()
	d.run(20*time.Minute, jobs)
	for _, j := range jobs {
		if j.ended == 0 || j.lost > time.Second {
			t.Fatalf("on %d cores, a grader ran from %v to %v and lost %v", d.host.Cores, j.began, j.ended, j.lost)
		}
	}
}
