# `RUN --mount` without a mount

## Problem
A cache mount was an ordinary directory. So `rm -rf` in it deleted the image's own files, and what it held stayed in the image, both in silence. Bind mounts, which uv's guide uses, were refused.

## Options
1. **Real mounts.** A step's sandbox is captured, and no capture knows a mount.
2. **An empty directory for each step.** BuildKit may drop a cache at any time, so that is allowed. But Dockerfiles run `apt-get update` in one step and `install` in the next, on one cache, and those built before.
3. **Rename what is at the target out of the way, and back after the step.** Chosen. A cache waits between a stage's steps in a hidden directory of `/dev/shm`, and the image's last step removes that.
   On the overlay a rename copies no directory. It uses only calls that older hosts have.

## What differs
A bind mount is a copy, and can be written. A mount point can be removed. A cache is shared neither between builds nor between stages, unless one is built on the other.

## What a step leaves (TK-3)
The image's `rm` and `ipcrm` used to clear `/dev/shm` and System V objects. The builder now lists and removes the first, and the host removes the second.
Failing a step that leaves objects in an image without `ipcrm` would have been one line, but would fail builds that work under Docker.

The tests are in [test_build_mounts.py](../sdk/python/tests/test_build_mounts.py).
