# An image's nested indexes make a gateway grow without bound

**Ids:** GD-7. **Found by** the independent check of afa1f0ce.

**How it showed.** Four indexes each named the next 50 times. The gateway grew by over 1 GiB.

**Cause.** `listImages` bounds only the depth, and fetches and keeps each repeat.

**Fix.** Each index is read once. An image with more than 256, or 4 MiB of them, is `Invalid`.

**Test.** `TestAnIndexThatIsNamedManyTimesIsNotKeptAsOften`, which was an expected failure.
