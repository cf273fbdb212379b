# BusyBox on musl, which reads directories 2 KiB at a time and has no unwinding tables.
/guest/samefile-musl . /etc/passwd &
await test -e musl.begun
for dir in $(seq 10); do
	mkdir -p tree/$dir
	for file in $(seq 120); do echo $dir $file >tree/$dir/a-name-that-fills-the-buffer-$file; done
done
tar -czf tree.tgz tree
cp -a tree copy
midway
find tree -name '*7' -exec cat {} \; | sort | sha256sum
mkdir unpacked
tar -C unpacked -xzf tree.tgz
diff -r copy unpacked/tree
digest copy
awk 'BEGIN { for (i = 0; i < 100000; i++) seen[i * 7 % 50021] += i; for (key in seen) sum += seen[key]; print sum }'
httpd -f -p 127.0.0.1:8080 -h . &
await wget -q -O fetched http://127.0.0.1:8080/tree.tgz
kill -KILL $!
wait $! 2>/dev/null || true
cmp fetched tree.tgz
rm -r tree copy unpacked
touch end
