box=$(forkyard create)
mkdir -p tree/deep/empty
head -c 9000000 /dev/urandom >tree/deep/large
echo 'echo hi' >tree/tool && chmod 755 tree/tool
ln -s deep/large tree/link
ln -s /etc/passwd tree/absolute

forkyard cp tree "$box:/task"
is "$(forkyard exec "$box" -- /task/tool)" hi
forkyard cp tree/tool "$box:/opt"
forkyard cp tree/tool "$box:/opt/tool"
is "$(forkyard cp "$box:/opt/tool" -)" "echo hi"
echo piped | forkyard cp - "$box:/piped"

mkdir back
forkyard cp "$box:/task" back
forkyard cp "$box:/piped" back/renamed
is "$(forkyard exec "$box" -- readlink /task/absolute)" /etc/passwd
rm tree/absolute
diff -r --no-dereference tree back/task
test -x back/task/tool
is "$(cat back/renamed)" piped

# GD-15: no copy makes a link that could lead the next one outside.
mkdir outside
forkyard exec "$box" -- "mkdir -p /trap/in; cd /trap; ln -s $PWD/outside door; ln -s ../../outside up; ln -s ./.. in/top; ln -s top/.. in/above"
forkyard cp "$box:/trap" back 2>said
is "$(find back/trap -type l) $(grep -c 'is left out' said)" "back/trap/in/top 3"
forkyard cp "$box:/task/." back/trap/door

# Nor does it follow one that is there.
ln -s "$PWD/outside" back/trap/old
forkyard exec "$box" -- 'mkdir /trap/old; touch /trap/old/planted'
fails 1 escapes forkyard cp "$box:/trap/old" back/trap
forkyard cp "$box:/trap" back
test -f back/trap/old/planted
is "$(ls outside)" ""

# What has a file's name is replaced, in both directions, and not written through.
forkyard exec "$box" -- 'mkdir -p /out/run1; cd /out; echo first >one; echo first >run1/log; ln -s one latest; ln -s run1 last'
forkyard cp "$box:/out" back
forkyard exec "$box" -- 'cd /out; rm -r latest last one run1; echo second >latest; mkdir last; echo second >last/log'
forkyard cp "$box:/out" back
is "$(cat back/out/{one,run1/log,latest,last/log} | xargs)" "first first second second"
mkdir -p up/tests/private && echo check >up/tests/check && chmod 4755 up/tests/check && chmod 700 up/tests/private
forkyard exec "$box" -- 'mkdir /tests; ln -s /dev/null /tests/check; ln -s /nowhere /dangling'
forkyard cp up/tests "$box:/"
is "$(forkyard exec "$box" -- 'cd /tests; cat check; stat -c %a check private' | xargs)" "check 4755 700"
echo mine >mine
fails 1 "no such file" forkyard cp "$box:/dangling" mine
is "$(cat mine)" mine

# CX-13: ".." after a link means what it does in the sandbox, and modes and hard links go both ways.
forkyard exec "$box" -- 'mkdir -p /v2/{bin,cx} /cx; ln -s v2/bin /current; echo right >/v2/cx/f; echo wrong >/cx/f'
forkyard cp "$box:/current/../cx" dotted
is "$(cat dotted/f)" right
ln dotted/f dotted/g
chmod 700 dotted
forkyard cp dotted "$box:/twins"
forkyard cp "$box:/twins" twins
is "$(stat -c %a twins) $(stat -c %h twins/g)" "700 2"
# EA-3: a later copy does not write through those links.
forkyard cp "$box:/cx/f" twins/g
is "$(cat twins/f)" right

# Links keep their own times, and any time comes out as it was.
forkyard exec "$box" -- 'mkdir /timed; cd /timed; touch -d @10000000000 late; ln -s late link; touch -h -d @1000000000 link'
forkyard cp "$box:/timed" timed
is "$(stat -c %Y timed/late timed/link | xargs)" "10000000000 1000000000"

# Nothing is written above the destination, and what cannot be copied is an error.
mkdir -p upper/lower && echo local >upper/data && mkfifo pipe
forkyard exec "$box" -- 'mkdir -p /keep/in; echo precious >/keep/data; mkfifo /pipe'
(cd upper/lower && forkyard cp .. "$box:/keep/in")
is "$(forkyard exec "$box" -- cat /keep/data /keep/in/data | xargs)" "precious local"
fails 1 "neither a file nor a directory" forkyard cp pipe "$box:/other"
fails 1 "neither a file nor a directory" forkyard cp "$box:/pipe" other

fails 1 "ID:PATH" forkyard cp tree back
forkyard rm "$box"
