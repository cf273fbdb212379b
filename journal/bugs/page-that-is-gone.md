# A page that was gone failed every capture

**Ids.** MEM-9. **Found by** the review of 20b9ba7.

**How it showed.** Every save failed with `EIO` once a privately mapped file had been cut short, or the kernel had reclaimed lazily freed memory that was paged and `PROT_NONE`.
So did an offload, in the second case.

**Cause.** Truncation leaves the tracker's markers, which `scan` took for swapped pages. In the second case the pager's table still said `resident`, and `/proc/PID/mem` cannot wait for the pager.

**Fix.** In mappings of files, `scan` leaves out what pagemap shows to be a marker. In paged mappings that cannot be read, a capture or an offload first forgets the resident pages that are neither present nor swapped.

**Test.** `TestMemorySurvivesSteps/file_cut_under_tracked_pages`, `reclaimed_then_paused` and `reclaimed_then_offloaded`, which all gave `EIO` without the fix. `TestAMappingOfATruncatedFileIsCaptured` and
`TestAReclaimedPageIsCaptured` were expected to fail, and now pass.

**Cost.** One more scan, of such pages only.

**Attempts to break it.** An independent review cut a written mapping that a child shared to an eighth and grew it again, across forks, pauses, parks and offloads. It held.
