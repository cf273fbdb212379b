# Seven small wrong answers of the SDK and the command line

**Status.** Fixed.

**Ids.** CW-9. **Found by** the check of fa0a53cc.

| How it showed | Cause | Fix |
|---|---|---|
| `upload` split hard links. | It is RF-2. | Fixed. |
| `download` opened a directory of mode 700 to all. | Directories got no mode. | They get theirs, under the mask of files. `test_a_private_directory_stays_private` |
| `forkyard exec` passed on nothing of `</dev/urandom`. | Any character device counted as a terminal. | Only a terminal and `/dev/null` do. `testdata/exec.sh` |
| An `Image` in `mounts=` gives whatever has its name now. | Only the name was sent. | The digest is sent too, and compared with the very record from which the graft is made. A replaced image is `AlreadyExists`, as for `create`. |
| A key's repeat that adds `snapshot=True` saves the present state. | The check of a key left that out. | From level 4 it is `AlreadyExists`. A repeat that leaves the snapshot out still gets the first result. |
| After `set -k`, a shell's next script prints our variables. | The state was loaded, and saved, with the option on. | The option is off while our lines run. Quoting the one word that was printed, as a prototype did, would have left the save's own `local A=B` at the option's mercy. |
| A shell forgets `ulimit`. | It was not saved. | Each limit whose line of `/proc/self/limits` differs from a new command's is saved, soft and hard. Saving all, as a prototype did, would undo a fork's `open_files`. |

**A bug of a fix.** The check of 45abb282 found EE-3: another node of the null device counted as input, so `exec --key` was refused. Devices are now compared by number. Only that check's script shows it.

**Tests.** The four in `bugs/test_small_answers.py` failed without these fixes. `test_shell.py` also holds a shell to one real bash under eight options, and follows limits into a fork.
The shell `dash` names its limits on processes and on file locks otherwise than bash and BusyBox do, so those two are not kept there.
