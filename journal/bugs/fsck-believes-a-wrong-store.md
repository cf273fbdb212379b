# `fsck` believes a second janitor that has the wrong store

**Ids:** WO-4. An independent check found it. It is what the fix of [UO-5](store-moved-under-a-host.md) has left.

**How it showed.** With 4.1 GiB stored, one of two janitors had a slip in its `--store`. Whenever the gateway asked the other, `fsck` reported over 1,000 things as missing, with no word of a wrong store.
Nothing was missing, and `status` named the janitor. With the right store the report was clean. That breaks P88.

**Cause.** From 4 GiB on a check is dealt out. `Check` (`janitor/parts.go`) did not look at the store's mark, as `Compact` does. By reading, a janitor on an old copy of the store also hides damage in its part of the new one.

**Fix.** `Check` reads the mark, and fails if the store is the wrong one. The janitor that has asked then checks that part itself.

**Tests.** `TestFsckDoesNotBelieveAJanitorWithTheWrongStore` (janitor) fails without the fix. The check's case in [test_janitor.py](../../sdk/python/tests/bugs/test_janitor.py) now passes, under `make known`; it needs 5 GiB of disk.

**Cost.** A listing of the marks for each part. One janitor does all of the `fsck` that accepts a store whose mark is behind.

**Attempts to break it.** An independent check only read the fix, with the asking janitor's fallback in `dealOut`, and found nothing.
