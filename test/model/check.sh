#!/bin/bash
# Checks the models of rules 1-5, of leases, of marks, of a store that goes back, of a cold start, of holds and of expiry exhaustively, and that each broken
# variant of them fails. Needs spin and gcc.
set -euo pipefail
models=$(realpath "$(dirname "$0")")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

# verify OPTIMIZATION [-DBUG]: leaves spin's report in ./report.
verify() {
	spin "${@:2}" -a "$model"
	gcc "$1" -w -DSAFETY -DMEMLIM=8192 -o pan pan.c
	./pan -E -w24 -m100000 >report || true
}

for model in "$models"/*.pml; do
	verify -O2
	if ! grep -q 'errors: 0' report || grep -qi 'too small\|not completed' report; then
		cat report
		exit 1
	fi
	echo "ok      $(basename "$model") holds in $(awk '/states, stored/ {print $1}' report) states"

	for bug in $(grep -o 'BUG_[A-Z_]\+' "$model" | sort -u); do
		verify -O1 "-D$bug"
		grep -q 'assertion violated' report || { echo "MISSED  $bug"; exit 1; }
		echo "caught  $bug"
	done
done
