# `etcd.sh replace` erased a member that the quorum needed

**Id:** OPR-7. A check of the operator's tools on 8c5bf625 found it. It is fixed for etcd and for Ceph's monitors.

**How it showed.** One of three members had lost its disk, and `replace` was run for another. Only one member then had data, and no command could make a quorum again.

**Cause.** `replace` erased first, and asked the others to remove the member afterwards.

**Fix.** It stops the member, has the others remove it, and only then erases. If they cannot, it starts the member again and fails. A monitor is erased only once the others have answered without it; that line has not been run.
An OSD is still erased unchecked. `ceph osd ok-to-stop` is the check to try.

**Test.** `TestReplaceErasesNothingThatTheQuorumNeeds`.
