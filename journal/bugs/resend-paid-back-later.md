# The time of a cancelled request was paid back to the wrong commands, or never

**Ids.** COR-1, COR-4, COR-6. **Found by** the check of 8c5bf625.

**How it showed.** A second pause soon after a resume forgot what a cancelled request had cost, so a correct command was a scored `CommandTimeout` (COR-1). Commands that
began after a resend had no timeout, and every grade was `Interrupted` (COR-4). A timeout ran on while the service's machine dropped SYNs (COR-6).

**Cause.** The lost attempt was paid back as a hold on the whole sandbox, which began with the resend and lasted as long as the attempt had. No save held what was still
owed, and the hold covered whatever ran meanwhile. A failed connection counted only once it had failed.

**Fix.** The commands that ran during the attempt are credited at once, in the accounts that a save holds. Requests that lose the same time count once. A hold remains
only for a wait that is really under way: the pause between attempts, and a connection that has taken over a second.

**Test.** `TestAResendsTimeGoesToTheCommandsThatLostIt` in `internal/sandbox`, and `TestDeadlinesStopWhileAConnectionIsNotAnswered`.

**Cost.** None.
