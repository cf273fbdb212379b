# A wait for the host uses up an agent's time, and that is scored

**Status.** Fixed. During any call the provider already asked its gateway for a sign of life each second. It now asks `/reach/SANDBOX`, which the gateway answers once the sandbox's host has. That reads no record, a sandbox cannot slow it, and it covers listings, removals and input too. What follows is how it stood before.

**Ids:** WK-9, WK-2. An independent check found it. Part of it is **open.**

**How it showed.** Under our Harbor provider an agent that needed 5 of its 25 s got a valid 0, when its host was cut from the gateway for 30 s during a command (WK-9). So it did after a cut of 9 s. Inspect's `time_limit` did the same.
An agent also got a valid 0 when its host's daemon stood still for 3.5 s during an upload (WK-2). The same stall during a command was not scored.

**Cause.** [TK-2's fix](outage-uses-up-agents-time.md) counts a client's retries, a late start, a silent gateway, and what a command has lost on its host. A command whose host is cut off loses nothing there, and the gateway
tries again by itself (`follow` in `gateway/guest.go`) while it answers the client. File calls are not timed at all.

**Fix.** A read, a write, a `stat` or a `mkdir` that waits for over a second counts as a delay (WK-2). So does the look at the sandbox that follows a time limit, which takes that long if its host is still cut off (WK-9).

**Test.** `test_harbors_own_timeout_after_a_call_that_has_waited_is_not_scored`, and the two that end in `after_the_host_is_cut_from_the_gateway_is_not_scored`, in [test_rewards.py](../../sdk/python/tests/frameworks/test_rewards.py), under `make known`. They failed without the fix.

**Cost.** A trial that runs out of time has no reward if one such call was slow for any reason. A sandbox that can slow its own file calls is excused, [as one that delays a start is](delayed-start-is-excused.md).

**Still open.** A cut during a command that ends before the time limit is still scored, and one row of Harbor's test is expected to fail. Nor is a wait counted in a listing, a removal or a command's input, which a sandbox can make slow.
Two cures were weighed, and neither was built. To compare a command's `run_us` with the client's clock would excuse any sandbox that draws out the end of its output. To ask for the record while a command runs
would cost a read of etcd every second for every trial. The host would have to say when it sent the exit.

**Attempts to break it.** An independent check ran Harbor agents that time out with no fault: after a small upload they got 0, and after an upload of 288 MiB in three of four trials; the fourth, on an overloaded machine, had no reward. A sandbox that holds a lease on a file while it is downloaded has its timeout excused, as it had before this fix (ZK-3). The cut from the gateway was only read.
