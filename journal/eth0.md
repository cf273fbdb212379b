# An eth0 that leads nowhere

## Problem
A sandbox had only loopback, like `docker run --network none`, and tasks are validated on Docker's default network. An outside comparison found tests that
differ for that alone, so that a correct patch scores zero. glibc's `AI_ADDRCONFIG` does not count loopback, so Node 18 could not reach `localhost`.
Programs could not find their own address. And a connect to the outside failed at once, where published tests expect it to time out.

## Options
| | |
|---|---|
| A second address on loopback, labelled `eth0` | Nearly free, but the device still has the loopback flag, which `hostname -I` and Go's and Java's listings go by. Not built. |
| A veth pair, as Docker has | Two devices for each sandbox, one of them in the host's namespace. Not built. |
| **A device that drops everything** | One device, and nothing on the host. `dummy` is the usual driver. Our own kernel lacks it, so `ifb` stands in. |

The address is the same in every sandbox, so a socket that is bound to it, or still connecting from it, is restored like one on loopback.
With egress open, two routes of half the address space each overrule the default one, and lead to the [relay](egress.md).

## What it costs
`BenchmarkEmptyJails` builds and closes 1,500 jails with nothing in them, on an idle VM of 8 AMD cores. Each cell is the whole machine's CPU for one jail, in ms,
and then the wall time. The builds were run in turn; each figure is one run.

| | Four at a time on one Go thread | 32 at a time |
|---|---|---|
| Loopback only | 4.0, 4.0, 5.3, 4.2, 4.4; wall 1.5, 1.5, 2.0, 1.6, 1.6 | 5.8, 5.9, 4.9, 5.3, 5.8; wall 1.15, 1.31, 1.04, 1.10, 1.15 |
| **eth0, with IPv6 off by sysctl** | 4.9, 5.0, 5.6, 5.0, 4.9; wall 1.8, 1.8, 2.0, 1.8, 1.8 | 8.6, 6.7, 7.1, 6.5, 8.1; wall 1.74, 1.35, 1.43, 1.25, 1.56 |
| eth0, with IPv6 off by an MTU of 1,279 (cee8a2a) | 6.4, 5.0, 5.2, 4.8; wall 2.5, 1.8, 1.9, 1.8 | 5.9, 9.1, 6.6, 7.4; wall 1.23, 2.22, 1.33, 1.40 |

So the device costs 0.8 ms by the medians, and 1.3 ms in a storm, where the kernel's one lock for network devices is contended. **That alone uses up the
1 ms that was allowed for it together with the stubs and the limit files.** It does not serialise a storm: 8 cores still make 700 jails a second, where they made 870.
A profile shows registering and unregistering the device, and nothing that we could leave out. Reusing network namespaces would save all of it, and was not tried.

**A wrong guess.** Writing `disable_ipv6` retries while that lock is taken, and a device with an MTU under 1,280 gets no IPv6 state at all, so we expected the
third row to be clearly cheaper. It was not, and an odd MTU is one more thing to explain, so it is gone again.

## ping
Debian's `ping` asks for `NET_RAW` by a file capability, and cannot even start if the bounding set lacks that. So root now has it, as under Docker, and the
filter denies what it would give: raw and packet sockets, `IP_TRANSPARENT` and `SO_MARK`. `ping` then uses a datagram socket, which a capture treats like UDP.
With egress open the relay's routes made the sandbox answer a ping of any address itself, so a rule drops those.
