# A slow storage node

**Problem (SLOW-1).** With one slow disk among Ceph's twelve, a pause of 40 hosts went at that disk's pace, and the resume all but stopped.
A write waits for three copies and for three nodes of the bucket's index, so 44% of all names meet the slow node. One read in twelve does.
