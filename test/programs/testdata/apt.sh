mkdir repository
for p in a b c; do
	mkdir -p $p/DEBIAN $p/opt/$p
	for i in $(seq 100); do seq $i >$p/opt/$p/$i; done
	printf 'Package: test-%s\nVersion: 1\nArchitecture: all\nMaintainer: none\nDescription: none\n' $p >$p/DEBIAN/control
	printf '#!/bin/sh\ncat /opt/%s/* >/opt/%s.all\n' $p $p >$p/DEBIAN/postinst
	chmod +x $p/DEBIAN/postinst
	dpkg-deb -b $p repository/$p.deb >/dev/null
	printf '%s\nFilename: %s.deb\nSize: %s\nSHA256: %.64s\n\n' "$(<$p/DEBIAN/control)" $p \
		$(stat -c %s repository/$p.deb) "$(sha256sum repository/$p.deb)" >>repository/Packages
done
python3 -m http.server -b 127.0.0.1 -d repository 8000 &>/dev/null &
await curl -f 127.0.0.1:8000
echo 'deb [trusted=yes] http://127.0.0.1:8000 ./' >/etc/apt/sources.list
export DEBIAN_FRONTEND=noninteractive
apt-get -qq update
apt-get -qq install test-{a,b,c} >/dev/null
digest /opt
apt-get -qq purge test-{a,b,c} >/dev/null
rm /opt/*.all
ls /opt
kill $!
