# Bad replies were taken for damage in the store

**Ids:** RS-6, and BC-7, which is open. The review of 20b9ba7 found it, and an independent check the passing `NoSuchKey`.

**Status.** BC-7 is fixed by [the meter](../one-meter.md): a doubt is charged only to a thread that has waited for a second without an answer.

**How it showed.** Three seconds of short replies from an intact store ended sandboxes as `Corrupt`. One endpoint of two that flipped bits failed most cold forks.

**Cause.** A reply was checked for where its range starts, but not for its length. Two bad reads in a row were believed, each from an endpoint picked at random.

**Fix.** A reply must be as long as its `Content-Range` says, and that as long as was asked for, or reach the object's end. Otherwise the try has failed. After a bad hash the cache
reads again with `blob.WithCheck`, which asks every endpoint until one gives the right bytes, and rests those that did not. Only five seconds of such rounds, within one read of that chunk, are damage; for a directory, two rounds.
A reply of 200 with bytes that fail the check, and without their MD5 as its ETag, is a proxy's page and so a failed try.
`NoSuchKey` gets the same five seconds, once for each pack, but not in a read that can be done without, whose pack may fairly have been collected. `fsck` reads a listed pack that is missing or damaged a second time, five seconds later, as an operator deletes what it reports.

**Test.** `TestBadRepliesOfTheOnlyEndpointAreTriedAgain` and `TestDamageIsBelievedOnlyFromEveryEndpoint`, which failed without the fix, and two tests in sdk/python/tests/bugs/test_bad_store.py.
For `NoSuchKey`, `TestAMomentOfNoSuchKeyIsNotALostPack`, which was an expected failure, `TestALostPackIsWaitedForOnce` and `TestFsckDoesNotReportAMomentOfNoSuchKey`.

**Cost.** True damage in S3 takes five seconds to find, for each chunk, and a pack that is truly missing as long. If every endpoint lies for longer, that is still believed.
The wait counts as an outage of the store, so a command that waits for data for over a second meanwhile is `Interrupted`, whichever pack it waits for (BC-7).
An `fsck` that finds something takes five seconds more.

**Attempts to break it.** An independent review found that an empty 200 is taken for an empty object, and so for damage. That reply is still accepted, as a true empty object may give it, but like any bad bytes
it must now last five seconds. That wait came after their attempt, when three seconds of flipped bits from a single endpoint had lost a stopping host's sandbox.
Another resumed paused sandboxes during three seconds of short or flipped replies, which held. **One variant broke it:** the five seconds were counted for the whole cache, so once one chunk was truly damaged,
bad replies for any intact pack were believed at once. They are now counted for each pack. That variant is `test_damage_to_one_snapshot_fails_no_other_sandbox` in [test_bad_store.py](../../sdk/python/tests/bugs/test_bad_store.py),
which failed before and passes now; a third review found that other packs then held, and two cases that did not: a second of bad replies was believed at once
for an intact chunk if another chunk of its pack was truly damaged, or if a read of that pack had been cancelled during bad replies. Each read now counts for itself.
`TestDamageToOneChunkIsNotHeldAgainstAnother`, `TestTwoSpellsOfBadRepliesAreNotOne` and `TestAProxysOwnPageIsNotDamage` failed before that. They replace a test of the count for each pack.
An independent review tried two seconds of 204, 302, 416, a proxy's 404, a shorter object, zeros, shifted bytes and a false encoding, and four of flipped bits,
against the cache alone. Those held. A 403 fails the read at once, as denied. **One broke it:** two seconds of `NoSuchKey` from the only endpoint were believed at once,
and the pager takes a missing pack for permanent. That has been fixed since.
Another tried replies of 204, 302 and 304 for 7 s, which held. One variant broke it: bad bytes for 0.7 s, 503 for 5.3 s and one more bad reply
called an intact chunk `Corrupt`, as the outage counted towards the five seconds. Rounds are now counted, and not time (`TestAnOutageBetweenBadRepliesIsNoTimeOfDoubt`, which failed before; nobody else has tried that form). Five seconds of a 206 that gives the object a shorter length are `Corrupt` too, as a truncated object would be.
An independent check tried the wait for `NoSuchKey` on a real cluster. Two seconds of it interrupted a command and lost nothing; a pack that was truly lost was `Corrupt` after 5.6 s, and `fsck` named it.
**One broke it (BC-7):** meanwhile a neighbour whose own cold reads were all answered was `Interrupted`, which it was not before the fix. The exception for reads that can be done without was only read.

**BC-7 is open.** Charging only the sandboxes whose saved state has the doubted pack cured it, and was undone: lazyfs reads a file through any sandbox that has the same one, so bad replies for a neighbour's copy
were scored (BL-5, by another independent check; `test_bad_replies_for_a_neighbours_copy_of_a_file_are_not_scored`). A false excuse beside a lost pack is the lesser harm. A cure needs lazyfs to say whose files wait.
`test_a_lost_pack_interrupts_no_neighbour` in [test_bad_store.py](../../sdk/python/tests/bugs/test_bad_store.py) is expected to fail. Both are in `make known`.
The check that found BL-5 reran its script once that was undone, and all three commands were `Interrupted`.
