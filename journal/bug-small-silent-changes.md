# Small things change in silence

**Ids:** ST-12. It is open.

**How it shows.** A dozen rare things change in silence. The worst loses TCP data behind an urgent byte.

**Cause.** Each has a cause of its own. `SIOCINQ` and a peek stop at the urgent mark (`fds/tcp.go`). UDP sockets are bound explicitly, and filled before they are
connected. The kernel chooses again among listeners that share a port. A spent one-shot watch stays armed for hangups. An unlinked FIFO becomes a pipe. Continues are not
asked for. `fds/terminal.go` compares a session with a thread's id. `F_NOTIFY` is accepted and dropped. Only one name of a socket is bound again. `sched_setattr` ignores
nice under `SCHED_IDLE`.

**Test.** Expected to fail:
- `test_data_behind_an_urgent_byte_is_kept` in [sdk/python/tests/bugs/test_kernel_state.py](../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`
- `test_a_process_stays_undumpable` in [sdk/python/tests/bugs/test_kernel_state.py](../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`
- `test_udp_can_be_disconnected` in [sdk/python/tests/bugs/test_kernel_state.py](../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`
- `test_datagrams_stay_with_their_socket` in [sdk/python/tests/bugs/test_kernel_state.py](../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`
- `test_waiting_connections_stay_with_their_listener` in [sdk/python/tests/bugs/test_kernel_state.py](../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`
- `test_a_spent_one_shot_watch_stays_quiet` in [sdk/python/tests/bugs/test_kernel_state.py](../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`
- `test_an_unlinked_fifo_reports_no_hangup` in [sdk/python/tests/bugs/test_kernel_state.py](../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`
- `test_a_continue_is_still_reported` in [sdk/python/tests/bugs/test_kernel_state.py](../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`
- `test_a_leader_without_its_first_thread_keeps_its_terminal` in [sdk/python/tests/bugs/test_kernel_state.py](../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`
- `test_f_notify_is_kept_or_denied` in [sdk/python/tests/bugs/test_kernel_state.py](../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`
- `test_a_second_link_to_a_socket_still_connects` in [sdk/python/tests/bugs/test_kernel_state.py](../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`
- `test_nice_is_kept_under_sched_idle` in [sdk/python/tests/bugs/test_kernel_state.py](../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`

**Fix.** None has been tried yet.
