# An export has a sandbox's files as they are, with its environment, and leaves the sandbox and the cluster as they were.
mkdir root
echo 'int puts(const char *); int main() { puts("alone"); }' | gcc -static -x c -o root/hello -
tar -C root -cf - . | forkyard image import - small
box=$(forkyard create --env MODE=strict --workdir /work)
forkyard exec "$box" -- 'echo kept >note; ln note hard; ln -s note soft; mkfifo pipe; chown 12:34 note; chmod 4750 note
	touch -d @1000000000 note; echo gone >/dev/shm/x; touch "$(printf "odd\xff")"; rm /usr/bin/yes; mkdir -m 700 closed'
list='stat -c "%n %F %a %u:%g %h %Y" * /usr/bin/env | cat -v; stat -c %a / /tmp; cat hard; echo $MODE $PWD; ls /usr/bin/yes 2>&1 || true'
before=$(forkyard exec "$box" -- "$list")
forkyard pause "$box"
held=$(forkyard status --quick --json | json 'j["sandboxes"]')
forkyard export "$box" whole.tar --tag team/task:v1
is "$(stat -c %a whole.tar)" 600
is "$(forkyard inspect "$box" | json 'j["state"]')" paused
is "$(forkyard status --quick --json | json 'j["sandboxes"]')" "$held"
is "$(tar -xOf whole.tar manifest.json | json 'j[0]["RepoTags"][0], len(j[0]["Layers"])')" "team/task:v1 1"
forkyard image import whole.tar
copy=$(forkyard create whole)
[[ $(forkyard exec "$copy" -- "$list") == "$before" ]]
is "$(forkyard exec "$copy" -- 'ls /dev/shm')" ""
forkyard rm "$box" "$copy"

# It needs no program of the sandbox's, and goes through a pipe.
box=$(forkyard create small)
snap=$(forkyard snapshot "$box")
forkyard export "$snap" - | forkyard image import - again
copy=$(forkyard create again)
is "$(forkyard exec "$copy" -- /hello now)" alone
fails 1 "no name for an image" forkyard export "$box" bad.tar --tag 'A B'
echo >.wh.hello
forkyard cp .wh.hello "$box:/.wh.hello"
fails 1 "stands for a deletion" forkyard export "$box" bad.tar
[[ ! -e bad.tar ]]
forkyard rm "$box" "$copy" "$snap"
forkyard image rm small again whole
