apiVersion: v2
name: forkyard
description: Sandboxes for agent training that snapshot, pause, resume and fork
# `make release` sets both to the binary's version.
version: 0.0.0
appVersion: "0.0.0"
kubeVersion: ">=1.30.0-0"
