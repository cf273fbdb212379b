# Usage: run.sh PROGRAM. Runs PROGRAM.sh again and again until /tmp/stop exists, each time in an empty directory.
# What a program prints must not depend on timing.

# await runs a command until it succeeds.
await() { until "$@" &>/dev/null; do sleep 0.01; done; }

# midway marks a state that is worth forking in, and stays there while /tmp/hold exists.
midway() {
	touch /tmp/midway
	await test ! -e /tmp/hold
}

# digest sums up the names and contents of the files in a directory.
digest() { (cd "$1" && find . -type f -print0 | sort -z | xargs -0 sha256sum | sha256sum); }

export HOME=/tmp/work TMPDIR=/tmp/work SHELL=/bin/bash TERM=xterm
while :; do
	mkdir -m 777 $HOME
	(
		set -euo pipefail
		cd $HOME
		. /guest/$1.sh
		wait
	) 2>&1 </dev/null
	echo "exit $?"
	rm -rf $HOME
	[[ -e /tmp/stop ]] && break
done
