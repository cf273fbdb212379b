# Lives ended late after a janitor's restart

**Status.** Fixed.

**Ids.** OU-18. **Found by** the check of 81adfa8a.

**How it showed.** They lasted up to a twentieth longer.

**Cause.** A janitor hands on its ages each second, and so only few of them.

**Fix.** At level 3 it also hands on all of them, twice a minute. The next janitor joins the two.

**Cost.** By calculation, about 100 KB written twice a minute, once a janitor has run for a week.

**Limits.** A life can still be a thousandth late, and a few seconds.

**Tests.** `TestALongLifeEndsOnTimeAfterAJanitorsRestart`.
