# An image of one static program: no shell, no libc, no /etc.
mkdir root
echo 'int puts(const char *); int main() { puts("alone"); }' | gcc -static -x c -o root/hello -
tar -C root -czf tiny.tar.gz .
is "$(forkyard image import tiny.tar.gz)" tiny
cp tiny.tar.gz tiny-3.12.tar.gz
is "$(forkyard image import tiny-3.12.tar.gz)" tiny-3.12 # CZ-6
forkyard image rm tiny-3.12
box=$(forkyard create tiny)
is "$(forkyard exec "$box" -- /hello now)" alone

forkyard image publish "$box" team/tiny:v2
is "$(forkyard image ls --json | json '" ".join(x["name"] for x in j)')" "base team/tiny:v2 tiny"
forkyard image rm tiny team/tiny:v2
fails 1 "image import" forkyard create tiny
tar -C root -cf whole.tar . && head -c 100000 whole.tar >half.tar
fails 1 "cut short" forkyard image import - half <half.tar
forkyard rm "$box"

# CI-12, CW-4: what `docker save` writes is read from a pipe too, and is never taken for a root file system.
digest=$(sha256sum <whole.tar | cut -c-64)
mkdir -p "saved/$digest" layout/blobs data spool
cp whole.tar "saved/$digest/layer.tar"
echo '{"architecture": "amd64", "os": "linux", "rootfs": {"type": "layers", "diff_ids": ["sha256:'"$digest"'"]}}' >saved/config.json
echo '[{"Config": "config.json", "Layers": ["'"$digest"'/layer.tar"]}]' >saved/manifest.json
tar -C saved -cf saved.tar "$digest" config.json manifest.json
TMPDIR=$PWD/spool forkyard image import - saved <saved.tar
is "$(ls spool)" ""
box=$(forkyard create saved)
is "$(forkyard exec "$box" -- /hello now)" alone
forkyard rm "$box"
cp whole.tar layout/first
touch layout/{oci-layout,index.json} data/{manifest,index}.json
tar -C layout -cf layout.tar first blobs oci-layout index.json
fails 1 "is an OCI or docker archive" forkyard image import - layout <layout.tar
tar -C data -cf data.tar .
forkyard image import - data <data.tar
forkyard image rm saved data
