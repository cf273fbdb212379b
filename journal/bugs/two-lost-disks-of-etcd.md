# `etcd.sh` cannot mend two members that have lost their disks, if both start at once

**Ids:** OT-3. An independent check of afa1f0ce found it. It is open.

**How it shows.** Of five members, two lost their disks. Neither `start` nor `replace` brought them back.

**Cause.** Both remove their old members, but etcd admits one learner at a time. That is given the whole layout as `--initial-cluster`, and exits with "member count is unequal".

**What a fix needs.** None has been tried. The flag should come from the list of members.

**Test.** `TestAMemberIsReplacedWhileAnotherIsOut`. It is marked as expected to fail.
