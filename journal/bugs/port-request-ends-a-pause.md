# A request to a port ended an E2B sandbox's pause

**Id.** CY-13. **Found** by the check of 81adfa8a.

**How it showed.** One stray request resumed a paused sandbox, whose timeout then destroyed it.

**Cause.** The proxy dialled as any call does.

**Fix.** It dials passively, and answers 502 for a paused sandbox, as E2B does. It still waits out a hold, and resumes a sandbox that was displaced, or that its timeout only pauses.

**Cost.** A request that resumes a sandbox takes a second longer.

**Test.** `test_a_request_to_a_port_ends_no_pause_that_keeps_a_sandbox_alive`, in `test_e2b_edges.py`. The check's own script was not kept, and so not run again.
