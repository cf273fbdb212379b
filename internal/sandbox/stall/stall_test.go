package stall

import (
	"testing"
	"testing/synctest"
	"time"
)

const ms = time.Millisecond

type holder interface {
	Begin(Cause, string) func()
}

func holdFor(h holder, cause Cause, d time.Duration) {
	end := h.Begin(cause, "held")
	time.Sleep(d)
	end()
	end()
}

func TestCharges(t *testing.T) {
	type by = [none]time.Duration
	for name, test := range map[string]struct {
		script      func(*Tracker, *Meter)
		want        by
		interrupted bool
	}{
		"a long fault interrupts": {
			func(host *Tracker, _ *Meter) { holdFor(host, Fence, 1001*ms) },
			by{Fence: 1001 * ms}, true,
		},
		"short faults with breaks do not": {
			func(_ *Tracker, m *Meter) {
				holdFor(m, Host, 900*ms)
				time.Sleep(ms)
				holdFor(m, Host, 900*ms)
			},
			by{Host: 1800 * ms}, false,
		},
		"short silences add up": {
			func(_ *Tracker, m *Meter) {
				holdFor(m, Silence, 800*ms)
				time.Sleep(100 * ms)
				holdFor(m, Store, 400*ms)
			},
			by{Host: 800 * ms, Store: 400 * ms}, true,
		},
		"unless they leave more time than they take": {
			func(host *Tracker, _ *Meter) {
				for range 10 {
					host.Beat()
					time.Sleep(800 * ms)
					for range 17 {
						host.Beat()
						time.Sleep(Interval)
					}
				}
			},
			by{Host: 8 * time.Second}, false,
		},
		"no time is charged twice": {
			func(_ *Tracker, m *Meter) {
				holdFor(m, Pause, time.Second)
				since := time.Now().Add(-time.Second)
				time.Sleep(3 * time.Second)
				m.Charge(since, Verdict{Cause: Store, Waited: 2 * time.Second})
				m.Charge(since, Verdict{Cores: 2 * time.Second})
			},
			by{Pause: time.Second, Store: 2 * time.Second, CPU: time.Second}, false,
		},
		"nor when a wait turns out to have been for an outage": {
			func(_ *Tracker, m *Meter) {
				since := time.Now()
				time.Sleep(300 * ms)
				m.Charge(since, Verdict{Cause: Store, Waited: 300 * ms})
				time.Sleep(701 * ms)
				m.Await(Outage{Cause: Store, Reason: "out"}, since, time.Now())
			},
			by{Store: 1001 * ms}, true,
		},
		"a silence costs what it lasted, however late its sandbox is looked at": {
			func(_ *Tracker, m *Meter) {
				since := time.Now()
				time.Sleep(time.Minute)
				m.Await(Outage{Cause: Silence, Reason: "out"}, since, since.Add(500*ms))
				time.Sleep(time.Minute)
			},
			by{Host: 500 * ms}, false,
		},
		"faults in a row make one stretch": {
			func(host *Tracker, m *Meter) {
				holdFor(m, Store, 600*ms)
				holdFor(host, Fence, 600*ms)
			},
			by{Store: 600 * ms, Fence: 600 * ms}, true,
		},
		"pauses and queues never interrupt": {
			func(_ *Tracker, m *Meter) {
				holdFor(m, Pause, time.Hour)
				holdFor(m, Queue, time.Hour)
			},
			by{Pause: time.Hour, Queue: time.Hour}, false,
		},
		"a sandbox that tips its host over only queues": {
			func(host *Tracker, m *Meter) {
				defer host.Begin(Host, "held")()
				holdFor(m, Growth, time.Minute)
			},
			by{Queue: time.Minute}, false,
		},
		"a sandbox that stalls its host earns nothing": {
			func(host *Tracker, m *Meter) {
				defer host.Begin(Host, "held")()
				holdFor(m, Own, time.Minute)
			},
			by{Own: time.Minute}, false,
		},
		"another sandbox's hold costs nothing": {
			func(host *Tracker, _ *Meter) { holdFor(host.NewMeter(), Store, time.Minute) },
			by{}, false,
		},
		"a late report reaches back to the command's start only": {
			func(_ *Tracker, m *Meter) {
				time.Sleep(500 * ms)
				m.BeginAt(time.Now().Add(-time.Hour), Store, "held")
			},
			by{Store: 500 * ms}, false,
		},
		"a silence counts though it began just after a beat": {
			func(host *Tracker, _ *Meter) {
				host.Beat()
				time.Sleep(LeastSilence + ms)
			},
			by{Host: LeastSilence + ms}, false,
		},
		"missing beats are a stall, before the next beat comes": {
			func(host *Tracker, _ *Meter) {
				host.Beat()
				time.Sleep(LeastSilence)
				host.Beat()
				time.Sleep(3 * time.Second)
			},
			by{Host: 3 * time.Second}, true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				host := NewTracker()
				meter := host.NewMeter()
				account := meter.Open(Lost{})
				test.script(host, meter)
				got := account.Lost()
				if got.By != test.want || (got.Interruption != "") != test.interrupted {
					t.Errorf("got %+v, want %v and interrupted %v", got, test.want, test.interrupted)
				}
			})
		})
	}
}

func TestOwnHoldsAreNotExcused(t *testing.T) {
	lost := Lost{By: [none]time.Duration{Own: time.Hour, Pause: time.Second, Store: time.Second}}
	if got := lost.Excused(); got != 2*time.Second {
		t.Errorf("got %v, want 2s", got)
	}
}
