package bench_test

import (
	"testing"

	"github.com/forkyard/forkyard/internal/bench"
	"github.com/forkyard/forkyard/internal/bench/report"
	"github.com/forkyard/forkyard/test/clustertest"
)

func TestSmokePassesAndLeavesNothing(t *testing.T) {
	cluster := clustertest.Start(t, "--hosts", "2")
	got, err := bench.Run(t.Context(), cluster.Client, bench.Config{Profile: "smoke", Seed: 1, Tasks: 1, Samples: 2, AllowInterrupted: true})
	if err != nil {
		t.Fatal(err)
	}
	if !got.OK || got.Counts[report.Correct] <= 32 || len(got.Groups) != 2 || got.Times[report.Preempted] == nil {
		t.Fatal(got)
	}
	if got.Counts[report.Grades] < got.Counts[report.Correct] || got.Counts[report.GradesWithinBound] > got.Counts[report.Grades] {
		t.Errorf("the grades are miscounted: %v", got.Counts)
	}
	status, err := cluster.Status(t.Context(), false)
	if err != nil || status.Sandboxes+status.Snapshots > 0 {
		t.Fatal(status, err)
	}
}
