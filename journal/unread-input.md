# What waits in a terminal or a socket was changed in silence

**Ids.** GT-1 to GT-4, ZC-4, ZC-5, ZC-6, WC-2, GC-3, GC-4, CHK-15, XC-3, and parts of GC-5, WC-7 and UC-6, which are fixed or refused by name. GT-5 is open. Each has a file that says how it showed.

These had one cause: a capture read less of a queue than the kernel would show, or put it back by another road. The rule now is to ask for all that can be asked for,
and to refuse, before anything is taken, what could not be put back. A refusal can cost a pause, so it is kept for states that a program leaves by itself or that no packaged program is known to reach.

## Terminals
A canonical terminal has two queues. The line discipline holds 4,095 edited bytes, and the rest waits as it was typed. Reading the first lets in the second, which the capture's own mode then edited: it obeyed ^V (GT-3),
took a ^D for its own line end (GT-1), and knew no `VEOL` (GT-2). Each earlier fix had added a key to that mode.

| Option | |
|---|---|
| Turn the terminal raw, and read all | Nothing is edited, but the ends of lines are lost, and a ^D cannot be told from a typed NUL |
| Read lines up to the last byte, and then turn raw | The kernel drops the mark of a ^D that a read ends on, so `abc^D\n` comes back as one line |
| **Obey no key, but let those that end a line end one** | What was waiting comes through as it was typed, and no line grows beyond what the kernel keeps |

A mode has three keys for that, beside the newline. A terminal with four (return, `VEOF`, and a `VEOL` and `VEOL2` that differ) is refused while it has unread lines.
`EXTPROC` counts as raw, and `PARMRK` holds two bytes less (GT-4). A ^V that waits for its key is found by typing a ^D, which then ends no line. `O_ASYNC` is off meanwhile (GC-3), and an echo that had no room is let out in the program's own mode.

**Found on the way.** A shell reads raw, and turns the terminal canonical for its command, which makes one line of a full queue. Of an 11,000-byte line that had been pasted so, a capture kept 8,192.
Such a queue has no marks, so it is read by the second option above, and is made again by the same change of mode.

**GT-5 is what is left of that.** A line of over 4,095 bytes that was typed in canonical mode, behind one that is unread, is cut as a canonical read would cut it. Only a program that turns raw before it reads can tell.
Nothing shows whether input waits, so a refusal would meet every unread line, and the other two options each damage ordinary input.
And a NUL that waits just behind one line of 4,095 bytes is dropped, as it cannot be told from the mark of a ^D that ended that line. Nor does a read show whether a line's end was quoted and followed by ^D, which takes a byte more:
in a full queue, each such line has one key of those that waited taken literally.

## Sockets
| What | Now |
|---|---|
| An urgent byte on a connection that is not accepted (ZC-5) | The capture reads up to the mark, takes the rest inline, and sends that byte with `MSG_OOB` again |
| A datagram's TTL and TOS (WC-2) | Asked for while peeking, and set on the raw socket that sends it again |
| Datagrams that `UDP_GRO` had joined (WC-2) | Parted at their size, as any kernel may deliver them |
| Broadcasts (ZC-6, WC-2) | Sent to their old address |
| A socket that was bound to a device later (ZC-4) | Unbound while it is filled |
| A port that sockets share | Refused if the socket is bound to a broadcast address, or asks for destinations and has a datagram that could only be steered to it by another |
| An error queue (`IP_RECVERR`, WC-2) | Refused. No read leaves an entry in place, and only taking the error tells whether it is pending. glibc's resolver closes its socket at the error |
| A full socket with `O_ASYNC` (GC-3) | Refused. Whether a send has failed is not shown, and a queue of small writes comes back with room, so no send could be made to fail |
| A Unix datagram from before a `connect` to another (GC-5) | Refused |
| Credentials that only the sender had asked for (WC-7) | `SO_PASSCRED` is on while peeking. The old guess that this would move the ends of reads was wrong: a reader without the option joins the pieces again |
| The port of a refused client (WC-7) | Bound again, if a probe shows that it is held |
| `SO_REUSEPORT` and `SO_BINDTODEVICE` of a waiting connection (CHK-15) | Lent to the listener as the others are. A listener with `SO_LOCK_FILTER` is refused while connections wait |

## Others of a few lines each
A whole System V segment is attached in its place, which also ends GC-1. A later piece is cut from a duplicate of the one before, so that `shmdt` takes all (GC-4). An unlinked file drops the ACL that it inherits when it is made again.
`MCL_ONFAULT`, `coredump_filter`, the mode of `/dev/pts` and the removal of a link in `/dev` are saved. A `read` or `write` that was asleep on a socket, and whose number now leads to a file of the disk, gets `EBADF` even if it had a timeout (XC-3).

## Formats
The new fields are `Terminal.quoting`, `Pending.urgent_end`, `TCPSocket.bound`, `Packet.hop_limit` and `traffic_class`, and `State.terminals_mode` and `removed_links`. A build that drops them does as it did before, but that it leaves an urgent byte in the stream where it lost all from there on.

## Tests
The marked tests of those ids had failed, and pass. `fds/testdata/queued.py` has the other forms, and each refusal with its unharmed parent. All of those failed without the fixes.
We also compared 1,320 random terminals with twins that were left alone, through a snapshot, two forks and a park. That found slips in the first form, all at the byte where the queue is full, under `PARMRK` or with a `VEOL`.
Three of the terminals still differ, in the two last ways that GT-5 has; for two of them that is inferred from their bytes.
Expected to fail: `test_a_line_that_is_too_long_for_a_canonical_read_is_whole_for_a_raw_one` in [test_terminal_input.py](../sdk/python/tests/bugs/test_terminal_input.py).

**Cost.** By count, not timed: three ioctls for each canonical terminal, six lookups in `/dev`, a read of `coredump_filter` for each process, and one of `wchan` for each thread that waits in a `read` or `write`.
