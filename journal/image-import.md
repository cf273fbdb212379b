# Images are applied in memory, layer by layer

**Problem.** Image archives are hostile, and hosts import them as root. Unpacking onto a file system invites every link
and path trick, and costs a second copy.

**Choice.** `image.Import` builds the directory tree in memory and streams file contents straight into chunks. Links
are resolved inside that tree, so there is no outside to escape to. Limits on entries, names and total size bound it.

The first plan was for clients to send one flattened tar. Flattening from the top layer down, in one pass, cannot get
two things right: a hard link whose target a later layer replaces, and a file written through a lower layer's link
(`/lib -> usr/lib`). So clients send the layers in order, with a marker between them, and Import applies whiteouts to the
tree that it has anyway. The price is that overwritten files are uploaded too. The flattener was not built.

**Figures** (32 cores, shared with other work). The base image is a 420 MB tar, built from Debian's packages in 39 s.
Import stores it into memory at 739 MB/s. Importing it from a registry on loopback into `forkyard up` took 7.6 s on
the machine under heavy load. 396,000 fuzzed archives found no crash.

**Wrong guess.** An image's WORKDIR need not exist in its layers: Docker makes it at start. The first such image could
run no command, so Import now makes it.

## Shared layers

**Problem.** Five images that differed by one tiny file each added 97 MiB, until compaction merged them. Coding data sets have thousands of images on common layers.

**Choice.** The host keeps the tree after each large layer as an ordinary snapshot, named by the chain of layer digests. An import starts from the longest chain that
exists, and the client does not fetch those layers. Storing each layer by itself would share more, but it was not built: hard links and paths through a lower layer's links make
a layer's meaning depend on what is beneath it. In the test, three images on 16 MiB of common layers fetch the lowest once and add under 18 MiB.

**Wrong guess.** The first version believed any tar that named a chain, so one hostile root file system could have replaced the Python of every later image.
Now the client checks each layer against its digest before it names a chain, and the host ignores such names unless the client says that it has done so.
