# Background jobs keep their weight while commands lose theirs

**Ids.** LIM-3. **Found** by the check of one host's limits, of 8c5bf625. It is fixed.

**How it showed.** Beside 16 sandboxes with a spinning job, on one core, a command ran for 63 times its CPU time. An equal share is at worst 22.

**Cause.** A job gives way once it has used 4 s of CPU in half a minute, which none can with over 7.5 on a core. Commands drop to a tenth of their weight while cores are busy, but only holders of slots did.

**Fix.** While commands give way, so does a sandbox with no call that has lately spent a quarter of its time waiting for cores. Waiting is the measure, as it does not fall with the number of such jobs.

**Tests.** `testdata/scripts/spinning-jobs`, in `TestScripts`.
