# Siblings that each allocate a large memfd are lost

**Ids.** UCO-5, which is of [LD-4](one-large-read.md)'s kind. It is **open**, of class A. **Found by** the independent check of 9b7acf00.

**How it shows.** Eight siblings each call `posix_fallocate` for 200 MiB of a memfd, on a host of 1.5 GiB that has not seen their family grow. Two were `SandboxLost`, in seven runs of seven. Filling the memfd by `write` lost none.

**Cause,** inferred. No freeze stops one large call, and `fallocate` is not among those that the host holds back. No fix has been tried.

**Test.** `test_siblings_that_each_allocate_a_large_memfd_take_turns`, under `make known`, depends on timing. It has not shown the bug yet, in one run with 8 siblings and one with 16.
