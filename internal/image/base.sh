# Finishes the base image. mmdebstrap runs this with the image's root as $1.
set -eu
cd "$1"

chroot . useradd --create-home --uid 1000 --shell /bin/bash user
printf 'Defaults !fqdn\nuser ALL=(ALL) NOPASSWD: ALL\n' >etc/sudoers.d/user
chmod 440 etc/sudoers.d/user

# A sandbox is its own virtual environment.
printf '[global]\nbreak-system-packages = true\nroot-user-action = ignore\ndisable-pip-version-check = true\n' >etc/pip.conf
chroot . git config --system safe.directory '*'
chroot . git config --system init.defaultBranch main

# Otherwise every sandbox compiles the same modules again, into its own disk.
chroot . python3 -m compileall -q -j 0 $(printf "/%s " usr/lib/python3*) >/dev/null || true

# Leave nothing that describes the machine that built the image.
rm -f etc/apt/apt.conf.d/99mmdebstrap etc/resolv.conf etc/hostname
rm -rf var/lib/apt/lists/* var/log/apt/* var/log/*.log var/cache/debconf/*-old var/lib/dpkg/*-old
echo "deb $PUBLIC_MIRROR $SUITE main" >etc/apt/sources.list
: >etc/resolv.conf
echo sandbox >etc/hostname
printf '127.0.0.1 localhost sandbox\n::1 localhost\n' >etc/hosts
