# A chain of long links holds the daemon

**Ids.** GD-12. **Found by** the independent check of afa1f0ce.

**How it shows.** A `read` through 39 links with targets of 4 KB took 40 s of the daemon's CPU, and a pause meanwhile was `Unavailable`.

**Cause.** `resolve` (`files/links.go`) cleans its whole path for each of 80,000 parts, goes on past `PATH_MAX`, and heeds no context.

**Fix.** It stops at `PATH_MAX`, and counts its steps against the bound that unpacking has.

**Test.** `test_a_chain_of_long_links_is_soon_refused`, which was an expected failure.
