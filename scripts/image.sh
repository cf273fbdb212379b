#!/bin/bash
# Writes a container image that runs one static program, as an OCI archive that `docker load` reads too.
#
#   image.sh PROGRAM NAME:TAG OUT
#
# Beside the program it has mkfs.ext4, sh (for `forkyard doctor`) and Mozilla's authorities, from this machine's Debian packages.
# It needs neither root nor a container engine. See journal/kubernetes.md.
set -euo pipefail
(($# == 3)) || { sed -n '2,4p' "$0" >&2 && exit 2; }
program=$1 reference=$2 out=$3
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
umask 022
root=$work/root layout=$work/layout
epoch=${SOURCE_DATE_EPOCH:-0}

archive() { tar --sort=name --owner=0 --group=0 --numeric-owner --mtime="@$epoch" -c "$@"; }

# credit records the package of a file, where scanners look for it, and its copyright.
credit() {
	local package
	package=$(dpkg-query -S "*/$(basename "$(dirname "$1")")/$(basename "$1")" | sed -n '$s/:.*//p')
	dpkg-query -s "$package" >"$root/var/lib/dpkg/status.d/$package"
	install -Dm644 {,"$root"}"/usr/share/doc/$package/copyright"
}

# blob adds a file to the layout, and prints the fields of its descriptor.
blob() {
	cp "$1" "$layout/blobs/sha256/$(digest "$1")"
	printf '"mediaType":"application/vnd.oci.image.%s","digest":"sha256:%s","size":%d' "$2" "$(digest "$1")" "$(stat -c %s "$1")"
}

digest() { sha256sum "$1" | cut -d' ' -f1; }

mkdir -p "$root"/{etc/ssl/certs,run/lock,var/lib/{forkyard,dpkg/status.d}} "$layout/blobs/sha256"
install -dm1777 "$root/tmp" "$root/var/tmp"
install -Dm755 -t "$root/usr/bin" "$program"
# Given several programs, ldd names them as well as their libraries.
for file in $(ldd /sbin/mkfs.ext4 /bin/sh | grep -o '/[^ :]*' | sort -u); do
	install -Dm755 "$file" "$root$file"
	credit "$(realpath "$file")"
done
# Not the machine's own bundle, which may hold private authorities.
LC_ALL=C
cat /usr/share/ca-certificates/mozilla/*.crt >"$root/etc/ssl/certs/ca-certificates.crt"
credit /usr/share/ca-certificates/mozilla
install -m644 /etc/os-release "$root/etc"
printf '%s\n' root:x:0:0::/var/lib/forkyard: forkyard:x:65532:65532::/tmp: >"$root/etc/passwd"
printf '%s\n' root:x:0: forkyard:x:65532: >"$root/etc/group"

archive -f "$work/layer" -C "$root" .
gzip -nk "$work/layer"
cat >"$work/config" <<END
{"created":"$(date -ud "@$epoch" +%FT%TZ)","architecture":"amd64","os":"linux",
"config":{"Entrypoint":["/usr/bin/$(basename "$program")"],"Env":["PATH=/usr/local/bin:/usr/bin:/sbin"]},
"rootfs":{"type":"layers","diff_ids":["sha256:$(digest "$work/layer")"]}}
END
cat >"$work/manifest" <<END
{"schemaVersion":2,"mediaType":"application/vnd.oci.image.manifest.v1+json",
"config":{$(blob "$work/config" config.v1+json)},"layers":[{$(blob "$work/layer.gz" layer.v1.tar+gzip)}]}
END
cat >"$layout/index.json" <<END
{"schemaVersion":2,"manifests":[{$(blob "$work/manifest" manifest.v1+json),
"annotations":{"io.containerd.image.name":"$reference","org.opencontainers.image.ref.name":"${reference##*:}"}}]}
END
cat >"$layout/manifest.json" <<END
[{"Config":"blobs/sha256/$(digest "$work/config")","RepoTags":["$reference"],"Layers":["blobs/sha256/$(digest "$work/layer.gz")"]}]
END
echo '{"imageLayoutVersion":"1.0.0"}' >"$layout/oci-layout"
archive -f "$out" -C "$layout" oci-layout index.json manifest.json blobs
