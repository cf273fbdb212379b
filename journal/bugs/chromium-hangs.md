# Chromium hung once under `make torture`

**Ids:** FT-1. **It is open.** **Found by** the run of `make torture` on 788ccc2.

**How it showed.** Chromium went through 450 forks, parks and pauses, and printed the right answers for seven rounds. In the eighth, `chromium --headless --screenshot` never ended.
After five more minutes its threads were asleep, in `futex`, `poll` and `epoll_wait` but for a reader of a pipe. The other programs passed.

**Cause.** Not known. The run had six cores of a machine at a load of 70 to 245, and a cycle took over 3 s. It may be a wake-up that a restore has lost, or a timeout of Chromium's own.

**Fix.** None has been tried.

**Test.** `TestPrograms/chromium/torture`, under `make torture`. It showed once, and is not marked, because two attempts did not show it again:
- That test passed, with 450 cycles of 2.5 s in 14 rounds, on three cores of a machine at a load of about 100.
- Outside any sandbox, all of Chromium's processes were stopped once for 17 to 35 s, within 2.5 s of their start, to let its own timeouts pass. All 52 runs made their screenshot.
