# One member of etcd that comes back empty, as a cluster of its own, ends the sandboxes of each host that turns to it

**Ids:** OT-15. An independent check of afa1f0ce found it. It is open.

**How it shows.** A member lost its disk, and was started without its peers. A host that was cut from the others for 4 s turned to it, and lost all its unsaved state.

**Cause.** `kv/etcd.go` stays with whichever member answers, and never compares their cluster ids. A renewal then takes its missing beat for the host's death.

**What a fix needs.** None has been tried. Passing over a member with another id must still let a restored etcd in, which has a new one too.

**Test.** `TestAnEmptyMemberOfEtcdEndsNoHost`. It is marked as expected to fail.
