# Short stalls of a gateway use up a trial's time

**Ids.** CW-7. **Found by** the check of fa0a53cc.

**How it showed.** A gateway stood still for 0.8 s, eleven times. Inspect's limit of 10 s was reached, and the sample scored 0.

**Cause.** `Delays.waited_since` dropped every wait of under a second.

**Fix.** Short waits add up, and count as waits for cores do: once they are over a second, and a tenth of the trial's time. Waits that overlap count once.
The prototype summed only the waits for a command's start and for file calls. A stall that began during a command, and held its exit, was still missed.
So an exit now says how long its host waited for leftover output (`ending_us`), and the provider counts whatever else passed between the start and the exit.
Without that field, `sleep 9 &` would have earned half a second each time.

**Other ways.** Probing gateways several times a second cannot be steered by a sandbox, but costs that many calls for each trial. Summing the existing probes' round trips would excuse every timeout on a link with a round trip of 100 ms.

**Cost.** A trial that spends over a tenth of its time in our calls, as with large files or a tight loop of short commands, is not scored for a timeout.

**Test.** Those that name the id, in `bugs/test_connectors_in_stalls.py`.
