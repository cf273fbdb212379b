# A nested option took a gigabyte of a gateway

**Id.** GD-2. **Found** by the independent check of afa1f0ce.

**How it showed.** A body of 2 MB, nested 1,000 deep, took 925 MiB before it was refused.

**Cause.** `isSet` kept the whole path at each level.

**Fix.** It drops a path that is longer than any that it looks up.

**Test.** `TestANestedOptionCostsNoMoreThanItsSize`, in `internal/gateway/docker`.
