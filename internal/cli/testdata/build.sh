# `forkyard image build`, against what Docker documents for each instruction.
mkdir -p context/sub context/bin context/secret
cd context
echo a >a.txt
echo c >sub/c.txt
echo hush >secret/key
echo secret >.dockerignore
printf '#!/bin/sh\necho tool\n' >bin/tool
chmod 755 bin/tool
ln -s a.txt link
tar -czf ../inner.tar.gz sub && mv ../inner.tar.gz .
gzip -c a.txt >plain.gz
chown -R 1234:1234 .

cat >Dockerfile <<'END'
ARG BASE=base
ARG GLOBAL=outer
FROM ${BASE} AS first
RUN mkdir /out && head -c 8 /dev/urandom | od -An -x >/out/stamp && echo x >/out/x.so && ln /out/x.so /out/y.so && chown -R user /out
CMD ["inherited"]

FROM base AS unused
RUN exit 1

FROM first AS second
ENTRYPOINT ["echo"]

FROM base
ARG GLOBAL
ARG TOKEN=default
ARG UNSET
RUN pwd >/where; echo "$GLOBAL $TOKEN ${UNSET-unset} [$BASE]" >/args; sleep 9999 &
ENV A="x y" B=\$HOME PATH=/opt/x:$PATH
ENV A=new OLD=$A
RUN mkdir -p /d/sub && touch /d/sub/old && echo $PATH >/path
COPY . /d
COPY a.txt /d/sub
COPY link *.txt /many/
COPY --chown=user --chmod=600 a.txt /own/renamed
COPY --from=first /out/stamp /stamp
COPY --from=0 /out/*.so /libs/
COPY --from=first /out /whole
ADD inner.tar.gz plain.gz /added/
COPY <<EOF /inline
"$A"
EOF
RUN <<EOF
#!/usr/bin/env python3
open("/python", "w").write("py")
EOF
RUN --mount=type=cache,target=/cache cat <<'EOF' >/here
$A
EOF
RUN ["touch", "/exec form"]
COPY . /
SHELL ["/bin/bash", "-c"]
USER user
WORKDIR /app
WORKDIR deep
COPY a.txt .
RUN [[ $(whoami) == user ]] && touch mine
ENTRYPOINT ["sh", "-c"]
CMD ["touch /tmp/started; exec sleep 600"]
END
is "$(forkyard image build . -t built --build-arg TOKEN=hush)" built
is "$(forkyard ls --json | json 'len([x for x in j if "forkyard.build" in x.get("labels", {})])')" 0
box=$(forkyard create built)
inside() { forkyard exec "$box" -- bash -c "$1" | tr '\n' '|'; }
is "$(inside 'cat /where /args; echo "[$TOKEN$GLOBAL]"')" '/|outer hush unset \[\]|\[\]|'
is "$(inside 'echo "$A,$B,$OLD"; cut -d: -f1 /path; echo ${PATH%%:*}')" 'new,$HOME,x y|/opt/x|/opt/x|'
is "$(inside 'pgrep -c sleep; ls /tmp; whoami; pwd')" '0|user|/app/deep|'
is "$(inside 'ls /d/sub; readlink /d/link; ls -d /d/secret /d/bin')" 'a.txt|c.txt|old|a.txt|/d/bin|'
is "$(inside 'stat -c %a:%U:%F /d/bin/tool /many/link /own/renamed a.txt')" \
	'755:root:regular file|644:root:regular file|600:user:regular file|644:root:regular file|'
is "$(inside 'stat -c %U /own /app/deep /libs/y.so; stat -c %h /whole/x.so; ls /libs')" 'user|user|user|2|x.so|y.so|'
is "$(inside 'cat /added/sub/c.txt; ls /added; cat /inline /here /python; ls /exec*')" 'c|plain.gz|sub|"new"|$A|py/exec form|'
is "$(inside 'readlink /bin; tool; ls -A / | grep forkyard || true')" 'usr/bin|tool|'
is "$(forkyard inspect "$box" --json | json 'j["spec"]["limits"]["memory_mb"], j["spec"]["network"]["open"]')" "2048 False"
stamp=$(inside 'cat /stamp')
forkyard rm "$box"

box=$(forkyard create built --start)
inside 'until [ -e /tmp/started ]; do sleep 0.05; done'
forkyard rm "$box"

# An unchanged build runs nothing. A changed file is copied again, and the steps before it are kept.
digest() { forkyard image build . --json "$@" | json 'j["digest"]'; }
before=$(forkyard image ls --json | json '[x["digest"] for x in j if x["name"] == "built"][0]')
touch a.txt secret/other
is "$(digest -t built --build-arg TOKEN=hush)" "$before"
echo changed >sub/c.txt
forkyard image build . -t built --build-arg TOKEN=hush
box=$(forkyard create built)
is "$(inside 'cat /d/sub/c.txt /stamp')" "changed|$stamp"
forkyard rm "$box"

forkyard image build . -t built --target second --no-cache
box=$(forkyard create built)
is "$(forkyard inspect "$box" --json | json '*j["spec"]["startup"]["entrypoint"], len(j["spec"]["startup"]["cmd"])')" "echo 0"
[[ $(inside 'cat /out/stamp') != "$stamp" ]]
forkyard rm "$box"
forkyard image rm built

# As under Docker, what --start runs is not killed for its log.
printf 'FROM base\nCMD head -c 300M /dev/zero; touch /logged\n' >Dockerfile
forkyard image build . -t loud
box=$(forkyard create loud --start)
inside 'while pgrep -f "[h]ead -c" >/dev/null; do sleep 0.05; done'
is "$(inside 'ls /logged')" '/logged|'
forkyard rm "$box"
forkyard image rm loud

refused() {
	printf "FROM base\n$2\n" >Dockerfile
	fails 1 "$1" forkyard image build . -t never
}
refused "line 3: the command failed with exit status 7" 'ENV A=1\nRUN exit 7'
refused "line 2: *FROOM" 'FROOM x'
refused "line 3: *ONBUILD" 'RUN exit 1\nONBUILD RUN true'
refused "line 2: *--mount" 'RUN --mount=type=secret,id=a true'
refused "line 2: *URL" 'ADD https://example.org/a /a'
refused "line 2: secret/key is not in the build context" 'COPY secret/key /'
refused "line 2: etc/passwd is not in the build context" 'COPY ../../../../../../etc/passwd /'
refused "line 2: *scratch" 'FROM scratch'
refused "line 2: *does not come before" 'COPY --from=1 /a /a'
is "$(forkyard ls --json | json 'len([x for x in j if "forkyard.build" in x.get("labels", {})])')" 0
