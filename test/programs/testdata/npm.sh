mkdir package app
for p in a b c; do
	for i in $(seq 100); do echo "exports.$p = $i" >package/$i.js; done
	echo '{"name": "'$p'", "version": "1.0.0", "scripts": {"postinstall": "cat *.js >all"}}' >package/package.json
	tar czf $p.tgz package
done
cd app
echo {} >package.json
npm install --offline --silent --no-audit --no-update-notifier ../*.tgz
rm node_modules/.package-lock.json # it has the archives' sums, and they have the time
digest node_modules
