package main

import (
	"regexp"
	"strings"
)

// A kind says whom a test may run beside.
type kind int

const (
	// quiet tests share their cores with other lanes.
	quiet kind = iota
	// alone tests have cores of their own.
	alone
	// last tests have too, and start only once all others have ended.
	last
)

const (
	// mostUse is the part of its cores that quiet lanes may use between them, on average.
	mostUse = 0.6
	// mostPeak is the part of its cores that a quiet test may use at its peak. A test of two cores that keeps one busy is above it.
	mostPeak = 0.4
	// leastUse is charged to a lane that uses less, which bounds the lanes on a core.
	leastUse = 0.2
)

func anyOf(patterns ...string) *regexp.Regexp { return regexp.MustCompile(strings.Join(patterns, "|")) }

// printDiskErrors matches the tests that make the kernel log a disk's errors. A host that has no perf events reads that log,
// and after ten such lines interrupts all its commands (journal/bugs/failing-disk.md).
var printDiskErrors = anyOf(
	`test_failing_disk\.py::test_(a_failed_read|waiting_for_memory)`, `test_read_errors\.py`, `whose_disk_has_died`, `without_perf_events`,
	`::TestAFailedRequestIsReportedOnceToItsOwnDisk$`, `::TestAWriteThatTheDeviceLosesIsNotAcknowledged$`,
	`::TestAServedImageIsLikeAPlainOne$`, `::TestASalvage$`, `::TestAHungImageServerLosesOnlyItsOwnSandboxes$`,
	`test_clones\.py::test_(the_end_of_the_image_server|a_clone_whose_original_is_lost)`,
)

// needQuietMachine matches the test of budgets. While any test has processes killed for memory, every host polls its idle sandboxes.
var needQuietMachine = anyOf(`^test/cost::TestCounts$`)

// needOwnCores matches the tests that use too little CPU for the record to show that they cannot share.
var needOwnCores = anyOf(
	// These overload their host, or measure who gets its cores.
	`/test_(overload|floods|sharing|full_host|shared_machine)\.py`, `starved`, `::TestShortProgramsAreExcusedTheirWaitsForCores$`,
	// These compare clocks, or want a timeout to be scored, which a stall of a second would excuse.
	`/test_(clocks_and_proc_mem|interrupted|hung_gateway)\.py`, `::test_\w*(is|are)_scored`, `arrives_late`, `test_steered_by_a_rollout`,
	`::test_a_background_job_that_lost_time_is_reported$`, `/test_stubborn_captures\.py`, `::test_a_pause_with_a_deadline_saves_one_family_after_another$`,
	// These need most of a core to get their work done within their limits.
	`::test_a_job_that_is_busy_while_its_host_is_shut_down`, `::test_episodes_survive_a_pause$`, `test_inspect\.py::test_page$`, `::test_a_sandbox_does_not_expire_while_its_renewals_are_refused`,
	// These want a timeout that is the command's own, or no excuse.
	`/test_rewards\.py`, `test_e2b\.py::test_(commands|an_earlier_pause_excuses_no_timeout)`, `::test_a_sandbox_earns_no_excuse`,
	`::test_a_scorer_that_never_calls_the_sandbox`, `::test_an_idle_connection_loses_nothing`,
	// These must make a call, or have some work done, within a few seconds.
	`/test_(holds|health_times|replay_times|replay_of_jobs|still_parks|unheard_leaves|janitor|e2b_late|input_in_stalls|services_resent)\.py`, `short_stalls_\w*add_up`,
	`::test_a_job_that_sleeps_while_its_host_is_shut_down`, `::test_an_outage_of_etcd_uses_up_no_time_to_live`, `::test_a_snapshot_waits_for_jobs`,
	`::test_a_copy_that_a_fault_has_interrupted`, `::test_a_commands_handle_does_not_join`, `::test_a_rollback_to_damaged_memory`,
	`::test_a_sandbox_cannot_hold_up_a_strangers_first_write`, `::test_a_sandbox_expires_though_janitors_keep_restarting`,
	`::test_a_steps_timeout_after_a_pause`, `::test_input_that_is_held_on_its_way`, `::test_time_spent_on_a_gateway_that_hangs`,
	`::test_the_repeat_of_a_read_is_interrupted_too`,
	// These give a parent a second to get its memory back, or else its workers' copies cost them time.
	`::test_workers_that_are_forked_after_an_offload_`,
	// This one stops its host's lazyfs for seconds.
	`::TestReadsOfAClonesOriginalHoldUpNoneOfTheHostsProcesses$`,
	// This one gives a host a second to check which store has taken its write.
	`::TestAWaitingPauseIsNotAcknowledgedByAnEarlierCopyOfTheStore$`,
)

func kindOf(t test, c cost) kind {
	switch {
	case printDiskErrors.MatchString(t.id()) || needQuietMachine.MatchString(t.id()):
		return last
	case !t.suite.shares() || needOwnCores.MatchString(t.id()) || c.peak > mostPeak*float64(t.suite.cores):
		return alone
	}
	return quiet
}
