#!/bin/bash
# A stock Debian 13 guest under QEMU, with Debian's own kernels, systemd, udev, AppArmor and only cgroup v2. It needs no KVM.
#
#   guest.sh build                 makes the image, unless it is in the cache
#   guest.sh DIR up KERNEL         boots a fresh copy, kept in DIR; KERNEL is the start of a release, such as 6.12, or "newest"
#   guest.sh DIR put FILE... TO    copies files in
#   guest.sh DIR run COMMAND       runs a command there as root
#   guest.sh DIR down
#
# CPU (QEMU's name of a model), CPUS, MEMORY and BOOT (kernel parameters) change the machine. MORE_PACKAGES, a list with commas, makes another image.
set -euo pipefail

suite=trixie
packages=systemd-sysv,udev,dbus,libpam-systemd,apparmor,kmod,initramfs-tools,zstd,linux-image-amd64,openssh-server
packages+=,e2fsprogs,procps,iproute2,etcd-server,python3,gcc,libc6-dev,git,make
packages+=${MORE_PACKAGES:+,$MORE_PACKAGES}
cache=${FORKYARD_CACHE:-${XDG_CACHE_HOME:-$HOME/.cache}/forkyard}

build() {
	mkdir -p "$cache"
	exec 9>"$cache/guest.lock"
	flock 9
	[[ ! -e $image/root.img ]] || return 0
	echo "Building the guest from Debian's packages; this happens once." >&2
	local mirror options=()
	# shellcheck disable=SC2016
	mirror=$(apt-get indextargets --format '$(REPO_URI)' 'Origin: Debian' 'Label: Debian' | sed -n 1p)
	mirror=${mirror:-http://deb.debian.org/debian}
	mapfile -t options < <(apt-config dump --no-empty Acquire::http Acquire::https | sed 's/^/--aptopt=/')
	rm -rf --one-file-system "$image"
	mkdir "$image"
	cd "$image"
	ssh-keygen -q -t ed25519 -N '' -f key
	# QEMU comes from the guest's release too. Before 8.1 its threads could run stale code while the kernel
	# rewrites itself, which kills the kernel with "Oops: int3".
	unshare --mount mmdebstrap --mode=root --variant=extract --include=qemu-system-x86 "${options[@]}" \
		"$suite" qemu "deb $mirror $suite main" >build.log 2>&1 || { tail -30 build.log >&2 && exit 1; }
	unshare --mount mmdebstrap --mode=root --variant=apt --include="$packages" "${options[@]}" \
		--dpkgopt='path-exclude=/usr/share/doc/*' --dpkgopt=force-unsafe-io \
		--customize-hook="chroot \"\$1\" apt-get install -y -t $suite-backports linux-image-amd64" \
		"$suite" root "deb $mirror $suite main" "deb $mirror $suite-backports main" >build.log 2>&1 || { tail -30 build.log >&2 && exit 1; }
	install -Dm600 key.pub root/root/.ssh/authorized_keys
	printf '[Match]\nName=e*\n[Network]\nAddress=10.0.2.15/24\nGateway=10.0.2.2\n' >root/etc/systemd/network/guest.network
	printf '127.0.0.1 localhost guest\n::1 localhost\n' >root/etc/hosts
	echo guest >root/etc/hostname
	chroot root systemctl -q enable systemd-networkd >>build.log 2>&1
	# The tests start etcd themselves, and want no timer to go off meanwhile.
	chroot root systemctl -q disable etcd >>build.log 2>&1
	rm -f root/etc/systemd/system/timers.target.wants/*
	mv root/boot boot
	mkfs.ext4 -q -d root root.partial 24G >/dev/null
	rm -rf --one-file-system root
	mv root.partial root.img
}

image=$cache/guest-$({ echo "$suite $packages" && declare -f build; } | sha256sum | cut -c-12)

qemu() {
	local usr=$image/qemu/usr
	local lib=$usr/lib/x86_64-linux-gnu
	QEMU_MODULE_DIR=$lib/qemu "$lib/ld-linux-x86-64.so.2" --library-path "$lib" "$usr/bin/qemu-system-x86_64" \
		-L "$usr/share/qemu" -L "$usr/share/seabios" "$@"
}

up() {
	local release port began=$SECONDS
	release=$(find "$image/boot" -name "vmlinuz-${1#newest}*" -printf '%f\n' | sed 's/^vmlinuz-//' | sort -V | tail -1)
	[[ -n $release ]] || { echo "The guest has no kernel $1." >&2 && exit 1; }
	port=$(python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])')
	mkdir -p "$dir"
	echo "$port" >"$dir/port"
	# The kernel would distrust an emulated TSC, and then not use its vDSO as it does on a real machine.
	# There is nothing for mitigations to protect, and they make emulation much slower.
	TMPDIR=$dir qemu -accel tcg,thread=multi -machine q35 -cpu "${CPU:-EPYC-Milan}" -smp "${CPUS:-4}" -m "${MEMORY:-6G}" \
		-kernel "$image/boot/vmlinuz-$release" -initrd "$image/boot/initrd.img-$release" \
		-append "root=/dev/vda rw console=ttyS0 quiet tsc=reliable mitigations=off panic=-1 oops=panic ${BOOT-}" -no-reboot \
		-drive "file=$image/root.img,format=raw,snapshot=on,if=virtio,discard=unmap" -device virtio-rng-pci \
		-netdev "user,id=net,restrict=on,hostfwd=tcp:127.0.0.1:$port-:22" -device virtio-net-pci,netdev=net,romfile= \
		-display none -vga none -serial "file:$dir/console.log" -pidfile "$dir/pid" -daemonize 2>"$dir/qemu.log" || { cat "$dir/qemu.log" >&2 && exit 1; }
	until grep -q 'login:' "$dir/console.log" && run true 2>/dev/null; do
		if ((SECONDS - began > 300)) || [[ ! -e $dir/pid ]]; then
			echo "Linux $release did not boot." >&2
			exit 1
		fi
		sleep 1
	done
	echo "Linux $release booted in $((SECONDS - began)) s."
}

ssh_options=(-i "$image/key" -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null -o LogLevel=ERROR -o ConnectTimeout=60 -o ServerAliveInterval=60)
run() { ssh "${ssh_options[@]}" -n -p "$(<"$dir/port")" root@127.0.0.1 "$@"; }
put() { scp -qrp "${ssh_options[@]}" -P "$(<"$dir/port")" "${@:1:$#-1}" "root@127.0.0.1:${*: -1}"; }

down() {
	if [[ -e $dir/pid ]]; then
		kill -KILL "$(<"$dir/pid")" || true # it may have just ended
	fi
	rm -f "$dir/pid"
}

dir=${1-}
case $dir:${2-} in
build:) build ;;
*:up | *:put | *:run | *:down) "${@:2}" ;;
*) sed -n '2,10p' "$0" >&2 && exit 2 ;;
esac
