# A pause by label missed the forks that were made during it

**Ids.** CL-10. **Found by** the review of 20b9ba7.

**How it showed.** It succeeded while those ran on, unsaved.

**Cause.** The labels were listed once, at the start.

**Fix.** `Pause` and `Destroy` list again when they have done, until a listing finds nothing new. After eight they say `Unavailable`, and clients repeat them.

**Test.** `test_a_pause_by_label_includes_forks_made_during_it`, which was an expected failure until the fix.

**Cost.** One more listing for each. A fork after it has returned is not held.

**While forks keep coming** such a pause did not return: it took 80 to 100 s on an overloaded cluster. The options:

| | Verdict |
|---|---|
| Stop after two listings | No: it would again succeed while sandboxes with the labels ran. |
| Delay those forks from the start of every pause | No: a pause that the store holds up would stop forks that harm nobody. |
| Guard every fork by a key for each of its labels | No: up to 64 comparisons more in each fork, where a transaction has room for 48. |
| Delay them once a listing has found a latecomer | **Built** (`ledger/delays.go`). |

The batch keeps a key in etcd, which gateways read four times a second, and which lapses 5 s after its gateway has died. A fork with those labels waits before it reserves
room, and goes on when the batch has ended. Success still rests on an empty listing alone. `TestAPauseByLabelEndsAlthoughForksKeepComing` makes a fork before every listing.

**Attempts to break it.** An independent review made 8 forks during a pause of 25 sandboxes, three times. All were paused and reported.
