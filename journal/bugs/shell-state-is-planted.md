# Any user could take over root's shell

**Id.** GD-8. **Found** by the independent check of afa1f0ce.

**How it showed.** `nobody` wrote the files of root's shell, which then ran them. It also read a token from them.

**Cause.** They lie in a directory of mode 1777, under names that can be predicted. They were loaded whoever owned them, and written under the user's umask.

**Fix.** Before each script the host sees to it that each file is a regular one of the shell's user, with mode 0600. Anything else is exchanged for an empty one in one rename, and the sticky bit then keeps others off. The names are unchanged, so shells that afa1f0ce saved keep their state.

**Other ways.** Checks within the script lose a race with a program that keeps making the name, and only root could remove what is in the way.

**Cost.** Five opens and `chmod`s a script, and five calls to the jail's init for a shell's first.

**Test.** `test_another_user_can_neither_plant_nor_read_a_state`, in `test_shell.py`.
