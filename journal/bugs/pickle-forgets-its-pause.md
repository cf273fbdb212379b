# A handle that was pickled while paused never heard of a loss

**Status.** Fixed.

**Ids.** RD-12. **Found by** the check of 81adfa8a.

**How it showed.** Another client had recovered the sandbox before the pause. The copy resumed it, and went on in the earlier state.

**Cause.** A pickle left out the generation that the pause had found.

**Fix.** It carries that.

**Tests.** `test_a_handle_that_was_pickled_while_paused_hears_of_a_loss`.
