#!/bin/bash
# Prints the machine's threads that are stopped, traced, dead or in an uninterruptible wait, grouped by program and by where each waits.
# With DIR, it also prints the end of the logs, and the goroutines, of every `forkyard up` beneath that. Nothing is disturbed.
set -uo pipefail

echo "== stuck threads: count, state, process, program, wait"
ps -eLo state=,pid=,comm=,wchan:40= | grep '^[DTtZ]' | tr -s ' ' | sort | uniq -c | sort -rn
(($#)) || exit 0
# The depth keeps it out of sandboxes' file systems, which may hang.
timeout 10 find "$1" -xdev -maxdepth 5 -name gateway.pid -printf '%h\n' | while read -r dir; do
	kill -0 "$(<"$dir/gateway.pid")" 2>/dev/null || continue
	tail -v -n 15 "$dir"/logs/*.log | cut -c-400
	"$(dirname "$0")/goroutines.sh" "$dir"
done
exit 0
