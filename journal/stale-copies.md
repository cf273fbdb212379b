# What a stale copy can still do

## Problem
Outside checks saw two things after a takeover. Bytes that an old copy had written before its fence reached their destination 13.6 s after
the new copy began, when the network healed. And once in nine freezes of a whole machine, an old copy ran for about 40 ms when the machine woke.

## Bytes in flight
They lay in the host's own socket buffers. Now the daemon resets every outside connection when its term runs out, and its sockets have
`SO_LINGER` zero from the start, so the kernel discards them too if the daemon is killed. The price of that option is that an ordinary close must
first wait until the peer has acknowledged everything. The relay used to ask whether the warden had frozen the sandboxes; it now reads the
clock itself before each write.

This costs something. A connection used to survive an outage of etcd, frozen with its sandbox, and now does not. A command that was using it is
`Interrupted` if the fence lasted over a second. After a shorter fence it sees a reset, as on any network, and is not excused. We cannot tell at
the fence whether a successor will come.

## Running for a moment: not closed
When a machine wakes, the kernel makes every thread runnable at once. Whatever stops the sandboxes must itself be scheduled, and they have the
other cores meanwhile. These were reasoned about first:

| Option | Why not |
|---|---|
| A timer in each jail's init, on `CLOCK_BOOTTIME`, that kills it | Init must still run in order to take its namespace with it. And every renewal would have to reach every sandbox. |
| A kill timer in every process | Programs could see and delete it, and it is state that a capture must hide. |
| A real-time priority for the warden | It shortens the moment to a wake-up and a write, and does not remove it. |
| A CPU quota as a lease | The kernel refills it by itself each period. |
| A scheduler class in BPF that reads the deadline | It would work, but needs a program that declares a GPL-compatible licence, and Linux built with `sched_ext`. |

Then two were tried, in a small C program on an idle VM of 4 cores with Linux 7.3. Eight processes spin and read the clock, and a warden freezes them at a deadline
on `CLOCK_BOOTTIME`. The machine stops across that deadline in one of two ways: a freezer above all of them, or threads of a higher real-time priority that take every core.
Neither is a hypervisor's suspend. Each cell is in how many of 30 wakings any process ran after the deadline, and for how long at worst.

| The warden | Thawed together | Cores given back |
|---|---|---|
| An ordinary thread, at nice -20 | 30; 0.3 ms | 30; 8.8 ms |
| Try 1: a real-time thread | 30; 0.6 ms | 30; 0.4 ms |
| Try 2: a real-time thread pinned to each core, which spins until the freeze is written | 6; 0.3 ms | 1; 0.03 ms |

The second makes it rare, and does not close it. It would need a thread outside the Go runtime on every core, woken at every renewal, and a privilege that containers often lack. Neither was kept.

So the promise is about effects. In that moment a copy can change only its own memory and disk, which are thrown away. It cannot answer (the daemon reads the
clock after making each answer), save (the commit is guarded by the incarnation) or send (above). A virtual machine whose `CLOCK_BOOTTIME` stands still while
it is suspended defeats all three but the save, for up to a term. That assumption is rule 5's, and is unchanged.
