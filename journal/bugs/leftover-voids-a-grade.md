# One idle child with a pipe as its input voided every grade

**Ids.** USR-4, SDK-1, CON-6. Caused by the fix of [CL-3](late-output.md). **Found by** the independent checks of 8c5bf625.

**How it showed.** A solution that left a `sleep` behind under `cat input | solution`, or a server under `Popen(stdin=PIPE)`, was `Interrupted` at every attempt. One line of a wrong solution turned a 0 into no score.

**Cause.** Such a process looks like a filter that has yet to pass its output on, so the result has `output_cut`. `grade` and the providers took that for a fault of the platform's.

**Fix.** It is the programs' own doing (rule 13), and another attempt gives the same. So a grader's result is returned with `output_cut`, its hint and Python's warning, like any command's. The providers add the hint to stderr, whatever limits the task has set.

**Not taken.** Counting a process as a filter only if the command's own output was led into its pipe. The kernel shows nothing of that once the command has ended, and a solution could do it on purpose.

**Cost.** A grader whose own filter is idle for two seconds, or takes over a minute, is scored without the rest of its output. A leftover whose input is unread still holds the result back until the timeout, for a minute at most.

**Test.** `test_what_a_solution_leaves_running_voids_no_grade` and `test_a_leftover_with_a_pipe_as_its_input_voids_no_trial` replace three tests that asked for an error.
