# A full host resets the requests that its sandboxes are serving

**Ids.** CLI-7. **Found** by the check of the connectors, of 8c5bf625. It is partly fixed.

**How it showed.** Eight SWE-ReX deployments each ran a command of 200 MiB on a host of 2 GiB. Five to seven had their connection reset, where `docker exec` only waits.

**Cause.** A connection to a port counts as a call only while it is dialled. So the host took such a sandbox to be between calls, and parked it first. A park resets its connections.

**Fix.** Sandboxes with such a connection are parked after all others that can be. One is first offloaded, which keeps the connection, and is parked only if that fails, as it does while its programs compute.

**What is left.** A request through a port does not queue for the memory that it will need, as a command does. The whole cure is to keep the daemon's end of a connection across a park.

**Tests.** `testdata/scripts/connected`, in `TestScripts`. `TestAFullHostResetsNoRequestThatIsBeingServed` shows what is left, and is marked as expected to fail.
