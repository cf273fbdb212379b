# Placing a storm

**Problem.** In the [storm on 200 hosts](runs/fleet-table.md) the median host finished after 5.7 s and the last after 9.7, because it had been given 128 forks where an even share is 80.
A gateway asks three hosts how busy they are, and then gives the group to the best of them with no condition. In a storm, 2,000 groups do that within the same moment, so every answer is out of date when it arrives.
The weights make it worse: a host's reported speed and a snapshot's home multiply its whole backlog.

## Options
These are **simulations** (`gateway/storm_test.go`) of 400 hosts of one core, six gateways and 2,000 groups, five runs each. Hosts differ in speed by 12%, and report that with an error of 20%. A busy host answers after 50 ms on average.

| Option | The last host's time over the least | Most groups on a host (its share is 5) | Offers for each group |
|---|---|---|---|
| As it was | 2.0 to 2.5 | 11 to 15 | 3.1 |
| Hold a host to its answer, and draw others if it has been given more since (in the commit "a prototype that holds hosts to their answers in a storm") | 1.8 to 2.0 | 9 to 11 | 4.8 |
| The same, with starts that are under way counted as busy until they end | 1.7 to 2.0 | 9 to 11 | 5.2 |
| A host declines while it has over 16 sandboxes a core to start. The gateway waits about 0.1 s and asks the best of eight others. | 1.4 to 1.5 | 8 to 9 | 8.7 |
| **The same, but it asks any host that has room** | **1.3** | **7** | 8.0 |

## Choice
A group that would only wait at a host now waits at its gateway, and goes to the first host that it finds ready for more. This is late binding: quick machines come back for more sooner, so nobody has to know their speed.
A host may have one group under way and one waiting, so it never idles while a gateway asks.

- A group asks for 10 s at most, or for half of its caller's `queue`. Then it goes to a host as before, so an overloaded cluster queues and refuses as it did.
- A fork of several groups does not ask again, as its own reservations would keep the hosts behind.
- A snapshot's first children stay on its host, as they did.

**A wrong guess.** We first thought that a bar which rises for the whole fleet would be enough, as it is for balls and bins. It gained little, since the bar is scaled by each host's weight.

**What stands in the way.** A group is a fifth of a host's share and stays on one host, so the last host ends about one group's time after the mean.
