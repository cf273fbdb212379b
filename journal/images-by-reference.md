# Images by reference

## The problem
A task set is thousands of references, and `create` of one was `NotFound`. Eight imports at once on a new base fetched and stored it eight times.
A cut download failed its import, and there was no login for one call, and no mirror.

## What was chosen
- **A gateway pulls, apart from any call.** A call waits 5 s, and is then `Unavailable` with `on_hold`, which released clients already repeat without losing patience.
  So `create` needed no change in a client. After two failed tries the answers lose `on_hold`, or a registry that fails slowly would hold a caller for ever.
- **Turns in etcd** (`ledger/turns.go`): one for the reference, and one for the lowest large layer that the cluster lacks. Two images that lack any layer in common
  lack that one in common, so one turn is enough. A turn on the lowest missing layer of any size would be wrong: a chain that adds under a MiB is never kept, so all images on
  a base that ends in a small layer would queue on it for ever.
- **A turn only saves work.** A gateway that is silent for 10 s loses it unawares. What keeps a name's content fixed is `if_absent`, which the host checks in the commit.
- **The list stays in the client.** A job in etcd would have to store logins, and the images themselves already say what is done.
- **Short names are not pulled by `create`,** unless Docker Hub has a mirror. A mistyped name would otherwise start a stranger's image. A mirror has no fallback, as that would hide its failure
  behind the registry's rate limit.
- Pulling on hosts would spread the decompression further, but would give every host the logins and a way out to the registries. It was not built.

## Numbers
`sdk/python/tests/test_pull.py`: Docker's registry 2.8.2, two gateways, two hosts. Nine images share 8 MiB, and one of two layers of 2 MiB; 16 creates of eight of them begin at once.

| | Fetches of the base | Of each top layer |
|---|---|---|
| Locks inside each gateway only | 2, one for each gateway | 2 |
| With turns in etcd | 1 | 1 |

The store grew by under 14 MiB, for 12 MiB of random bytes. Killing the gateway that pulls cost 20 s: its two turns lapse one after the other.

One run under faults, on three busy cores: a prefetch of 1,000 images on four bases of 2 MiB, through three gateways. One gateway was killed at the 300th, and a host's daemon at the 600th.
It took 38 s. Each base was fetched once and the top layers 1,008 times, the store grew by 8.6 MiB, and a sandbox of each image had the right file.

## Left
A layer is known by the chain beneath it, so the same layer on another base is fetched again. So is one under a MiB, and any after the week for which chains are kept.
