# A published image passed its open network on

**Status.** Fixed.

**Ids.** GD-6. **Found by** the independent check of afa1f0ce.

**How it showed.** A task was prepared with `network=True`, and published or committed. `create(image)` then reached the outside, unasked.

**Cause.** The image took its snapshot's whole spec, and a sandbox inherited that.

**Fix.** An image's network and services are dropped wherever its record is read for a start or shown, so images that were stored before are closed too.

**Cost.** Whoever relied on either must pass it to `create`. A fork of a snapshot still inherits both.

**Test.** `TestAnImagePassesOnNoNetworkAndNoServices`.
