# An outage that used up an agent's time was scored

**Ids:** TK-2. An independent check found it.

**How it showed.** Under our Harbor provider, an agent that needed 8 of its 20 s got a valid 0 when the gateway hung or was down for 15 s, or etcd for 23. Inspect's `time_limit` did the same.

**Cause.** [CL-15's fix](harbor-timeout.md) knew of pauses, and of what commands that had returned said that they had lost. No host counts the time before a call reaches it, and a cancelled command returns nothing.

**Fix.** A trial's client counts for itself (`Delays` in `_transport.py`): the waits between tries, a command that takes over a second to start, and a gateway that takes over a second to answer `/healthz` while a call is open.
When the time limit has passed, the host is asked what each cancelled command had lost. A command's length is no measure, as the agent decides that.

**Test.** [test_trial.py](../../sdk/python/tests/test_trial.py). Its five cases of outages failed without the fix. It also guards CL-15, and that an agent's own slowness is scored.

**Cost.** One small request a second for each call that stays open. An agent that runs out of time is not scored if a second was lost in these ways, even if that made no difference, and a trainer whose own event loop stands still
for over a second looks like a gateway that does. A sandbox that is held for its own writing delays its next command, and that is taken for our fault.

**Attempts to break it.** An independent check reran the first scripts for Harbor (a gateway that hangs or is down, and etcd away) and for Inspect. None was scored. A trial that ran out of time by one long command, many short ones, or beside 100 busy loops was still scored. One with 150 commands at once was not, as before the fix.
