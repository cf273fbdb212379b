# A shell ran in `/` once its directory had gone, and forgot attributes and options

**Id.** SD-7. **Found** by the independent check of afa1f0ce.

**How it showed.** After its directory was renamed or removed, the next script ran in `/` with no message. `declare -A m`, `export -n`, `pushd`, options that were turned off and names such as `BASH_LIB` were lost, and a function came back changed.

**Cause.** The `cd` that restores the state was silenced. The state listed only variables with values and options that were on. bash 5.2 prints a here-document after `if !` in the wrong place.

**Fix.** A rename during a script is followed, through `/proc/self/cwd`. If the directory cannot be entered, the next script is not run, and is `Invalid`, unless it begins with `cd /PATH`. That is a command's result, so a repeat of its key gets it too. The state has all the rest. A function with a here-document is read back, and if that changes it, calling it is `Invalid`. A state that cannot be saved is reported on standard error.

**Other ways.** Going on in a removed stand-in directory would give `cd ..` a wrong meaning. The first fix broke under `readonly IFS`, a `DEBUG` trap or a function named `command` (BA-6). That function is now kept as text, and defined only during the script.

**Cost.** Each function with a here-document costs three short processes a script. A directory that another command has renamed is an error, where a real shell would follow it.

**Test.** `test_no_script_runs_in_another_directory` and `test_bash_keeps_attributes_and_options`, in `test_shell.py`.
