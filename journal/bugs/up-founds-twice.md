# Throughout the first run of `up`, an etcd that lost its data was taken for a new cluster

**Ids:** OW-5. The check of fa0a53cc found it.

**How it showed.** Under `up --etcd URL` in a new directory, etcd came back empty. The janitor's restart founded a second cluster, and a paused sandbox was `NotFound`.

**Cause.** `--new-cluster` was in the janitor's arguments for the whole run. It also went with the making of the keys, so a first run that failed left the second without it.

**Fix.** A new directory, or `up --new-cluster`, leaves the file `.new-cluster`, which goes once the roles are up. A janitor gets the flag only while that is there.

**Test.** `TestUpLetsOnlyItsFirstJanitorFoundACluster`. A second run after a failed first has none.
