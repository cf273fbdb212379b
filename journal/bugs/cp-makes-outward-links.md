# `forkyard cp` let a sandbox write elsewhere on the client's machine

**Id.** GD-15. **Found** by the independent check of afa1f0ce.

**How it showed.** One copy made a sandbox's absolute link at `results/work`. A second, to `results/work`, replaced a file in the directory that the sandbox had chosen.

**Cause.** It made any link, and a destination is the user's to name, links and all.

**Fix.** As `download` does, it makes only links that first go up, within the copy, and then only down. It names the others on standard error. A directory always replaces a link beneath the top, so that depths are true.

**Other ways.** Refusing links in a destination would refuse the user's own, which look the same.

**Cost.** A link such as a virtual environment's `bin/python` is left out. `forkyard exec ID -- tar -c` gets everything.

**Test.** `TestScripts/cp`, in `internal/cli`.
