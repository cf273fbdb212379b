# In Python, a resume by label rolls back in silence

**Ids:** CL-5. It is open.

**How it shows.** In Python, a resume by label takes a dead host's rollouts back to their last save with no error. A command's handle joins output from before and after a
rollback.

**Cause.** `client.py` has every handle of the client adopt the new generation. `command.py` takes the sandbox's present generation at each `wait`.

**Test.** Expected to fail:
- `test_a_resume_by_label_reports_what_it_rolls_back` in [sdk/python/tests/bugs/test_clients.py](../sdk/python/tests/bugs/test_clients.py), run by `make known`
- `test_a_commands_handle_does_not_join_two_generations` in [sdk/python/tests/bugs/test_clients.py](../sdk/python/tests/bugs/test_clients.py), run by `make known`

**Fix.** None has been tried yet.
