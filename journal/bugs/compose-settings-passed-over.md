# The providers passed over `restart`, `tty` and some links

**Id.** CN-16. **Found** by the independent check of afa1f0ce.

**How it showed.** Right solutions got 0: a server was not restarted, one that read its console exited, and the link `./../answer` did not reach a separate verifier.

**Cause.** Three settings were listed as harmless, and `download` took `.` for a step down.

**Fix.** `tty` and `stdin_open` are honoured. `restart` is refused by name, unless the container only idles. `download` passes over `.` and empty parts, and keeps hard links by `FileInfo.identity`.

**Cost.** A task with `restart` and a server no longer runs. Absolute links are still left out, as they would lead to the trainer's own files. `download` returns their names. Harbor's source passes each artifact through tarfile's `data` filter, which drops them too, so a separate verifier lacks them under any provider.

**Test.** `test_a_container_has_its_console` and `test_compose`, in `test_inspect.py`, and `test_a_link_that_stays_inside_is_kept_however_it_is_spelt`, in `test_download.py`.
