package governor

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/forkyard/forkyard/internal/host/policy"
)

type outcome string

const (
	outcomeDone     outcome = "done"
	outcomeDeclined outcome = "declined" // the sandbox was not idle after all
	outcomeFailed   outcome = "failed"

	outcomeGranted outcome = "granted"
	outcomeDelayed outcome = "delayed"
	outcomeRefused outcome = "refused"
)

var (
	actions = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "forkyard_policy_actions_total", Help: "What the host has done to stay within its memory, disk and cores, and why.",
	}, []string{"action", "reason", "outcome"})
	requests = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "forkyard_policy_requests_total", Help: "Requests for capacity or for a turn to run, and why they were delayed or refused.",
	}, []string{"request", "reason", "outcome"})
	waited = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "forkyard_policy_wait_seconds_total", Help: "How long those requests have waited, by their last reason.",
	}, []string{"request", "reason"})
	waitingNow = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "forkyard_policy_waiting", Help: "Requests that are waiting now.",
	})
	shares = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "forkyard_policy_memory_share", Help: "The host's memory on the policy's scale, and the share of recent time stalled for it.",
	}, []string{"reading"})
	diskFree = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "forkyard_policy_disk_free_bytes", Help: "How much of the host's disk is not spoken for.",
	})
)

func countAction(action policy.Action, o outcome) {
	actions.WithLabelValues(action.Verb.String(), string(action.Why), string(o)).Inc()
}

func countRequest(kind policy.Kind, o outcome, why policy.Reason, wait time.Duration) {
	requests.WithLabelValues(kind.String(), string(why), string(o)).Inc()
	if wait > 0 {
		waited.WithLabelValues(kind.String(), string(why)).Add(wait.Seconds())
	}
}

func countRefusedCapture() {
	requests.WithLabelValues("capture", string(policy.DiskShort), string(outcomeRefused)).Inc()
}

func observe(sample policy.Sample, plan policy.Plan, waiting int) {
	shares.WithLabelValues("used").Set(plan.Readings.Used)
	shares.WithLabelValues("working_set").Set(plan.Readings.WorkingSet)
	shares.WithLabelValues("pinned").Set(plan.Readings.Pinned)
	shares.WithLabelValues("stall").Set(plan.Readings.Stall)
	diskFree.Set(float64(sample.DiskFree))
	waitingNow.Set(float64(waiting))
}
