# Through E2B, a held command ended half a second to a second later than the manual says

**Id.** CI-51. **Found by** CI of fa0a53cc, where `test_a_held_command_that_arrives_late_is_no_timeout` failed. Its traceback was not kept, so that this was the cause is inferred.

**Cause.** The manual says that a held command ends 1.5 s before its caller's deadline. The gateway first asked the host about the command, and only then looked for a hold.
That question waits for a hold to end, until about a quarter of a second before its own deadline. So 60 calls with a timeout of 5 s ended after 4.02 to 4.03 s, and slow reads of etcd put that off by up to half a second more.
The test's request arrives 0.35 s late, which left as little as 0.15 s before the SDK's `TimeoutException`. A trainer scores that.

**Fix.** The gateway looks for a hold beside its question. The same 60 calls end after 3.50 to 3.60 s. It costs one more read of etcd for a command that comes within 1.5 s of its timeout.

That look needs etcd, and with etcd stopped for 1.5 s the test failed again. So if the command has not even started, a quarter of a second without an answer counts as a hold. Such a command might still have finished in its last second.

**Test.** That test now also wants the hold to be named as the reason, and has a case with etcd stopped. Each failed without its part of the fix.
