# In a bucket with versions, a day's saves slow a host's restart by minutes

**Ids:** OV-3. An independent check found it. It is open.

**How it shows.** With 300,000 delete markers under `mark/`, which the check seeded on MinIO's disk, a listing took 4 to 6 s. A restarted host first answered after 150 to 192 s. Nothing was lost. Ceph and S3 were not tried.

**Cause.** Each witness has a new name, and deleting the last leaves a marker for over a day. Janitors and starting hosts list that prefix.

**What a fix needs.** None has been tried. Witnesses could be deleted by their version ids, or lie beneath a prefix that moves on with the mark.

**Test.** `TestSavesLeaveFewDeleteMarkersWhereAStartingHostLists` is marked as expected to fail. It counts the markers, as only a real store can show the time.
