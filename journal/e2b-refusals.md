# E2B: refuse what the protocol cannot carry

**Problem.** Six bugs gave wrong rewards through E2B, and each had been studied and left, as the cause was in the client:

| Bug | What the protocol drops |
|---|---|
| [TK-13](bugs/e2b-fork-after-loss.md) | The generation: a fork carries only an id |
| [CL-13](bugs/harbor-through-e2b.md), [CL-14](bugs/e2b-arg.md) | A task's compose file; whether a variable was an `ARG` |
| CL-13, [UK-14](bugs/own-timeouts-through-e2b.md), [GK-1](bugs/e2b-hold-of-a-minute.md) | That the framework's own time limit has passed |
| [UK-1](bugs/separate-verifier-through-e2b.md) | That an exception was our fault |

The documents warned of them, but the defaults scored them. A `size` in the metadata was dropped too: slime's `xl` got 2 GiB.

## A lost sandbox
| Option | Result |
|---|---|
| The generation in the token, and that of the last `connect` in the record | What we had. An old object could fork once anybody had connected. |
| **E2B sees only generation 1** | Chosen. It is what E2B does. |

That deleted a field of the record and two of the API, the search of 32 generations for a signed URL, and its read of etcd for a caller with no key.
Tokens keep their form, so those of an earlier gateway stay valid. The cost: a rollback through our API ends a sandbox for E2B's clients, and a restore of etcd ends all of them. A fork gives a new id.

## Harbor and Inspect
A refusal of only the bad tasks is impossible: they send the same bytes as good ones. So both are refused, at the build and at the create, with the name of our provider.
They are known by their templates' names and by their metadata. In 0.2.0, `--e2b-allow` brought back the old behaviour.
Harbor records the refusal as it does a failed build: an exception, and no reward. It has no policy for any exception of E2B's SDK, so we cannot also have it say `has_valid_reward: false`.

## verifiers
It has no provider of ours, so a refusal would leave its users nothing. Its tasks lose nothing on the way; only its timeouts are a risk, and it has none by default.

| Option | Why not |
|---|---|
| End a rollout whose sandbox's epoch has risen | A drain or a full host raises that too, and costs a rollout next to no time. |
| End one whose caller leaves a call during a pause | The timeout can pass later, between calls. |
| Read the record once a second for each open call | 30,000 rollouts would be 30,000 reads a second. |
| **The gateway interrupts a call that has waited a second for a pause** | Chosen. A pause costs a rollout time only while a call waits, and the gateway's loop is there already. |

That is `Target.impatient`. The interruption ends the rollout's sandbox, as other faults do. The cost: by default a preemption with `hold` loses verifiers' rollouts that are under way, explicitly.

## The flag is removed
`--e2b-allow` did nothing but permit the wrong rewards of CL-13, CL-14, GK-1, UK-1 and UK-14, and each of the three frameworks now has a provider of ours.

| Option | Result |
|---|---|
| Keep the flag, and its five rows | The protocol has no cure for any of them, so they would have stayed for good. |
| Remove it, and refuse verifiers too | verifiers before 0.5 would lose its only way in, and by default it gets no wrong reward. |
| **Remove it, and keep what was served by default** | Chosen. |

With it went all that served only Harbor and Inspect: the list of trials that had met a fault, the mark in a sample's token, the guesses about `CMD` and `ARG`, `strict.yaml`, and their tests.
The tests of verifiers, of the refusals and of plain E2B clients stay.

## Timeouts under 2.5 s
They were not guarded, as a healthy host may need longer than that to answer. Now the record is read at half time, and only a hold is an excuse.

A fault that the host has already reported is one too. Its silence is not.

## A call's `request_timeout`
The Python SDK sends that limit with its calls on processes and directories. The gateway ends such a call as interrupted when a quarter of the limit is left, or 1.5 s if that is less.
`test_e2b_does_not_call_a_long_hold_a_timeout` shows it.

## What is left
With no framework, the SDK raises `TimeoutException` when its gateway is killed or hangs. No server can speak then. Nor can one speak before a limit that it was not sent.
Ending every call after 55 s would break those who have raised that limit to wait through a hold.

## Sizes and egress
- slime sends `md` unless told otherwise, so refusing every size until the operator defines one would have stopped it. There are four defaults. A key such as `batch/size` counts only beside `batch/image`.
- `cpu_count` on a resume, `https_ports` and `expose_localhost_ports=False` were dropped in silence too, and are refused.
- We first took `allow_out` alone for an allowlist that we ignored. It is not: on E2B it only makes exceptions to `deny_out`, and host names with no denial answer 400. We do the same.
- `--no-open-egress` refuses, and does not close the network: a task whose downloads failed would be scored.

**Tests.** [test_e2b_defaults.py](../sdk/python/tests/test_e2b_defaults.py), `test_state_never_goes_back_unnoticed`, and `test_through_e2b_a_task_is_refused` with Harbor and with Inspect.
