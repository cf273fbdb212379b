# A full loopback connection's backlog crosses to the receiver at a restore

**Ids:** ST-13. It is open.

**How it shows.** A sender whose peer does not read has 3.8 MB unsent. After a park it has none, so a blocked `send` goes on with no reader, and `TCP_USER_TIMEOUT` never fires. No byte is wrong.

**Cause.** The restored receiver takes more than the old one did, although `send` in `fds/tcp_restore.go` gives it its old buffer first. Why has not been traced. Seen on Linux 7.3.

**Test.** Expected to fail: `TestAFullConnectionTimesOutAfterAPark` in [internal/sandbox/user_timeout_test.go](../internal/sandbox/user_timeout_test.go), run by `make known`.

**Fix.** None has been tried yet.
