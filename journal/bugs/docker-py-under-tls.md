# Under TLS, docker-py's `exec_run` returns cut output with no error

**Id.** CX-9. **Found** by the independent check of afa1f0ce.

**How it showed.** After its gateway stopped, `exec_run` returned a part of the output, with the exit code `None`, or the true one if the command had ended. Without TLS it raises.

**Cause.** A reset is the only sign of a cut stream, and through Python's `ssl` it looks like the end. The gateway that is then asked knows nothing of the cut.

**Fix.** For docker-py under TLS, a gateway leaves a receipt in the sandbox before it ends an exec's stream. An inspection that finds neither that nor a reader is an error.

**Cost.** One more call for each such exec. The error comes after 20 s, as a live gateway may be on its way back to the command.

**Test.** `test_under_tls_a_cut_exec_is_an_error`, in `bugs/test_open_in_connectors.py`.
