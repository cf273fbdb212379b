#!/bin/bash
# Usage: pack.sh PROJECT... <ALREADY-THERE
# Writes a tar of those projects, and of Java and Node. It fetches each version of a project once.
set -euo pipefail

cache=$(realpath -m ../../.cache/parity)
fetched() { echo "$cache/$1-$(cat testdata/project.sh "testdata/projects/$1.sh" | sha256sum | cut -c1-12)"; }

fetch() {
	local dir script=$PWD/testdata/project.sh
	dir=$(fetched "$1")
	[[ -d $dir ]] && return
	rm -rf "${cache:?}/$1"-????????????{,.partial}
	mkdir -p "$dir.partial"
	(cd "$dir.partial" && bash "$script" fetch "$1") </dev/null >&2
	mv "$dir.partial" "$dir"
}

fetches=()
for project; do
	fetch "$project" &
	fetches+=($!)
done
../programs/debian.sh default-jre-headless nodejs
for pid in "${fetches[@]}"; do wait "$pid"; done
for project; do
	tar -c -C "$(fetched "$project")" --transform "s,^\.,projects/$project,S" .
done
tar -c --transform 's,^testdata,guest,' testdata
