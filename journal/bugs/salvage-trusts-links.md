# After a salvage, `upload` follows the sandbox's own links

**Status.** Fixed.

**Ids.** GD-9.

**Found by** the independent check of afa1f0ce.

**How it shows.** An agent links the directory of expected answers to its own. After a crash and `resume(salvaged=True)`, the upload writes the right answer over its wrong one.

**Cause.** A salvage took the time at which the sandbox left its image from the state that it began with. An image has none, or an ancestor's.

**Fix.** The note that the warden keeps has the sandbox's own time.

**Test.** `test_an_upload_after_a_salvage_follows_no_link_of_the_sandboxs` failed without the fix.

**Cost.** None.
