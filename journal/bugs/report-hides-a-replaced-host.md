# A report silently lacks a host that has come back with an empty directory

**Id.** UOP-3, which is open. **Class** B. **Found by** the check of 9b7acf00's tools for operators.

**How it showed.** `report` counted 5 sandboxes. With their host stopped, it counted none and named the host. When a host of that name had started in a new directory, as on a replaced machine, it counted none and named nobody.

**Cause.** A host keeps its accounts in its directory. [The fix of OPS-3](report-hides-a-host.md) names the hosts that have stopped, but `Members.Departed` leaves out any name that is a member again, and a host does not say how far back its logs reach.

**Workaround.** Take the report before a machine is replaced, or give the new host another name.

**A fix to try.** Have a host say when its logs began, and name it if that is later than its departure. To name every host that has restarted would give false gaps after each upgrade.

**Test.** `TestAReportNamesAHostThatIsBackWithoutItsLogs`, which is expected to fail.
