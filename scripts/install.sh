#!/bin/bash
# Installs what is missing, and does nothing otherwise.
#
#   install.sh debian PACKAGE...
#   install.sh go DIR PACKAGE@VERSION...
#   install.sh conda DIR PROGRAM PACKAGE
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

# conda makes DIR/bin/PROGRAM: the one on the PATH, or else conda-forge's.
conda() {
	local found
	if [[ -x $1/bin/$2 ]]; then
		return
	elif found=$(command -v "$2"); then
		mkdir -p "$1/bin" && ln -sf "$found" "$1/bin/$2"
	elif command -v micromamba >/dev/null; then
		echo "Installing $3" >&2
		micromamba create -y -q -r "$1-packages" -p "$1" --override-channels -c conda-forge "$3"
	else
		echo "Put $2 on the PATH, or micromamba, which can install it." >&2 && exit 1
	fi
}

case ${1-} in
conda) conda "${@:2}" ;;
debian) debian "${@:2}" ;;
go) go_tools "${@:2}" ;;
*) sed -n '2,6p' "$0" >&2 && exit 2 ;;
esac
