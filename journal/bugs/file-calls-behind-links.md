# File calls behind a link into `/dev`, and a terminal's input that did not end

**Status.** Links into `/dev` are now refused ([copies.md](../copies.md)). A begun line is saved, a tab counts as part of one, and a key that a raw terminal has passed on does not. What is left of UK-11 is a line that was erased, or begun before the terminal changed its mode. The kernel reports only whole lines (`TIOCINQ`), and takes input in by a work queue, so no host can know whether part of one is waiting.

**Ids.** UK-11, its third and fourth parts. The third is open. **Found by** an independent check.

**How it showed.** With `/null` a link to `/dev/null`, `write` and then `read` gave the data, where `cat` gave nothing. And `cat` on a terminal waited for ever after `send("abc", close=True)`.

**Cause.** File calls use the sandbox's disk, which has none of the mounts, and refuse `/dev`, `/proc` and `/sys` only by the path's text. One control-D after part of a line only sends that part.

**Fix.** Closing a terminal's input types control-D twice if the input so far ends in no control character. That is not saved, so after a fork or a resume only what has been sent since counts.
Nothing has been tried for links: each kind of call would have to check where its path has led, before it makes a file there.

**Test.** `TestSandbox/ClosingATerminalEndsItsInputOnce` failed without the fix.
`test_a_file_call_and_a_command_agree_behind_a_link_into_dev` in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py) is **expected to fail**, under `make known`.

**Cost.** A program whose terminal is raw reads two such bytes.

**Also expected to fail,** under `make known`: `test_closing_a_terminal_ends_a_line_that_was_begun_before_a_pause` in [test_small_differences.py](../../sdk/python/tests/bugs/test_small_differences.py).

**Attempts to break it.** An independent check closed a terminal after part of a line, also across a snapshot and a park, and `cat` ended. After a tab it still does not.
**If the last key was taken by a raw reader, or erased the line, one close now ends two readers in a row (XC-4).** Before the fix it ended one.
The fix stays, as the old bug was worse, and the host can only guess at the line. `test_closing_a_terminal_ends_one_reader` in the same file is expected to fail for the raw reader and for the tab.

**Checked again.** This entry shows what a cure would cost, but [does not prove that there is none](../limits-or-bugs.md). So the bug is on the list of known issues.
