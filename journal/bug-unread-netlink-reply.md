# An unread netlink reply kept a sandbox from being paused

**Ids.** A part of KN-4. The rest is in [bug-refused-pauses.md](bug-refused-pauses.md).

**How it showed.** A program had asked for the list of links, and had not read it, or not its end. Every capture was refused.

**Cause.** Only the first datagram can be peeked at. No socket of ours can send from the kernel's port, and glibc and iproute2 pass over whatever comes from another.

**Fix.** The queue is emptied, and the kernel is asked again (`fds/netlink_queue.go`). The request is guessed from the reply: a dump, one link, one route, or the request that an error quotes.
It is tried on a socket of ours first, and only requests that read are sent. If the first reply cannot be had again, nothing is taken, and the capture is still refused by name:
a notification, a reply of `sock_diag`, most filtered dumps. Such a message behind the first cannot be seen in time. It is kept, but then comes from a port of ours; **that is open**.

**Test.** `keeps_unread_netlink_replies` in `fds/testdata/waiting.py`, which was refused without the fix, and `refuses_a_netlink_reply_that_cannot_be_asked_for_again`.
Expected to fail, in [test_caught_midway.py](../sdk/python/tests/bugs/test_caught_midway.py): `test_a_netlink_error_behind_a_reply_still_comes_from_the_kernel`.

**Cost.** The counters in such a reply are those of the capture or the restore. `NetlinkSocket` has a new field.

**Attempts to break it.** A reviewer who did not write the fix ran each case through a snapshot, a fork, a pause and a park: half-read dumps, glibc's dump of addresses, and three replies of one number, which held. A link asked for by name, with an acknowledgement,
came from another port, and what `ip` asks was still refused; more requests are guessed since, and those held at a second try. The reviewer also found the open part above, and that a reply of `sock_diag` and a denial are still refused.
