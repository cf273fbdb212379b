#!/bin/bash
# Runs Harbor, Inspect and verifiers against a cluster: the pinned releases, or with "newest" the newest that pip lists. That fails if it gets another.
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
		[[ $venv/ready -nt $list.lock && $venv/ready -nt tests/frameworks/wheels.lock && $venv/ready -nt pyproject.toml ]] && return
		versions=(-c "$list.lock")
	fi
	"$python" -m venv --clear "$venv"
	"$venv/bin/pip" install -q --disable-pip-version-check --no-compile "${versions[@]}" -r "$list.txt" -e . pytest pytest-asyncio pytest-timeout
	[[ $1 != verifiers ]] || fetch_wheels "$venv"
	touch "$venv/ready"
}

# These are for the image `base`, which has Python 3.11.
fetch_wheels() {
	local versions=()
	[[ $which != pinned ]] || versions=(-c tests/frameworks/wheels.lock)
	rm -rf "$1/wheels"
	"$1/bin/pip" download -q --disable-pip-version-check --only-binary :all: --python-version 3.11 -d "$1/wheels" \
		"${versions[@]}" -r tests/frameworks/wheels.txt
}

# pip settles for an older release, in silence, if the newest needs something that it cannot have.
are_newest() {
	local pip package got newest status=0
	pip=$(venv_of "$1")/bin/pip
	for package in "${@:2}"; do
		got=$("$pip" show "$package" | sed -n 's/^Version: //p')
		newest=$("$pip" index versions "$package" 2>/dev/null | sed -n '1s/.*(\(.*\))$/\1/p')
		if [[ -n $got && $got == "$newest" ]]; then
			echo "$package $got is the newest."
		else
			echo "Got $package $got, but the newest is ${newest:-unknown}. For the reason: $pip install $package==$newest" >&2
			status=1
		fi
	done
	return $status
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
		"$(venv_of harbor)/bin/mypy" --cache-dir "$(venv_of harbor)/mypy" src/forkyard/{harbor,inspect}.py &&
		"$(venv_of verifiers)/bin/mypy" --cache-dir "$(venv_of verifiers)/mypy" src/forkyard/verifiers.py
}

python=$(find_python)
install harbor &
installing=$!
install verifiers
wait $installing
status=0
[[ ${2-} == install ]] || both "run harbor harbor" the_rest || status=1
if [[ $which == newest ]]; then
	are_newest harbor harbor inspect-ai e2b || status=1
	are_newest verifiers verifiers || status=1
fi
exit $status
