# No key in the clear, and no open daemon, unless asked for by name

**Problem.** A reading of the defaults found three ways to expose a cluster with no word said.

| Default | What it gave away | Now |
|---|---|---|
| `up --listen` beyond loopback served plain HTTP, and our clients sent their key to any `http://` URL | The API key | Refused without `--plain-http` and `FORKYARD_PLAIN_HTTP=1` |
| deploy/ passed `--insecure` by itself when it had no keys | Everything | Refused beyond loopback without `INSECURE=1` |
| Its Ceph had no cephx, and an S3 secret that is in this repository, even with `CLUSTER_KEYS` | Every saved sandbox | Random secrets, cephx, and encryption beyond loopback |

The roles already refused: they need `--keys` or `--insecure`, and a gateway has TLS unless given `--plain-http`.

**`up` with TLS** was the other option. Its certificate would need the names by which clients call it, and E2B's SDKs would need its authority. A tunnel, or the roles with `--keys`, do that already.

**Clients go by the URL,** and look no name up: a name can mean another address at the next connection. A client with no key is not checked, as it has nothing to lose.

## Ceph
The scripts start all machines at once, with no channel between them. So each derives every cephx key from one secret, as it derives the cluster's id from the layout. Hosts and janitors get only the S3 secret.
cephx alone would not do: `osd new` carries a key, and the S3 secret is an object in a pool. So all messages are encrypted beyond loopback. On loopback they are not, which keeps benchmarks comparable.

- S3 stays plain HTTP. Its secret never travels, but saved state does. TLS there needs our authority in the store's client.
- A cluster that was made without cephx stays so, as turning that on needs every daemon stopped.
- The rig of `make faults` sets `INSECURE=1`. Its network is its own, and its faults' timing stays as it was.

**Tests.** [test_keys_in_the_clear.py](../sdk/python/tests/test_keys_in_the_clear.py), `TestAKeyLeavesThisMachineInTheClearOnlyIfAskedTo`, and `TestCephTakesNoStrangers` (tag `ceph`).
