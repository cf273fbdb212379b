# A starved E2B client raises its timeout before the gateway's excuse arrives

**Id.** UCN-5. **Found** by the check of the clients, of 9b7acf00. It is open. Class B.

**How it showed.** Two hosts, the gateway and Node shared two cores, with 32 rollouts and holds of up to 7 s. Commands of one second with a timeout of 8 s gave `TimeoutError` in 7 of 192, 2 of 128 and 5 of 128 calls. With Node on a core of its own there were none in 128, and Python's SDK had none in 192.

**Cause, inferred.** The gateway ends such a call 250 ms before its own copy of the deadline (`abortAhead`). A client that is slow to send the request, or to read the answer, has raised its timeout by then.

**A cure to try.** End the call earlier while its command has not started. No attempt has been made, and it has no marked test.
