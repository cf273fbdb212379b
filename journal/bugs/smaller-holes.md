# Smaller ways to hurt a neighbour

**Ids:** KN-45. It is open. **Found** before 20b9ba7, whose review listed it.

**How it shows.** Smaller ways to hurt others: ids above 65,535 and, on cgroup v1, TCP buffers are shared; greedy captures, hostile ELF files and fork bombs slow a host;
anonymous requests can shut off public ports, and could signed URLs.

**Cause.** Each is a resource that is shared, or bounded only in part. [docs/security.md](../../docs/security.md#not-defended) lists them.

**Test.** Expected to fail:
- `test_sandboxes_share_no_count_of_a_high_user_id` in [sdk/python/tests/bugs/test_full_host.py](../../sdk/python/tests/bugs/test_full_host.py), run by `make known`
- in [sdk/python/tests/bugs/test_shared_machine.py](../../sdk/python/tests/bugs/test_shared_machine.py), run by `make known`: `test_tcp_buffers_count_against_the_memory_limit`,
  `test_greedy_captures_leave_room_for_a_neighbours_park`, `test_a_hostile_program_is_searched_only_once`, `test_a_dockerfile_of_many_variables_does_not_keep_a_gateway_busy` ([why](build-memory.md)) and `test_a_fork_bomb_does_not_hold_up_calls_to_its_sandbox`.
  Beside a bomb that did not end by itself, one call had no answer for about two minutes, when the run was stopped.
- `TestDenialsOfStrangersDoNotShutOutAPublicPort` in [internal/gateway/e2b/anonymous_test.go](../../internal/gateway/e2b/anonymous_test.go)

**Fix.** A signed URL is now tried against its sandbox's first 32 generations, which needs no read of etcd and so none of the turns that strangers use up (`TestDenialsOfStrangersDoNotShutOutAValidSignature`, which failed before).
A wrong signature costs up to 160 more HMACs for each API key. Only etcd knows whether a port is public, or a later generation; the first request for those can still get 429 during a flood, as hosts freeze if etcd is slow.
Nothing else has been tried since it was listed. Earlier work is in [hogs.md](../hogs.md).

**Cost.** Those HMACs, which were not timed.

**Attempts to break it.** An independent check used signed URLs after a hold, and at over 32 generations, and they worked. One with a changed signature or path, and one from before a rollback, were refused. No flood of strangers was tried.
