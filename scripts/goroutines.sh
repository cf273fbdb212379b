#!/bin/bash
# Prints the goroutines of every role of the `forkyard up` in DIR, for a test or a benchmark that is cut off. The roles carry on.
set -uo pipefail
shopt -s nullglob

# ask NAME PID LOG
ask() {
	local from
	from=$(($(stat -c %s "$3") + 1))
	kill -USR1 "$2" || return
	echo "== $1"
	for _ in {1..100}; do
		tail -c +$from "$3" | sed -n "/^goroutines of $2:/,/^end of goroutines/p" | grep '' && return
		sleep 0.05
	done
	echo "no answer; $(grep State "/proc/$2/status")"
}

for file in "$1"/*.pid; do
	role=$(basename "$file" .pid) pid=$(<"$file")
	log=$1/logs/$role.log
	# A pid file can outlast its process, and a host has other children than its parts.
	for process in "$pid" $(cat /proc/"$pid"/task/*/children 2>/dev/null); do
		[[ /proc/$process/fd/2 -ef $log ]] || continue
		part=$(tr '\0' ' ' <"/proc/$process/cmdline" | sed -n 's/.* --part \(daemon\|lazyfs\) $/ \1/p')
		[[ $process != "$pid" && -z $part ]] || ask "$role$part" "$process" "$log"
	done
done
exit 0
