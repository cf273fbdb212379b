# Sandboxes expire while etcd's quota has their renewals refused

**Ids:** GO-3. It is fixed by [one rule](../expiry.md); below is how it stood before. An independent check found it.

**How it shows.** Ten sandboxes had 20 s to live, and their owner renewed them all the time. The history of those renewals took etcd to two thirds of its quota, and from then on they were `Refused`. The janitor then destroyed all ten.
There was no fault. Records of 30 KB and a quota of 48 MiB stood in for many records.
That breaks P33, and what operations.md says: that the time for which etcd is full does not count towards a time to live.

**Cause.** A gateway refuses updates and resumes above two thirds (`AdmitRewrite`), until the history is compacted, in up to four minutes. The janitor's clock stops only while etcd takes no writes at all ([VO-1](outage-uses-up-lives.md)), and members still renew.
It came with the fix of [PR-6](full-etcd.md).

**Test.** `test_a_sandbox_does_not_expire_while_its_renewals_are_refused` in [test_restores_and_quotas.py](../../sdk/python/tests/bugs/test_restores_and_quotas.py) is expected to fail, under `make known`. Its control has a quota of 8 GiB.

**Fix.** None has been tried. Stopping the janitor's clock above two thirds would also stop the expiry and tidying that give the room back, perhaps for good.
Give sandboxes over five minutes to live beyond their next renewal, or pause one whose renewal is `Refused`.
