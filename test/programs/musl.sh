#!/bin/bash
# Writes a tar of an image like Alpine's: BusyBox, built from Debian's source package and linked with musl.
set -euo pipefail

work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
root=$work/root
mkdir -p "$work"/{apt/lists/partial,include} "$root"/{bin,etc,guest,lib,tmp}
cp testdata/{run,musl}.sh "$root/guest"
musl-gcc -O2 -o "$root/guest/samefile-musl" testdata/samefile.c
cp -L /lib/ld-musl-x86_64.so.1 "$root/lib"
echo root:x:0:0::/:/bin/sh >"$root/etc/passwd"
chmod 1777 "$root/tmp"

cd "$work"
apt-get indextargets --format 'deb-src $(REPO_URI) $(RELEASE) main' 'Origin: Debian' | sort -u >apt/sources.list
apt=(apt-get -qq -o "Dir::Etc::SourceList=$work/apt/sources.list" -o Dir::Etc::SourceParts=/dev/null
	-o "Dir::State::Lists=$work/apt/lists" -o "Dir::Cache=$work/apt" -o APT::Sandbox::User=root)
ln -s /usr/include/{linux,asm-generic,mtd,x86_64-linux-gnu/asm} include
{
	"${apt[@]}" update
	"${apt[@]}" source --download-only busybox
	tar -xf busybox_*.orig.tar.bz2
	make -C busybox-*/ defconfig
	make -C busybox-*/ -j"$(nproc)" CC="musl-gcc -idirafter $work/include" CONFIG_PREFIX="$root" install
} >log 2>&1 || { tail -n 30 log >&2 && exit 1; }
tar -c -C "$root" .
