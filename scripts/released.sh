#!/bin/bash
# Builds an earlier commit from this clone's history, unless that has been done, and prints the directory that has its
# source and its bin/forkyard. test/upgrade runs these builds.
#
#   released.sh [COMMIT...]    by default, every commit that test/upgrade needs
set -euo pipefail
cd "$(dirname "$0")/.."

(($#)) || set -- 8c5bf625 7865d2df afa1f0ce 4cffd5c6 368b1f00 20b9ba74 82fd3f2f
mkdir -p .cache/released
for commit; do
	tree=$PWD/.cache/released/$commit
	(
		flock 9
		[[ ! -x $tree/bin/forkyard ]] || exit 0
		if ! git cat-file -e "$commit^{commit}" 2>/dev/null; then
			echo "The upgrade tests build commit $commit, which is not in this copy's history." >&2
			echo "In a shallow clone, run: git fetch --unshallow" >&2
			exit 1
		fi
		rm -rf "$tree"
		mkdir "$tree"
		git archive "$commit" | tar -x -C "$tree"
		# Go would stamp it with the commit of the checkout around it.
		CGO_ENABLED=0 go build -C "$tree" -buildvcs=false -o bin/partial ./cmd/forkyard >&2
		mv "$tree/bin/partial" "$tree/bin/forkyard"
	) 9>"$tree.lock"
	echo "$tree"
done
