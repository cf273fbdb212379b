#!/bin/bash
# Makes the image that e2b-code-interpreter's Sandbox.create() starts, with its server already running.
#
#   build.sh CHECKOUT [PACKAGE...]     CHECKOUT is a clone of e2b-dev/code-interpreter
#
# Packages are downloaded here, so the cluster needs no egress.
set -euo pipefail
context=$(mktemp -d)
boxes=()
trap 'rm -r "$context"; forkyard rm -f "${boxes[@]}" >/dev/null' EXIT
cp -r "$1/template" "$(dirname "$0")/Dockerfile" "$context"
{
	cat "$1/template/server/requirements.txt"
	grep -E '^(jupyter-server|ipykernel|ipython|orjson|pandas|matplotlib|pillow|e2b_charts|numpy)\b' "$1/template/requirements.txt"
	printf '%s\n' "${@:2}"
} >"$context/requirements.txt"

boxes+=("$(forkyard create base)")
version=$(forkyard exec "${boxes[0]}" -n -- python3 -c 'import platform; print(platform.python_version())')
python3 -m pip download -q --only-binary :all: --python-version "$version" -d "$context/wheels" -r "$context/requirements.txt"
forkyard image build "$context" -t code-interpreter-files --network closed

boxes+=("$(forkyard create code-interpreter-files --start)")
forkyard exec "${boxes[1]}" -n --timeout 5m -- 'until curl -sf localhost:49999/health; do sleep 0.2; done' >/dev/null
forkyard image publish "${boxes[1]}" code-interpreter-v1
