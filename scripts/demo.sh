#!/bin/bash
# Starts a cluster on this machine, runs the smoke profile against it, and stops it.
set -euo pipefail
cd "$(dirname "$0")/.."

bin/forkyard doctor
dir=$(mktemp -d /var/tmp/forkyard-demo.XXXXXX)
bin/forkyard up --dir "$dir" &
cluster=$!
trap 'kill "$cluster" 2>/dev/null; wait "$cluster" || true; rm -rf "$dir"' EXIT

until [[ -s $dir/env ]]; do
	kill -0 "$cluster" 2>/dev/null || { trap - EXIT && echo "The cluster did not start; see $dir" >&2 && exit 1; }
	sleep 0.2
done
source "$dir/env"
bin/forkyard bench smoke --allow-interrupted
