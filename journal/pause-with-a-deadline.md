# A pause with a deadline

A preemption gives a fixed notice. A caller that merely gave up on its pause learnt little, since a host reports 128 sandboxes at a time, once all of them are done.

So the gateway keeps the time. It ends its calls to hosts a tenth of the deadline early, 3 s at most, waits half of that for commits on their way, and reads the rest from their records.
Hosts take sandboxes by size, the smallest first, in classes a factor of four apart. What that order gains was not measured.

"Saved" is certain and "not saved" is not: a commit that waits for etcd may land afterwards, with its hold. The first test assumed otherwise, and hung on that hold.
Settling every commit would have made the deadline depend on etcd.

At first the unsaved came only from a last listing, which 4 of 14 pauses with a deadline of a second or less had no time for. Those found earlier are now named as well.
