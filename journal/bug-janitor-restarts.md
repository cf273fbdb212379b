# Three small gaps of the protocol

**Ids:** KN-49. It is open.

**How it shows.** Janitors that restart more often than a time to live never end it. Two hosts can share a name after a cut. A high timer id is refused only at a restore
on an older kernel.

**Cause.** A janitor keeps ages only in memory. A name is guarded only while its holder renews. The timer's id is not in a snapshot's `Needs`.

**Test.** None. They are known from the journal, and no reproducers have been written.

**Fix.** None has been tried since it was listed. Earlier work is in [clocks.md](clocks.md), [keys.md](keys.md), [stock-machines.md](stock-machines.md).
