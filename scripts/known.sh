#!/bin/bash
# Runs the tests of known bugs that are too slow, too dependent on timing or too violent for CI: `make known`.
# Each has a process of its own, and JOBS of them run at once. An argument is a regular expression that chooses by name.
set -euo pipefail
cd "$(dirname "$0")/.."
export FORKYARD_BINARY=$PWD/bin/forkyard LOGS=$PWD/.cache/known
mkdir -p "$LOGS"

# pytest_on PATH ARGS runs the tests there that are marked `known`, in the environment that they need.
pytest_on() (
	venv=$PWD/.cache/venv
	[[ $1 != tests/frameworks/* ]] || venv=$PWD/.cache/frameworks/pinned-harbor
	cd sdk/python && COLUMNS=1000 timeout -k 60 20m "$venv/bin/pytest" -q -rxX -p no:cacheprovider -m known "$@"
)

list() {
	grep -rlE '^//go:build .*\bknown\b' --include '*_test.go' internal test client | xargs -r grep -Ho '^func Test\w*' |
		sed -E 's|^(.*)/[^/]*:func |./\1 |'
	pytest_on tests --collect-only | grep ::
	pytest_on tests/frameworks/test_rewards.py --collect-only | grep ::
}

one() {
	local log verdict=ok seen
	log=$LOGS/$(printf %s "${1##*[:/]}" | tr -cs "[:alnum:]_" -).log
	case $1 in
	./*) go test -tags known -count=1 -v -timeout 20m "${1% *}" -run "^${1#* }\$" ;;
	*) pytest_on "$1" ;;
	esac </dev/null &>"$log" || verdict=FAIL
	seen=$(grep -oE '[A-Z]+-[0-9]+[a-z]? (shows: |did not show this time).*' "$log" | cut -c-200 | head -1)
	[[ $verdict == ok ]] || seen="see $log"
	printf '%s\t%ss\t%s\t%s\n' $verdict $SECONDS "$1" "${seen:-passes}"
	[[ $verdict == ok ]]
}
export -f one pytest_on

list >"$LOGS/all"
grep -E "${1:-.}" "$LOGS/all" | xargs -d '\n' -P "${JOBS:-3}" -I{} bash -c 'one "$1"' one {} | tee "$LOGS/report"
