# A sandbox from a compose file, and the commands that choose a container.
mkdir site
echo page >site/index.html
printf 'FROM base\nCOPY index.html /srv/\n' >site/Dockerfile
cat >compose.yaml <<'END'
services:
  main: {image: base, depends_on: {web: {condition: service_healthy}}}
  web:
    build: site
    command: python3 -m http.server -d /srv ${PORT}
    healthcheck: {test: "curl -sf localhost:${PORT}"}
END
fails 1 "PORT is unset" forkyard create --compose compose.yaml
export PORT=8123
fails 1 "either an image" forkyard create base --compose compose.yaml
box=$(forkyard create --compose compose.yaml -e ONLY=main --memory 1GiB)
is "$(forkyard exec $box -- 'curl -s web:8123; echo $ONLY' | xargs)" "page main"
is "$(forkyard exec $box --container web -- 'hostname; echo $ONLY')" web
echo other | forkyard cp --container web - $box:/srv/other
is "$(forkyard exec $box -- curl -s web:8123/other)" other
is "$(forkyard cp --container web $box:/srv/index.html -)" page
fails 125 'no container "db"' forkyard exec $box --container db -- true
is "$(forkyard logs $box)" "*container web*"
is "$(forkyard inspect $box | json 'j["spec"]["limits"]["memory_mb"], len(j["spec"]["containers"])')" "1024 2"
is "$(forkyard image ls | grep -c compose/)" 0
forkyard rm $box
