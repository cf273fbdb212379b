# `save_every` stopped for a job that polled its output

**Status.** Fixed.

**Ids.** RD-11. **Found by** the check of 81adfa8a.

**How it showed.** No save followed until the next call, and nothing warned of that.

**Cause.** A capture holds the pipes, so the job seemed to be asleep with no timer. Our own read then roused it.

**Fix.** A sandbox counts as changed once any command's input or output has moved since the capture began.

**Tests.** `test_saves_go_on_while_a_job_polls_its_output`.
