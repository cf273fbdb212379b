# An image's nested indexes make a gateway grow without bound

**Ids:** GD-7, which is open. **Found by** the independent check of afa1f0ce.

**How it showed.** Four indexes each named the next 50 times. The gateway grew by over 1 GiB.

**Cause.** `listImages` bounds only the depth, and fetches and keeps each repeat.

**Status.** No fix has been tried. It needs a bound on all that one pull reads.

**Test.** `TestAnIndexThatIsNamedManyTimesIsNotKeptAsOften`, expected to fail under `make known`.
