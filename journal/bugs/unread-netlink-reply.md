# An unread netlink reply kept a sandbox from being paused

**Ids.** A part of KN-4. The rest is in [bug-refused-pauses.md](refused-pauses.md). **Found** before 20b9ba7, whose review listed it.

**How it showed.** A program had asked for the list of links, and had not read it, or not its end. Every capture was refused.

**Cause.** Only the first datagram can be peeked at. No socket of ours can send from the kernel's port, and glibc and iproute2 pass over whatever comes from another.

**Fix.** The request is guessed from the first datagram: a dump, one link, one route, or the request that an error quotes (`fds/netlink_queue.go`). It is tried on a socket of ours, and only requests that read are sent.
If that socket then begins alike and holds exactly as much memory (`SO_MEMINFO`), nothing else is queued, and a restore sends the request again. The original is only peeked at.
Anything else is still refused by name: a notification, a reply of `sock_diag`, most filtered dumps, and whatever waits behind a reply. That includes an acknowledgement, which is as large as a denial.

**A bug of the first fix.** It emptied the queue once the first reply could be had again. A message behind that which could not was sent back from a port of ours, so its reader might drop it and hang, in the parent too.
The review of that fix found it. It cannot be kept truly, as no socket can be bound to the kernel's port, so it is refused again, before anything is taken.

**Test.** `keeps_unread_netlink_replies` in `fds/testdata/waiting.py`, which was refused without the fix, and `refuses_a_netlink_reply_that_cannot_be_asked_for_again`.
`refuses_a_netlink_denial_behind_a_reply` and `refuses_a_netlink_denial_within_a_dump` both failed with the first fix. Two of the sockets that the first test had, a reply with its acknowledgement and two replies, have left it since they are refused.
Expected to fail: the rows `two netlink replies` and `a netlink reply and its acknowledgement` in [test_pauses.py](../../sdk/python/tests/bugs/test_pauses.py).

**Cost.** The counters in such a reply are those of the restore. `NetlinkSocket` has a new field. A socket with two unread replies, or a reply and its acknowledgement, is refused, as at 20b9ba7, where the first fix kept most of those.

**Attempts to break it.** An independent review ran each case through a snapshot, a fork, a pause and a park: half-read dumps, glibc's dump of addresses, and three replies of one number, which held. A link asked for by name, with an acknowledgement,
came from another port, and what `ip` asks was still refused; more requests are guessed since, and those held at a second try. The review also found the bug above, and that a reply of `sock_diag` and a denial are still refused.
An independent check tried the second fix through a snapshot, forks, parks and a pause. Eighteen dumps of links, addresses and routes, unread or half read with
five sizes of buffer, held, as did two threads in a loop of `getifaddrs`. A reply with its acknowledgement is refused, as is said above.
Another read the changes to the tests, and ran nothing. Neither test existed at 20b9ba7, so no check of that commit is lost. They ask less than they did of the first fix: a refusal and an unharmed parent, where a fork was wanted.
Both have a marked test.
