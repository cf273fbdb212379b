#!/bin/bash
# Usage: pack.sh PACKAGE... <ALREADY-THERE
# Writes a tar of those Debian packages, of Go, and of the programs in testdata.
set -euo pipefail

./debian.sh "$@"
tar -c -C "$(go env GOROOT)" --transform 's,^,usr/local/go/,' --exclude testdata --exclude '*_test.go' --exclude src/cmd VERSION go.env bin/go pkg src
tar -c --transform 's,^testdata,guest,' testdata
built=$(mktemp -d)
trap 'rm -r "$built"' EXIT
mkdir "$built/guest"
CGO_ENABLED=0 go build -o "$built/guest/samefile-go" ./testdata/samefile
musl-gcc -O2 -o "$built/guest/samefile-musl" testdata/samefile.c
tar -c -C "$built" guest
