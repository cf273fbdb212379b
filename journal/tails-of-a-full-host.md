# Where the slowest forks and resumes of a full host wait

## Problem
At the peak of `weight`, one fork or parked resume in a hundred took five to ten times as long as the median.

## What a trace shows
We took Go's execution trace of the daemon at the peak, and followed the slowest 3% of starts back through whatever had woken them.
Three quarters of their time went to building a jail, as the pool was empty. The inits that build jails take locks that the whole machine shares, and had the weight of one sandbox among dozens.
