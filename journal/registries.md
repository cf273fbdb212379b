# What a registry may say, and where a pull may go

## Problem
- A build called every failure of a pull `NotFound`, which the providers take for the task's own error. Docker Hub's rate limit was one.
- An index gave its first image for amd64, even `amd64/v4` ahead of the plain one. That dies of `SIGILL` on a host without AVX-512.
- Any caller could have a gateway send requests inside its network. And the library sends a login over plain HTTP to a private address.

## Choices
**Errors.** 404 is `NotFound`. So are 401 and 403, as Docker Hub answers so for a name that it lacks, and a host name that does not exist. 408, 429, 5xx and broken connections are `Unavailable`, which clients repeat and nobody scores.
A request waits out `Retry-After` for up to 30 s. A longer wait goes to the caller, since a build holds a share of its gateway's memory.

**Variants.** The lowest is taken. Placement could go by an image's variant, but that is a new need in every record, for indexes that nearly all have a plain image. One whose lowest is above `v2` is refused, and can be named by its digest.

**Addresses.** Checking a name before the pull would miss redirects, token servers and a name that changes its answer. So each address is checked as it is dialled. A registry that the operator allows may redirect to any private address, as its blobs often lie in a store beside it.
Behind a proxy only the proxy is dialled, so there the name is looked up first, if it can be. The command line pulls from the user's own machine, and may go anywhere but to a link-local address.

The tests are in [registry_test.go](../internal/image/registry_test.go), with registries on loopback. None reaches a private network: those addresses are put only to the function that decides.

Not built: going on with a layer by `Range`, mirrors, and logins as a gateway's flags.
