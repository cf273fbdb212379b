#!/bin/bash
# `make stock`: installs the .deb in two Debian 13 guests, on Linux 6.12 and on Debian's newest kernel, and runs there the
# tests of this directory and those of the packages that differ most with the kernel and the version of cgroups.
#
#   run.sh          what CI runs
#   run.sh all      also doctor beside a running cluster, and every test of internal/sandbox, which takes about an hour
set -euo pipefail
cd "$(dirname "$0")/../.."
guest=test/stock/guest.sh
work=$(mktemp -d /var/tmp/forkyard-stock-XXXXXX)
trap 'for dir in "$work"/guest-*/; do $guest "$dir" down; done; rm -rf "$work"' EXIT

packages=(internal/sandbox/cgroup internal/host/warden internal/sandbox/pager internal/sandbox/process)
declare -A only=([internal/sandbox/process]=CannotBeRead)
timeout=13m
extent=${1-}
if [[ ${1-} == all ]]; then
	packages=(internal/host/warden internal/sandbox/...)
	only=()
	timeout=40m
	export MORE_PACKAGES=gdb,nodejs,default-jdk-headless
fi

# explain runs in a guest after a failure. The roles outlive the tests, and write their goroutines to the journal when they are asked.
explain='payload/stuck.sh; journalctl -q -n 60 -u "forkyard-*" | cut -c-400; since=$(date +@%s)
	pkill -USR1 -f "^[^ ]*forkyard host .*--part daemon" && sleep 5 && journalctl -q -o cat -u forkyard-host --since "$since"'

# prepare leaves in $work/payload the .deb, and each package's tests with their data.
prepare() {
	scripts/release.sh "$work/payload" deb
	rm "$work"/payload/forkyard-*
	cp scripts/stuck.sh "$work/payload/"
	# shellcheck disable=SC2016
	go list -tags stock -f '{{if or .TestGoFiles .XTestGoFiles}}{{slice .ImportPath (len .Module.Path)}}{{end}}' ./test/stock "${packages[@]/#/./}" |
		cut -c2- >"$work/packages"
	while read -r package; do
		CGO_ENABLED=0 go test -c -tags stock -ldflags=-w -o "$work/payload/$package/test" "./$package"
		[[ ! -d $package/testdata ]] || cp -r "$package/testdata" "$work/payload/$package/"
	done <"$work/packages"
	if [[ ${1-} == all ]]; then
		cp "${FORKYARD_CACHE:-${XDG_CACHE_HOME:-$HOME/.cache}/forkyard}"/base-*.tar "$work/payload/" # which `make demo` builds
	fi
}

# try boots a guest and runs everything in it.
try() {
	local dir=$work/guest-$1 failed=0
	$guest "$dir" up "$1" || return
	$guest "$dir" put "$work/payload" /root/ || return
	$guest "$dir" run 'dpkg -i payload/*.deb >/dev/null' || return
	while read -r package; do
		local began=$SECONDS
		if timeout 45m $guest "$dir" run "cd payload/$package && FORKYARD_CACHE=/root/payload FORKYARD_EMULATED=1 FORKYARD_STOCK=$extent ./test -test.v -test.run=${only[$package]-.} -test.timeout $timeout" >"$dir/test.log" 2>&1; then
			printf 'ok  \t%s\t%ds\t%d tests on %s\n' "$package" $((SECONDS - began)) "$(grep -c -e '--- PASS' "$dir/test.log")" "$1"
		else
			grep -v -e '^=== ' -e '--- PASS' "$dir/test.log" | tail -5000
			timeout 2m $guest "$dir" run "$explain"
			printf 'FAIL\t%s\ton %s\n' "$package" "$1"
			failed=1
		fi
	done <"$work/packages"
	return $failed
}

# check tries once more only if the guest's kernel died of QEMU's fault with code that is rewritten as it runs; see guest.sh.
check() {
	local dir=$work/guest-$1 status=0
	try "$1" || status=$?
	if ((status != 0)) && grep -q 'Oops: int3' "$dir/console.log"; then
		echo "QEMU has broken the kernel (Oops: int3), so the guest starts again."
		$guest "$dir" down
		rm "$dir/console.log"
		status=0
		try "$1" || status=$?
	fi
	((status == 0)) || tail -40 "$dir/console.log"
	$guest "$dir" down
	return $status
}

$guest build &
building=$!
prepare "$@"
wait $building

# Each guest wants four cores. With fewer than eight they take turns.
cores=$(nproc)
export CPUS=$((cores < 4 ? cores : 4))
status=0
CPU=Skylake-Client-noTSX-IBRS check 6.12 >"$work/old.log" 2>&1 &
old=$!
((cores >= 8)) || tail --pid=$old -f /dev/null
CPU=EPYC-Milan check newest || status=1
wait $old || status=1
cat "$work/old.log"
exit $status
