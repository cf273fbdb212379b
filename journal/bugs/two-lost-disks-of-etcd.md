# `etcd.sh` cannot mend two members that have lost their disks, if both start at once

**Ids:** OT-3. An independent check of afa1f0ce found it.

**How it showed.** Of five members, two lost their disks. Neither `start` nor `replace` brought them back.

**Cause.** Both remove their old members, but etcd admits one learner at a time. That is given the whole layout as `--initial-cluster`, and exits with "member count is unequal".

**Fix.** A joining member takes that flag from etcd's list of members. None is removed while another's learner has yet to start, and `replace` waits only for its own.

**Test.** `TestAMemberIsReplacedWhileAnotherIsOut`. It failed without the fix.
