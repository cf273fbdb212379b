#!/bin/bash
# Runs the expected failures that are too slow, too dependent on timing or too violent for CI: `make known`.
# Each has a process of its own, and JOBS of them run at once. An argument is a regular expression that chooses by name.
set -euo pipefail
cd "$(dirname "$0")/.."
export FORKYARD_BINARY=$PWD/bin/forkyard LOGS=$PWD/.cache/known PYTEST=$PWD/.cache/venv/bin/pytest
mkdir -p "$LOGS"

list() {
	grep -rlE '^//go:build .*\bknown\b' --include '*_test.go' internal test client | xargs -r grep -Ho '^func Test\w*' |
		sed -E 's|^(.*)/[^/]*:func |./\1 |'
	(cd sdk/python && "$PYTEST" -q -m known --collect-only | grep ::)
}

one() {
	local log verdict=ok seen
	log=$LOGS/$(tr -cs '[:alnum:]_' - <<<"${1##*[ /]}")log
	case $1 in
	./*) go test -tags known -count=1 -v -timeout 20m "${1% *}" -run "^${1#* }\$" ;;
	*) (cd sdk/python && COLUMNS=1000 timeout -k 60 20m "$PYTEST" -q -rxX -p no:cacheprovider -m known "$1") ;;
	esac </dev/null &>"$log" || verdict=FAIL
	seen=$(grep -oE '[A-Z]+-[0-9]+[a-z]? (shows: |did not show this time).*' "$log" | cut -c-200 | head -1)
	printf '%s\t%ss\t%s\t%s\n' $verdict $SECONDS "$1" "${seen:-see $log}"
	[[ $verdict == ok ]]
}
export -f one

list | grep -E "${1:-.}" | xargs -d '\n' -P "${JOBS:-3}" -I{} bash -c 'one "$1"' one {} | tee "$LOGS/report"
