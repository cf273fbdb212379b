# Keys that can be operated

## Problem
`keygen` made one certificate for everybody and threw the authority's key away. So no name could be added, and a key could be replaced only by stopping the whole
cluster. A host, which runs untrusted code, held a key that could make any call of any role. And a wrong certificate looked like an outage: roles and the Go client retried it without a word.

## Roles
1. **A separate authority for each role.** No new check in our code, but four authorities to rotate, and etcd must trust them all anyway.
2. **The role in the certificate's subject.** Usual, but etcd cannot check it for its peers.
3. **The role as a DNS name**, such as `etcd.forkyard.internal`. Chosen. TLS itself then checks that a server is etcd, and etcd's `--peer-cert-allowed-hostname` checks its members.

A host's and a janitor's port look at the caller's role. **This narrows little while etcd lets every key write every record**, and the guide says so. etcd's own
permissions go by key prefix, and hosts write sandboxes, snapshots, uploads and members, which is nearly all. To do better, hosts would have to commit through another role.

## Rotation
1. **Reload keys in running roles.** No restart, but connections that are open keep the old trust, and etcd reads its authorities only at its start.
2. **Cross-sign the new authority with the old.** It saves one round of restarts, but every client must build chains rightly.
3. **Three steps: trust the new authority, sign with it, drop the old.** Chosen. Each is a round of the restarts that an upgrade needs anyway.

The authority's file records which step it is at, and a step out of turn is refused. Whether every machine has been through the last one is left to the operator.
`TestEveryKeyIsRotatedUnderLoad` restarts etcd, two gateways, a janitor and two hosts three times each, while six sandboxes count in their memory. It restarts one
version; there is no second release to upgrade from yet.

## Errors
A failed handshake is final only if it fails at every address, since one bad member among several is an outage of that member. Roles apply this only as they start: later,
exiting would lose a host's sandboxes, and waiting loses nothing.

## Names
A host that finds a live record with its name at another address watches it for three renewals. If it renews, the newcomer does not join. Refusing on the record alone would keep a
crashed host out for 13 s. A host that was cut off for those three seconds, and is back before it is marked dead, can still end up sharing its name.
