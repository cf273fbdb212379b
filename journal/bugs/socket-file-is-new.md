# The file of a bound socket is a new one after a restore

**Ids.** WC-5. It is fixed. **Found by** an independent check.

**How it showed.** After a fork or a park, a user whom the socket's ACL had let in got `EACCES`. So did a user whom a later default ACL of the directory leaves out. A `connect` through an `O_PATH` descriptor of the file gave `ECONNREFUSED`, and the next snapshot was refused for "a special file that was unlinked".

**Cause.** `bindOnDisk` (`fds/unix_bind.go`) unlinks the file and binds anew, after `openPaths` has opened the old one. `locateSocketFile` (`fds/unix.go`) saves no extended attributes.

**Fix.** A capture saves the file's extended attributes. A restore removes the ACL that the new file has inherited, and sets the saved ones. After it binds, it opens the `O_PATH` descriptors of each of the file's names again.

**Test.** `keeps_the_acls_of_socket_files` and `keeps_descriptors_of_a_socket_file` in `fds/testdata/strays.py` failed before. `test_a_socket_file_keeps_its_acl` and `test_a_descriptor_of_a_socket_file_still_leads_to_its_server` in [test_sockets_and_names.py](../../sdk/python/tests/bugs/test_sockets_and_names.py) now pass.

**Cost.** One more call for each socket file, at a capture and at a restore. An ACL that is too long for the inode needs a block of the disk at a restore.

**Attempts to break it.** An independent check parked and forked socket files with ACLs of up to 400 users, also on a full disk, with a default ACL, with a capability, and in `/dev` and `/dev/shm`. So too with `O_PATH` descriptors of a second name, and in flight. All were as when left alone.
