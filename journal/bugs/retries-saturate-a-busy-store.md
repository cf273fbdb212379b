# Hosts' retries kept a busy store saturated

**Ids:** LD-1. It is the likely cause of SLOW-1, J-2 and J-3. **Found by** the independent check of afa1f0ce.

**How it showed.** 64 sandboxes each read a cold MiB from a store of 1 MiB/s. Two hosts asked for 456 to 678 MiB, no read ended, and 51 to 64 sandboxes were lost.

**Cause.** A try was given up after 2 to 30 s and sent again, and a store also serves what has been given up. Once its queue was longer than that, it served nothing else.
Time in that queue also counted towards a call's two minutes, a probe's ten seconds, and the five seconds that strand a host.

**Fix.** In `store/blob`, for every kind of request:
- Silence counts from when the endpoint last answered any request that had waited at least half as long. So a queue that moves ends no try, call or probe. A request that younger ones keep passing is still silent, and ends as before.
- A call never gives up its first try, which keeps its place.
- After a silent try, a read or write of 16 KiB or more first *knocks* with a `HEAD` of the same object, which waits for the same disk and costs little.
- From the third try on, all silent calls together send an endpoint one every 3 s, until one of those wins.

A host is stranded only by five seconds in which the queue has not moved.

**What was not enough,** on paper. Counting silence from any request's last byte, as the report advised, never ends a read of a silent disk beside sound ones.
It also leaves a host that hears nothing, as its requests are all behind others', to search with every call every 3 s. Searching less often would miss the 20 s in which a call must pass two silent endpoints.

**Cost.** A call may hold three connections in place of two. A try that replaces a lost one takes one more round trip, and may wait 3 s for its turn.

**What remains.** A process that gets no answer at all for two minutes cannot tell a queue from an outage. This was not run on a Ceph with one slow disk.

**Test.** `TestABusyStoreIsWaitedForAndNotAskedAgain` and `TestOnlySilenceEndsACall`, which failed without the fix.
