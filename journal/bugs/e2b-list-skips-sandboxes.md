# A long list through E2B leaves out sandboxes

**Ids:** GK-7. An independent check found it. It is fixed.

**How it showed.** 1,300 sandboxes were listed with `Sandbox.list`, and each page was destroyed before the next was read. 55 were in no page, with no error, and so were left behind. By reading, any removal between two pages can do so, and lists of snapshots are the same.

**Control.** With no removal all 1,300 are listed.

**Cause.** Each page reads a run of 1,000 records by id again, sorts it by age, and goes on after the last age that it gave. The token holds the run's start and not its end. So each removal draws a record of the next run into this one, and if its age has been passed it is in neither.
By reading, a new sandbox pushes one out, which can then be listed twice.

**Fix.** The token holds both ends of its run. A later page reads whatever then lies between them, and the next run begins at that end.

**Test.** `TestALongListHasEachLastingRecordOnce` in the gateway, with removals and with additions, which failed without the fix. `test_a_long_list_through_e2b_has_every_sandbox_that_nobody_removed` in [test_ports_and_input.py](../../sdk/python/tests/bugs/test_ports_and_input.py) is in `make known`, as it is slow.

**Cost.** A run that has grown past 1,000 records takes more than one read for each page. The token has a third field, which an older gateway does not understand: a list that is under way during an upgrade can still miss a record.

**Attempts to break it.** Another independent check tried 14 odd tokens and small pages, and found nothing. They only read the case of over 1,000 records.
