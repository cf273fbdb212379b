# A run's report, and a sandbox as an image

Issue 62, item 5.

## The report
A report must outlive its sandboxes, and a rollout must not cost another write to etcd. So each stay of a sandbox on a host has an account, which is shelved with its command log. The gateway asks all hosts, and joins the stays by sandbox.

- The log itself could not be added up: it drops old commands, and has its ancestors'.
- Commands are counted where they end, and not where their result is sent. So a retry counts once, and a detached command counts too.
- A host's crash takes the accounts of its running sandboxes, which are the very ones that it voids. To count those, the janitor would have to leave a record when it marks them lost. That is not built.
- Pauses share uploads, so their bytes belong to no one sandbox.
- A report reads each host's whole shelf in the goroutine that also adds to it. So the console asks only at a click. Its cost on a full shelf was not measured.

## The export
A fork would run the sandbox's processes, with its network. Instead the client grafts the snapshot's root into a sandbox of `base`, and reads that as a tar. So the host needs nothing new.

The image has one layer, and no health check. `ReadArchive` decides what is kept of a file. The tests import the result again; no Docker daemon has loaded one, though go-containerregistry writes the format.
