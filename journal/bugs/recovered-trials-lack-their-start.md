# A recovered trial lacked its sidecar, or diverged on the provider's own probe

**Ids.** CON-10, CON-12. **Found by** the check of 8c5bf625.

**How it showed.** With `FORKYARD_RECOVER=replay` and one dead host, a compose trial went on without its unchecked service and scored 0 (CON-10). A trial with an
unchecked `ENTRYPOINT` was `Diverged` (CON-12).

**Cause.** A recovery began at the prepared snapshot. What a trial starts after that is started by a gateway, which no replay repeats, and is watched by a probe whose
answers vary.

**Fix.** With recovery on, a trial that has started anything, or was prepared by itself, is saved before its first call. If that save is refused, the trial is not
recovered.

**Test.** `test_a_recovered_trial_has_what_its_start_began`, in `test_recovered_starts.py`.

**Cost.** One snapshot for each such trial, only with recovery on.
