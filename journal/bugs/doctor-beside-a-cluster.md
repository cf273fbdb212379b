# The test of `doctor` ran two clusters in a guest that could hardly carry one

**Status.** The test has changed. The system has not: an idle cluster costs what it did.

**Ids.** T-1.

**Found by** CI, on 7cb4d36f, 29ce9dd3 and 6009633 ([flaky-tests.md](../flaky-tests.md)).

**How it shows.** `TestDoctorFromABusyShell` fails in an emulated guest, as `doctor`'s own cluster does not start in six minutes.

**Cause.** Under emulation an idle cluster takes 1.6 cores, and the test ran `doctor`'s beside the installed one. Short of cores, etcd's answers miss their deadlines, and no host keeps its term.
These runs held the guest to one core of a busy machine:

| Build | Result |
|---|---|
| a7914523 | Passed in 157 s |
| e42f815f | Passed in 261 s. Failed as in CI after 406 s, while compilers shared that core. |
| The same, with a lone etcd's tries cut at a second, as before d3dcc7bf | Failed, beside the same compilers, so it says nothing of that change |
| e42f815f, with two busy loops on that core | The installed cluster alone did not start in three minutes |

One of nine guests did not boot in five minutes. Its console was not kept.

**Change.** CI stops the installed roles while `doctor` runs. Its checks and limits are the same. We have no comparison of the two forms on one core: the runs were cut short.

An independent check of the change found it less strict, as it drops the load, and `doctor` beside a live host, which kubernetes.md advises.
So `make stock STOCK=all` keeps the old form, and CI has `TestDoctorBesideARunningHost`, without emulation. Those two have not been checked in turn.

**Left.** Fewer wake-ups of an idle cluster were not tried. Gateways now write to etcd, and janitors read it, a few more times a second.
