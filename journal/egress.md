# Egress through a relay, with no device and no rule on the host

## Problem
Tasks are prepared online and rolled out offline. Egress must never reach the cluster, must stop when a host is fenced,
and must cost nothing to the 32,000 rollouts that have none. Several hosts can share a machine, and a crash must leave
nothing behind.

## Options
1. **A veth pair, with NAT and filters on the host.** It carries every protocol at full speed. But it needs forwarding
   turned on, an address plan, and rules in the machine's own firewall, which other software reorders and a crash leaves
   behind. A mistake in them fails open. Not built.
2. **A tap device and a TCP stack in user space.** Nothing changes on the host, but it is a large dependency that parses
   hostile packets in the daemon. Not built.
3. **A transparent listener inside the sandbox's namespace.** The sandbox's own kernel stack ends each connection, and the
   daemon opens an ordinary socket to the destination. Policy is one Go function, and without the relay there is no way out.

We chose 3. None of the three was timed; the choice rests on what fails and how.

## Holding the SYN
A plain transparent proxy accepts first and connects afterwards, so `connect` would succeed for closed ports and forbidden
addresses alike. Scripts that wait for a port, and programs that try several addresses, would get wrong answers. So each SYN
waits in a netfilter queue until the outer connection is made or has failed.

We assumed that a kernel with nftables has its `queue` expression. Ours has not, so the rules fall back to iptables' `NFQUEUE`
target. `forkyard doctor` tries them in a real jail.

## Costs
Only IPv4 TCP and DNS get out. Every failure looks like a refused connection. Bytes are copied by the daemon, on its CPU time.
A sandbox with egress sets up its rules at each start and wake, and costs the daemon four descriptors and two a connection.
Bytes that were already in the host's socket buffers still drain after a fence.

*Later:* they no longer do ([stale-copies.md](stale-copies.md)), and a sandbox has a device after all, though it leads nowhere ([eth0.md](eth0.md)).
