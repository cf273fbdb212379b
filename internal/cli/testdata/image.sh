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

# CI-12: what `docker save` writes, in its newer form and its older, is no root file system.
digest=$(sha256sum <whole.tar | cut -c-64)
mkdir -p new/blobs "old/$digest" data
touch new/{oci-layout,index.json} old/manifest.json data/{manifest,index}.json
for saved in new old; do
  tar -C $saved -cf $saved.tar .
  fails 1 "is an OCI or docker archive" forkyard image import - $saved <$saved.tar
done
tar -C data -c . | forkyard image import - data
forkyard image rm data
