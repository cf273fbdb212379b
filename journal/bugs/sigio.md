# A writer never gets its SIGIO, and a terminal's reader gets one too many

**Status.** Each form is fixed or refused by name, and its tests pass: [unread-input.md](../unread-input.md). What follows is the record up to then.

**Ids:** GC-3. An independent check found it. It breaks P9.

**How it shows.** A program with `O_ASYNC` fills a Unix or TCP socket until `EAGAIN`, and waits for `SIGIO`. Left alone, it gets that when its peer reads. After a fork it gets none, and so would wait for ever.
And a snapshot sends `SIGIO` to the owner of a terminal that has `O_ASYNC` and an unread line, in the parent.

**Cause.** The kernel signals room only on a socket on which a send has failed (`SOCKWQ_ASYNC_NOSPACE`). A restored socket is new, and `setOwners` (`fds/owner.go`) sets only its flags and owner.
`saveQueues` (`fds/terminal_queue.go`) takes a terminal's input and types it again, with `O_ASYNC` still set.

**Fix.** None has been tried. A restore could signal the owner of each such socket that has unsent data, or make a send fail on it. A capture could clear `O_ASYNC` while it fills a terminal.

**Test.** `test_a_writer_gets_sigio_when_its_socket_has_room_again` and `test_a_snapshot_sends_no_sigio_for_a_terminal` in [test_order_and_segments.py](../../sdk/python/tests/bugs/test_order_and_segments.py) are expected to fail, under `make known`.
