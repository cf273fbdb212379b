# Saves from before 4cffd5c6

Three builds were compared with today's, and each was run: `test/upgrade/earlier_test.go` builds them from the history. In all three, files, images and saves without processes open whole.
Those of 82fd3f2 had been refused for their version alone.

## 20b9ba7, process state 3: converted
The first guess was that it could not be, and the changelog said so. Its messages are a subset of today's, so what differs lies in programs' memory:

| What differs | Options | Chosen |
|---|---|---|
| A page of stubs has a header of 168 bytes, not 496, and a restore writes the header | Give every site a new stub, which leaves threads that wait in the old ones; or write the short header | The short header. A capture tells such a page by its bytes, so forks keep it. |
| A capture moves a thread that is inside a stub back to its call, by assembling the stub again. Today's code has other lengths. | Keep the old assembler; or follow the stub's own jumps in memory | The jumps: 20 lines |
| Inherited files had inode numbers with bit 63, and now have bit 62. Programs remember them, and the old stub for listings tests that bit. | A new stub that moves the bit; or mount the disk as it was, without the third file system | The old mount, for as long as the sandbox and its descendants have processes. Today's stubs take either bit. |

With that, 16 of 16 real programs that 20b9ba7 had forked and stopped midway were resumed, offloaded, forked, parked and paused by this build, and printed what they do undisturbed:
PostgreSQL, Redis, SQLite, tmux with vim, Java, Node, Python, Perl, Go, make, Valgrind, and five more of `test/programs`. CI keeps five.
Each part was left out in turn. Without the old mount, the test's server said that its files had been replaced. Without the short header, Go's program died of `SIGSEGV`; that server did not, as it never reaches the first stub of a page.

A converted sandbox is of level 2 even in a cluster of level 1. Waiting for the raise would have made a plain restart refuse it, and no build of level 1 could restore it before.

**What state 3 does not hold.** It is restored at least as well as 20b9ba7 itself would have, and refused where that is known to be able to give a wrong answer:

| Missing | What is done |
|---|---|
| Each thread's CPU clock | With one thread, it is the process's. With several they begin again, as 20b9ba7's documents said. |
| Whether `ITIMER_PROF` or `ITIMER_VIRTUAL` was stopped. One with an interval was saved as just started, and would kill its process (ST-7). | Refused if the time left equals the interval |
| A socket's owner (ST-6) | Root. Refused if a socket has `SO_REUSEPORT` and any thread has another user, as only then does it decide anything. |
| Which error a dead TCP socket had (ST-5); a terminal's stopped output; extended attributes of unlinked files; locks on descriptors in flight | Nothing in the save shows that there was one, so these are as 20b9ba7 restored them. |

## 82fd3f2, process state 1: refused
A program compares a file's device and inode number with those that it noted earlier. A restore is on a new mount, so a right one must show it the old device. **State 1 does not record that number,**
and had no stubs: it noted where SQLite, `tail` and the loader keep theirs, and patched those. For any other program the number is somewhere in its memory, and nothing says where, or what it was.
It cannot be worked out either. The kernel hands such numbers out, and at 82fd3f2 one sandbox had two (5243065 for a file of its own, and 7340082 for the image's). Each fork then added another, so one process may hold several.

82fd3f2's own forks show it: the test's server said "replaced" in 2 of 2, and counted on in their parent. Start times and CPU times are missing too. A conversion would start programs that quietly take every file for another,
so these saves are refused by name, and `or_files_only` opens their files.

## 368b1f00, process state 5 with other stubs: refused
It was never a main. It wrote 4cffd5c6's version with the short header, so 4cffd5c6 wrote over the first stubs of each page, and 4 of 4 forks of a Python server crashed with no error. No field tells the two apart.

| Option | Verdict |
|---|---|
| Look in the process's memory during the restore | Free, but after the claim |
| **Read one page of stubs from the save** | Chosen. The list of descendants is small numbers, and code is not. It adds reads of the manifest and of one chunk before the claim, for saves of level 1 with processes only; that was not timed. |
| Convert it, as for 20b9ba7 | It would work for this commit. But its version says nothing of which other builds between the mains wrote what, and none of them was tested. |

## A fork that gives the files
`resume` had `or_files_only`, but a snapshot or an image that could not be restored had no way to be opened. `fork` now has it too. Both had also been refused by placement if no host had the processor that the
processes need; now any host will do then.
