# Short stalls of a gateway use up a trial's time

**Status.** Open.

**Ids.** CW-7. **Found by** the check of fa0a53cc.

**How it showed.** A gateway stood still for 0.8 s, eleven times. Inspect's limit of 10 s was reached, and the sample scored 0.

**Cause.** `Delays.waited_since` drops every wait of under a second.

**Fix.** None was built. Summing shorter waits would let a sandbox earn the excuse, by large files or by slowing its commands' starts. Probing gateways several times a second would not, but costs that many calls for each trial.

**Expected to fail:** `test_short_stalls_of_a_gateway_add_up`, under `make known`.
