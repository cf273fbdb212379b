# Beginnings of ids, and what common mistakes are told.
box=$(forkyard create)
forkyard exec "${box:0:8}" -- 'echo new >/file'
is "$(forkyard cp "${box:0:8}:/file" -)" new
is "$(forkyard diff "${box:0:8}")" "*A*/file*"
is "$(forkyard diff base "$box")" "*A*/file*"
snap=$(forkyard snapshot "${box:0:19}")
children=($(forkyard fork "${snap:0:8}" -n 2))
fails 1 "several ids begin with" forkyard rm "${children[0]:0:16}"
fails 1 "there is no" forkyard inspect "${box:0:2}"
fails 1 "put -- before the command" forkyard exec "$box" ls -l
forkyard rm "${box:0:8}" "${snap:0:8}" "${children[@]}"

mkdir task && echo 'FROM base' >task/Dockerfile
fails 1 "image build" forkyard image import task
fails 1 "image build" forkyard image import task/Dockerfile
fails 1 "unknown command" forkyard image biuld .
is "$(forkyard --help)" "*Sandboxes:*create*exec*Snapshots and images:*Operating a cluster:*Running a cluster:*up*"
is "$(curl -sL --noproxy '*' "$FORKYARD_URL")" "*<title>Forkyard*"

# GD-10: an error cannot drive the terminal.
box=$(forkyard create)
fails 1 "/a]0;b: no such file" forkyard cp "$box:/a"$'\e]0;b\a' here
forkyard rm "$box"
