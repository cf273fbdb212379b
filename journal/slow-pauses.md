# A pause at any speed of the store, and a host that stops

## Problem
Through a link of 45 Mbit/s, a pause of 32 sandboxes with 2 GB failed after 602 s with none saved, having sent 4 GB. A group shared one
upload and one limit of five minutes, nothing was committed before all was stored, and a retry reused nothing. A stopping host gave up after
three tries, and lost the files of a sandbox that it could not capture.

## Timeouts count from the last byte
Beneath the five minutes lay a second cliff: each put had 10 s, however many shared the link. We sent 56 packs of 4 MiB at once, as seven groups do, to a
server that discards them, through `tc tbf`. Three runs each, all side by side on a busy machine. The link alone needs 42 and 188 s.

| | 45 Mbit/s: time | bytes sent | 10 Mbit/s: time | bytes sent | first pack stored |
|---|---|---|---|---|---|
| Timeouts by the clock | 71, 111, 112 s | 1.6 to 2.5 times | all 56 failed | | never |
| Timeouts by silence | 46, 46, 47 s | 1.02 to 1.04 | 202, 245, 255 s | 1.01 to 1.25 | 22 to 41 s |
| **The same, and a window on puts that are sending** (d6f0e25) | 44, 44, 44 s | 1.00 | 198, 199, 205 s | 1.00 to 1.04 | 5 to 9 s |

Bytes that a second try sends again are no progress, or a store that reads every request and answers none would never time out.
`TCP_NOTSENT_LOWAT` keeps the kernel from swallowing a whole pack, after which a slow link would look silent.

**A wrong guess.** We built the window to protect the host's renewals. A small echo beside the puts was no faster for it: at worst 0.4 to 1.1 s with
the window at 10 Mbit/s, and 0.4 s without. It stays for the time and the bytes. Its cost on a fast store was not measured.

## Small steps
An upload for each sandbox would have been simplest, but siblings would no longer share packs or equal chunks. So the group keeps its upload, writes
about 128 MiB of sandboxes at a time, and commits each as soon as the packs that it reaches are stored (98b0799).

That does nothing for one large sandbox. So the upload of a failed or abandoned pause stays open for ten minutes, with the map from hashes to locations.
The next try captures again, and finds most chunks there. We did not keep the sandbox stopped between tries: its caller may never come back.

`TestPauseThroughASlowLink` gives up halfway through 128 MiB and tries again; 133 MiB were sent.
In one run of the full form, 64 sandboxes with 2,015 MB were paused to Ceph in 377 s, which is 1.05 times what the link needs.

## Holds
A hold is one bit in the sandbox's record, written by the commit that pauses it. A host refuses to claim such a record unless a client asked for a resume, so the
barrier is etcd's, and a gateway's stale read cannot pass it. Every pause overwrites the bit and no resume clears it, so a resume that fails after its claim leaves the hold in place.
A waiting call is sent back every 30 s with the reason, and clients do not count that against their patience.

## A stopping host
It now has no limit on time, in the daemon, the warden or the unit, and gives up no sandbox that waits for the store. A failed capture counts only if the fence
was open and the store answering. After two, the host kills the processes and saves the files. The sandbox is recorded as lost, with those files as its
saved state: resuming it silently without its processes would break rule 6.
