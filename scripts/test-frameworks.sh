#!/bin/bash
# Runs Harbor, Inspect and verifiers against a cluster: the pinned releases, or with "newest" whatever pip now gives.
# Harbor and verifiers cannot share an environment, so each half has its own. A second argument, "install", runs nothing.
set -euo pipefail
cd "$(dirname "$0")/../sdk/python"
which=${1:-pinned}

# Harbor needs Python 3.12, which Debian 12 lacks. FRAMEWORKS_PYTHON names one that is elsewhere.
find_python() {
	for python in ${FRAMEWORKS_PYTHON-} python3.13 "${PYENV_ROOT:-$HOME/.pyenv}"/versions/3.13*/bin/python python3.12 python3; do
		if "$python" -c 'import sys; sys.exit(sys.version_info < (3, 12))' 2>/dev/null; then
			echo "$python"
			return
		fi
	done
	echo "The frameworks need Python 3.12 or later. Install one, and set FRAMEWORKS_PYTHON if it is not on the PATH." >&2
	return 1
}

venv_of() { echo "$PWD/../../.cache/frameworks/$which-$1"; }

# NAME.txt has what the tests ask for, and NAME.lock the version of everything that this brings.
install() {
	local venv versions=(-U) list=tests/frameworks/$1
	venv=$(venv_of "$1")
	if [[ $which == pinned ]]; then
		[[ $venv/ready -nt $list.lock && $venv/ready -nt pyproject.toml ]] && return
		versions=(-c "$list.lock")
	fi
	"$python" -m venv "$venv"
	"$venv/bin/pip" install -q --disable-pip-version-check --no-compile "${versions[@]}" -r "$list.txt" -e . pytest pytest-asyncio pytest-timeout
	touch "$venv/ready"
}

# both runs two commands at once, and fails if either does.
both() {
	local first status=0
	$1 &
	first=$!
	$2 || status=$?
	wait $first && return $status
}

run() { "$(venv_of "$1")/bin/pytest" -q -p no:cacheprovider "tests/frameworks/test_$2.py"; }

the_rest() {
	run harbor inspect && run verifiers verifiers &&
		"$(venv_of harbor)/bin/mypy" --cache-dir "$(venv_of harbor)/mypy" src/forkyard/{harbor,inspect}.py
}

python=$(find_python)
install harbor &
installing=$!
install verifiers
wait $installing
[[ ${2-} == install ]] || both "run harbor harbor" the_rest
