# Attached output was cut or missing, with no error

**Ids.** CY-14, CY-15, CY-17, CY-23. **Found** by the check of 81adfa8a.

**How it showed.** `docker run` exited with 0 and a part of the output, if its reader was behind when `--rm` or the gateway's end came. An attach missed what was written just after its answer. `docker attach` never attached.

**Cause.** The CLI ignores its stream's errors once it has the exit code. An attach was answered before the host knew of it. The CLI attaches only after the headers of a `wait`.

**Fix.** The CLI gets the exit code after a receipt for its output, which is a note in the log. A reader renews the life of a container that has removed itself. An attach is answered after `Started`, and a `wait` sends its headers at once.

**Cost.** An attached `docker run` takes two more calls, and waits for TCP's last acknowledgement.

**Test.** Those that name the ids, in `test_docker_edges.py` and `bugs/test_docker_faults.py`. None has the stream and the `wait` on different gateways. The check's own script was not kept, and so not run again.
