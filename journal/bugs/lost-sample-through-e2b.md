# Through E2B, a lost sample was a timeout, and Harbor's prebuilt templates were not guarded

**Ids:** UK-5, UK-6, UK-12. An independent check found them. UK-5 and UK-12 are what was left of [BK-7](verifiers-reads-on.md).

**How it showed.** When a sample's host died, Inspect was told that its command had timed out, and a correct sample was scored as wrong (UK-5). So it was when its gateway was restarted, and the next one found the sandbox destroyed (UK-12). With `--ek prebuilt_template_id`, Harbor scored a fault as 0 (UK-6).

**Cause.** A lost sandbox was "not found", which to E2B's SDK is a kind of timeout. And a gateway knew Harbor's trials only by their templates' names.

**Fix.** To one of Inspect's samples a loss is an interruption, and its later calls get 401, as after any other fault. A gateway that has not served it reads its labels first or, if it has been destroyed, goes by a prefix of its token. A sandbox with Harbor's `harbor.context_id` is a trial, whatever its template.

**Test.** `test_a_loss_is_no_timeout_to_one_of_inspects_samples`, `test_a_sample_that_has_been_ended_is_no_timeout_at_another_gateway` and the last row of `test_a_gateway_that_stops_times_no_command_out`. All failed without the fix, as did `test_a_lost_sandbox_is_no_timeout_to_a_scorer`, under `make known`.
So did `test_a_lost_sandbox_is_no_timeout_to_a_scorer`, under `make known`, which runs Inspect itself.

**Cost.** A second read of etcd for a call to a lost sandbox that the gateway does not know. A trial of a prebuilt template now loses its sandbox at its first fault, as the others do.
A sample that was killed or has expired gives an error too, and no timeout. A gateway of an earlier build refuses a sample's token. A retry that reaches no gateway at all is [still a timeout](harbor-through-e2b.md).

**Attempts to break it.** An independent check ran Inspect: a killed host was an error, where 4cffd5c scored it, a hold was scored as correct, and a command's own timeout as wrong. A sample's token worked for signed URLs, ports, `connect` and forks, but `is_running` of a killed sample now raises, where it gave `False`, and so it does after a death at the sample's own memory limit (XK-1, which is [fixed](own-memory-limit-through-e2b.md)). Harbor's `prebuilt_template_id` was only read.
