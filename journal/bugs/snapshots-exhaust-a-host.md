# Many snapshots at once killed a host's daemon

**Ids.** PAG-1. **Found by** the check of 8c5bf625's memory and saves.

**How it showed.** 32 sandboxes of 40 MiB were snapshotted at once on a host of 1 GiB. The daemon grew to 1,012 MiB and was killed, and every sandbox on the host was lost.

**Cause.** Each upload could hold 13 packs and a batch, or 56 MiB. Pauses take turns, but nothing bounded the uploads of snapshots, grafts, periodic saves and imports.

**Fix.** Each of those reserves twice what it will write, up to 56 MiB, from a third of the daemon's heap (`host/save/room.go`). It does so after the capture, when its data is in scratch, and gives that back once its packs are stored.
Uploads of up to 2 MiB have a quarter of the pool to themselves. Pauses reserve nothing, so they wait for no snapshot.

An upload learns its size only by reading its nodes, which are charged to another pool. To wait while holding those could deadlock with an upload that must write a late pack again. So one that finds no room drops its nodes, waits, and reads them again.

**Cost.** A host of 1 GiB uploads one large snapshot at a time, with eight packs in flight. One of 4 GiB uploads four.

**Test.** `TestUploadsThatWaitForTheStoreShareOnePool`.
