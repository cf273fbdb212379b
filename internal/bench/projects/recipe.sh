# Adds the projects to the base image, from Debian, PyPI, npm and crates.io. It runs inside the image.
set -euo pipefail

printf '#!/bin/sh\nexit 101\n' >/usr/sbin/policy-rc.d
chmod +x /usr/sbin/policy-rc.d
apt-get update -q
DEBIAN_FRONTEND=noninteractive apt-get install -qy --no-install-recommends cargo-web chromium iproute2 nodejs npm postgresql redis-server
git config --system user.name bench
git config --system user.email bench@example.org
git config --system gc.auto 0
commit() { git init -q && git add -A && git commit -qm task; }
mkdir -p /work/{django,zod,ripgrep,database,browser}

cd /work/django
pip install -q asgiref==3.8.1 sqlparse==0.5.3
pip download -q --no-deps --no-binary django -d /tmp django==5.1.4
tar --no-same-owner --strip-components=1 -xf /tmp/[Dd]jango-5.1.4.tar.gz
echo __pycache__ >.gitignore
commit

cd /work/zod
npm pack --silent --pack-destination /tmp zod@3.25.76
tar --no-same-owner --strip-components=1 -xf /tmp/zod-3.25.76.tgz
npm install --silent --no-audit --no-fund --save-dev typescript@5.6.3 vitest@2.1.9 vite@5.4.19 @types/node@18.19.100
echo node_modules >.gitignore
commit

cd /work/ripgrep
cargo info -q ripgrep@14.1.1 >/dev/null
tar --no-same-owner --strip-components=1 -xf ~/.cargo/registry/cache/*/ripgrep-14.1.1.crate
echo target >.gitignore
commit
cargo test -q --locked --no-run

cd /work/browser
npm install --silent --no-audit --no-fund playwright-core@1.52.0

cd /work/database
echo "listen_addresses = ''" >/etc/postgresql/15/main/conf.d/local.conf
pg_ctlcluster 15 main start
runuser -u postgres -- createuser --superuser root
createdb root
pgbench -iq -s 5
pg_ctlcluster 15 main stop

apt-get clean
rm -rf /var/lib/apt/lists/* /tmp/* ~/.npm ~/.cache
