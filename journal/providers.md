# Providers for Harbor and Inspect fork a prepared task

**Problem.** No framework's adapter calls fork, and through E2B's SDK a Dockerfile changes its meaning.

**What is shared.** The image, and what runs until the task's health check passes. Without a health check the `ENTRYPOINT` runs in each trial. Waiting until it reaches
its `CMD`, or goes idle, was considered and not built: many never reach it, and a fork of one that is waiting for a download would fail in every trial.

**Cost.** `tests/frameworks/harbor_cost.py`: Harbor 0.26.0, 16 trials, an install of 20 s of CPU, on four cores of a busy machine, alternating. Core-seconds are those of the
hosts' cgroups and of Harbor itself; the gateway and etcd are left out. All 96 rewards were 1.

| | 1 | 2 | 3 |
|---|---|---|---|
| Installed once, and forked | 29.6 | 32.5 | 28.8 |
| Installed in each trial | 382.0 | 381.6 | 376.4 |

An install in the Dockerfile would run once under Docker too. The gain is for one in the `ENTRYPOINT`, or in the option `prepare`.

**Wrong guess: that raising an exception keeps a fault from being scored.** Harbor looks an exception up by its name, and after an unknown one it runs the verifier and
calls the reward valid. So ours is named `RuntimeRequestError`, which is in its table, and a trial that has met a fault raises it at every later call. Through E2B
the user must name the SDK's exceptions in the job's configuration; the first such list missed the one that a destroyed sandbox raises.

**Pins.** Pinning the frameworks alone was not enough. With the newest releases of their own dependencies, neither verifiers 0.4.0 nor inspect-sandboxes 0.6.1 could be
imported. The tests now pin everything.

**The console** was tried in Chromium on a real etcd with 300,032 records, whose hosts ran nothing, on a busy machine. A search by id, by two labels, and by a label and
a prefix took 0.5, 0.1 and 0.6 s. The totals by label read every record, and came after about 17 s.

**Wrong guess: that `HEALTHCHECK` changes nothing that a program can see.** `docker compose up --wait` waits for it, so a task's server is up before its agent starts.
Images now record it. Compose is also slow, which tasks without a check depend on, so their `ENTRYPOINT` gets two seconds. That figure is a guess: we had no Docker to time.
