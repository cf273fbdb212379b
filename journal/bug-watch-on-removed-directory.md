# A watch on a removed directory prevents every capture

**Ids:** ST-9. It is open.

**How it shows.** A sandbox cannot be paused while a file watcher watches a directory that has been removed and is still in use.

**Cause.** The watch lives for as long as anything holds the directory, and `linkWatches` (`fds/inotify.go`) knows only descriptors and paths.

**Test.** Expected to fail:
- `test_a_watch_on_a_removed_directory_is_captured` in [sdk/python/tests/bugs/test_kernel_state.py](../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`

**Fix.** None has been tried yet.
