# A connection that waits to be accepted takes its listener's later options

**Ids.** CHK-15

**How it showed.** In the random test of descriptors (seed 571054133). A listener's option was set while a TCP connection waited. After a fork, the accepted socket had the new value, where Linux gives it the old.

**Cause.** Probably that such a connection is dialled again, and inherits what the listener has then.

**Fix.** Open.

**Test.** Expected to fail, in [test_twins.py](../sdk/python/tests/bugs/test_twins.py): `test_a_waiting_connection_keeps_the_options_that_it_was_made_with`.
