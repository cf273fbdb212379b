# The pause and the resume of a full host

`scripts/performance.sh preemption` times them alone. With 20 tasks on 32 idle cores and Ceph in memory, a pause took 10 s and 190 core-seconds, and a resume 5.2 s and 85.
