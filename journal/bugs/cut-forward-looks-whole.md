# A forwarded connection that was cut ended cleanly

**Status.** Fixed.

**Ids.** CW-2, CW-3. **Found by** the check of fa0a53cc.

**How it showed.** A program read a clean end of about one in ten uploads that were reset with data on its way. A client read one when its forward was closed, or had reached no program.

**Cause.** The end of the stream meant the end of the data, but a cancelled stream can end too: the gateway closed it after a failed send, and the RPC library does after a failed receive. The forwarders asked for a reset on only one of their paths.

**Fix.** The Go client, which all ways in use, marks the end of its data with a message. Without that the host resets. The forwarders ask for a reset at the accept, and take that back once the answer is whole.

**Test.** `test_cut_forwards.py`. `test_ports_are_reached` expected a clean end from a port with no listener, and now expects a reset.

**Cost.** A Go client of afa1f0ce has no mark, and keeps a smaller race.
