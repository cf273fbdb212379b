# Six rare states never restore

**Ids:** ST-11. It is open.

**How it shows.** Five rare states of sockets, message queues and terminals give a save that is acknowledged and never restores. A sixth makes a snapshot lose its
sandbox.

**Cause.** An abstract name that a client uses again: the stand-in takes it (`fds/unix_restore.go`). `TCP_FASTOPEN` on a client cannot be set once connected. A UDP socket
that changed its family is bound explicitly, which makes it IPv6 only. A message queue's limit is set before its contents. One terminal more than the 128 is opened.
Urgent data on a Unix connection is refused after the accept.

**Test.** Expected to fail:
- `test_an_abstract_name_that_is_used_again_is_restored` in [sdk/python/tests/bugs/test_kernel_state.py](../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`
- `test_fastopen_on_a_client_is_restored` in [sdk/python/tests/bugs/test_kernel_state.py](../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`
- `test_udp_that_changed_its_family_is_restored` in [sdk/python/tests/bugs/test_kernel_state.py](../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`
- `test_an_overfull_message_queue_is_restored` in [sdk/python/tests/bugs/test_kernel_state.py](../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`
- `test_the_last_terminal_is_restored_beside_one_that_hung_up` in [sdk/python/tests/bugs/test_kernel_state.py](../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`
- `test_urgent_data_that_is_not_yet_accepted_loses_nothing` in [sdk/python/tests/bugs/test_kernel_state.py](../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`

**Fix.** None has been tried yet.
