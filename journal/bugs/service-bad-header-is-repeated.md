# A malformed request to a service is tried again and again

**Status.** Fixed.

**Ids.** GD-11.

**Found by** the independent check of afa1f0ce.

**How it shows.** A header with a space in its name got no answer for three minutes, and its text filled the sandbox's warnings.

**Cause.** Go's reader accepts such a name and its transport refuses it, which was taken for the service's failure.

**Fix.** Names are checked as the request is read, and it gets 400.

**Test.** `TestOddHeadsAreAnsweredAtOnce` failed without the fix.

**Cost.** None.
