#!/bin/bash
# Builds what is released into DIR.
#
#   release.sh DIR deb      the static binary and the .deb
#   release.sh DIR all      those, the image, the chart, the wheel and SHA256SUMS
set -euo pipefail
[[ ${2-} =~ ^(deb|all)$ ]] || { sed -n '2,5p' "$0" >&2 && exit 2; }
mkdir -p "$1"
out=$(realpath "$1")
cd "$(dirname "$0")/.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
umask 022
rm -f "$out"/forkyard[-_]* "$out/SHA256SUMS"
# With the commit's time on every file, one commit always gives the same bytes.
SOURCE_DATE_EPOCH=$(git log -1 --format=%ct 2>/dev/null || date +%s)
export SOURCE_DATE_EPOCH

CGO_ENABLED=0 GOOS=linux GOARCH=amd64 go build -trimpath -ldflags=-w -o "$work/forkyard" ./cmd/forkyard
version=$("$work/forkyard" version | cut -d' ' -f2)
install -m755 "$work/forkyard" "$out/forkyard-$version-linux-amd64"

root=$work/root
install -Dm755 -t "$root/usr/bin" "$work/forkyard"
install -Dm644 -t "$root/usr/lib/systemd/system" deploy/systemd/*.service
install -Dm644 -t "$root/usr/lib/udev/rules.d" deploy/udev/*.rules
install -Dm644 -t "$root/usr/share/doc/forkyard" CHANGELOG.md docs/*.md
install -Dm644 -t "$root/usr/share/doc/forkyard/examples" examples/train.py
install -Dm600 -t "$root/etc/forkyard" deploy/debian/env
install -Dm755 -t "$root/DEBIAN" deploy/debian/{postinst,prerm}
install -d "$root/usr/share/bash-completion/completions"
"$work/forkyard" completion bash >"$root/usr/share/bash-completion/completions/forkyard"
echo /etc/forkyard/env >"$root/DEBIAN/conffiles"
sed "s/@VERSION@/$version/" deploy/debian/control >"$root/DEBIAN/control"
dpkg-deb --root-owner-group -Zgzip --build "$root" "$out/forkyard_${version}_amd64.deb" >/dev/null

if [[ $2 == all ]]; then
	# An image's tag cannot have the "+" that comes before the commit.
	scripts/image.sh "$work/forkyard" "localhost/forkyard:${version/+/_}" "$out/forkyard-$version-image.tar"
	cp -r deploy/helm "$work/chart"
	find "$work/chart" -exec touch -d "@$SOURCE_DATE_EPOCH" {} +
	.cache/helm/bin/helm package --version "$version" --app-version "$version" -d "$out" "$work/chart" >/dev/null
	python3 -m venv "$work/venv"
	"$work/venv/bin/pip" wheel -q --disable-pip-version-check --no-deps -w "$out" ./sdk/python
	(cd "$out" && sha256sum forkyard[-_]* | tee SHA256SUMS)
fi
