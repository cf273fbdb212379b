# Builds are a client of the public API, with one snapshot a step

**Problem.** The only way to build was through E2B's SDKs, which change a Dockerfile's meaning before we see it: `ARG` becomes `ENV`, and `CMD` runs
during the build. One task's correct solution scored 0 for that. Nothing was cached, so Inspect built again for each sample, and each template
left a helper sandbox for an hour.

**Choice.** Package `builder` forks the layer before, runs one step, and snapshots it under a label that is the hash of the parent's id and the
step's inputs. So the cache needs no record, collector or expiry of its own. The CLI, the gateway's `BuildImage` and the E2B layer all use it.
BuildKit's parser and lexer give Docker's syntax; BuildKit's solver was not tried, as it needs a container runtime of its own.

**What it costs.** Two builders on different gateways may both run a step; the newer snapshot wins. A lock in etcd would have saved that work, and added a
way to hang. The key has the parent's id and not its content, so a step that is run again invalidates all those after it, as in Docker.

**Through E2B** we cannot tell `CMD` from `ENTRYPOINT`, and Harbor and Inspect run only the second. Either guess gives some task a wrong reward, so for
their templates (known by name) the build is refused, unless the command only idles. A task's compose file never reaches us, so that case is only documented.
