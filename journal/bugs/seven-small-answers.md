# Seven small wrong answers of the SDK and the command line

**Status.** Fixed in part.

**Ids.** CW-9. **Found by** the check of fa0a53cc.

| How it showed | Cause | Fix |
|---|---|---|
| `upload` split hard links. | It is RF-2. | Fixed. |
| `download` opened a directory of mode 700 to all. | Directories got no mode. | They get theirs, under the mask of files. `test_a_private_directory_stays_private` |
| `forkyard exec` passed on nothing of `</dev/urandom`. | Any character device counted as a terminal. | Only a terminal and `/dev/null` do. `testdata/exec.sh` |
| An `Image` in `mounts=` gives whatever has its name now. | Only the name is sent. | Open |
| A key's repeat that adds `snapshot=True` saves the present state. | The check of a key leaves that out. | Open |
| After `set -k`, a shell's next script prints our variables. | The state is loaded with the option on. | Open |
| A shell forgets `ulimit`. | It is not saved. | Open, and now in the manual |

**A bug of a fix.** The check of 45abb282 found EE-3: another node of the null device counted as input, so `exec --key` was refused. Devices are now compared by number. Only that check's script shows it.

**Expected to fail:** `bugs/test_small_answers.py`.
