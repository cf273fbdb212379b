# The pager's page tables had no bound for the host

**Ids.** SEC-14, KN-42. **Found by** the review of 20b9ba7.

**How it showed.** 16 siblings that each caused 150 MiB of page tables, within their limits, brought a host to its hard limit, and some were lost.

**Cause.** The kernel charges those tables to the daemon. Each sandbox may take an eighth of its limit, and nothing bounded the sum.

**Fix.** The pager keeps the sum, and the ceiling's guard and the governor count it as the sandboxes' private memory, each sandbox's as its own. So such siblings are frozen and parked like any that grow
together, and a park frees the tables. Ending the largest as `OutOfMemory` would have scored a sandbox for what its neighbours did.

**Test.** `TestThePagersPageTablesCountForTheHost`, in which the guard saw nothing without the fix. `test_siblings_page_tables_lose_no_sandbox` is no longer expected to fail.

**Cost.** A host's sandboxes have that much less room: about 4 KiB for each 2 MiB of paged memory that they touch.

**Attempts to break it.** No independent check has tried.
