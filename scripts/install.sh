#!/bin/bash
# Installs what is missing, and does nothing otherwise.
#
#   install.sh debian PACKAGE...
#   install.sh go DIR PACKAGE@VERSION...
set -euo pipefail

debian() {
	local missing=() sudo=()
	if ! command -v dpkg-query >/dev/null; then
		echo "This is not Debian. Make sure that the equivalents of these are installed: $*" >&2
		return
	fi
	for package; do
		[[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] || missing+=("$package")
	done
	((${#missing[@]})) || return 0
	((EUID == 0)) || sudo=(sudo)
	echo "Installing ${missing[*]}" >&2
	# One unreachable source need not stop us: the install fails if it mattered.
	"${sudo[@]}" apt-get update -qq || true
	"${sudo[@]}" env DEBIAN_FRONTEND=noninteractive \
		apt-get install -y -qq --no-install-recommends -o DPkg::Lock::Timeout=300 "${missing[@]}" >/dev/null
}

go_tools() {
	local dir=$1 found
	shift
	for tool; do
		found=$(PATH=$dir:$PATH command -v "$(basename "${tool%@*}")" || true)
		if [[ -z $found || $(go version -m "$found" | awk '$1 == "mod" { print $3 }') != "${tool#*@}" ]]; then
			echo "Installing $tool" >&2
			GOBIN=$dir go install "$tool"
		fi
	done
}

case ${1-} in
debian) debian "${@:2}" ;;
go) go_tools "${@:2}" ;;
*) sed -n '2,5p' "$0" >&2 && exit 2 ;;
esac
