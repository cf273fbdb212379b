# Four hundred real hosts again

**The question.** Do the gates hold at full size, on today's code? That is `breadth` with 400 hosts and 300,000 live: the storm in 3 s, the pause in 45 s, the resume in 55 s,
and group wait p99 within 1 s. With a machine of hosts and one of storage cut off, it may be twice that. One machine holds a hundredth of those sandboxes, and paper hosts run none.

**Two smaller questions come first,** on seven machines with ten cores in all. Do the scripts work with drivers on several machines? And how much memory may each of four hosts have, on a machine of 15.7 GiB?
Our own machine has eight times that, and one clock.
