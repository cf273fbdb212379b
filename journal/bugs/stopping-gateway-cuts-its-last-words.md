# A gateway that stopped could cut an E2B command's stream before it had said why

**Id.** CI-53. **Found by** CI of 23483869, where `test_a_gateway_that_stops_times_no_command_out` got a cut stream for one of Harbor's trials.

**Cause.** A stopping gateway gave those streams one second. For a framework's trial the handler first destroys the sandbox, so that the fault is not scored, and that can take longer. That it did in that run is inferred.

**Fix.** It waits until those requests have ended, for 10 s at most, and then for that second.

**Test.** `test_a_gateway_that_stops_beside_a_slow_etcd_says_so`, which failed in the same way without the fix.
