#!/bin/bash
# Usage: debian.sh PACKAGE... <ALREADY-THERE
# Writes a tar of this machine's copy of Debian packages and what they depend on.
set -euo pipefail

there=$(cat)
python=$(/usr/bin/python3 -c "import sys; print(sys.implementation.cache_tag)")
wanted=$(apt-cache depends --recurse --installed --important "$@" | grep '^[a-z0-9]' | grep -vxFf <(echo "$there"))
installed=$(dpkg-query -Wf '${db:Status-Abbrev}${Package}\n' | sed -n 's/^ii //p')
{
	# Installing also makes compiled Python, the JVM's class archive and the links of alternatives.
	dpkg -L $(grep -xFf <(echo "$installed") <<<"$wanted") | sed -En '\,^/,p; s,(.*)/([^/]*)\.py$,\1/__pycache__/\2.'"$python"'.pyc,p'
	find /usr/lib/jvm -name classes.jsa
	find /usr/bin /usr/lib/x86_64-linux-gnu -maxdepth 1 -lname '/etc/alternatives/*'
	# npm can upgrade itself. Debian's needs the modules beside it, some of which only a virtual package names.
	find /etc/alternatives /etc/java-* "$(realpath "$(command -v npm)" | sed 's,/bin/.*,,; s,/share/nodejs/npm$,/share/nodejs,')"
} | grep -Ev '^/usr/share/(doc|man|locale)/|^/usr/include/node/|/jmods/|/bitcode/' | sort -u |
	tar -c --no-recursion --ignore-failed-read --warning=no-failed-read -T - 2> >(grep -v "Removing leading" >&2)
