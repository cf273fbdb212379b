box=$(forkyard create --host host0)
forkyard exec "$box" -- 'echo kept >/state'
is "$(forkyard status)" "*one copy*host0*live*"
version=$(forkyard version | cut -d" " -f2)
is "$(forkyard status)" "*host0*$version*GATEWAY*127.0.0.1*$version*JANITOR*janitor*$version"
is "$(forkyard status --quick | head -1)" "Cluster *snapshot*[!)]" # it cannot know what kind the store is
is "$(forkyard drain host0)" "Paused 1 sandbox*"
is "$(forkyard exec "$box" -- cat /state) $(forkyard inspect "$box" | json 'j["host"]')" "kept host1"
is "$(forkyard gc --json | json 'j["stored_bytes"] > 0')" True
is "$(forkyard fsck --quick)" "*0 missing, 0 damaged*"

FORKYARD_API_KEY=wrong fails 1 "Set FORKYARD_API_KEY" forkyard ls
FORKYARD_URL= fails 1 "forkyard up" forkyard ls
fails 1 "by id or with --label" forkyard pause
forkyard rm "$box"
