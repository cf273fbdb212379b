# Prepares /kit, which every program inherits.
set -e
cd /kit
gcc -O1 -o refill refill.c
gcc -static -include string.h -include sys/shm.h -xc -o segments - <<'END'
int main(void) {
	for (;;) shmdt(memset(shmat(shmget(0, 1 << 16, 0600), 0, 0), 1, 1 << 16));
}
END
library() { echo "$2 char *get(void) { return table; }" | gcc -shared -fPIC -xc -o "$1" -; }
library large.so 'char table[1 << 20] = {[0 ... (1 << 20) - 1] = 7};'
library other.so 'char table[1 << 20] = {[0 ... (1 << 20) - 1] = 9};'
library small.so 'char table[1 << 10] = {7};'
library plain.so 'const char text[1 << 20] = {1}; char table[1 << 10] = {7};'
for i in $(seq 0 59); do head -c 64K /dev/urandom >inherited$i; done
mkfifo in out

# serve COMMAND starts a program in the background. next has it take a step, and prints its answer.
cat >serve <<'END'
#!/bin/bash
mkdir -p /w && cd /w
"$@" <>/kit/in 1<>/kit/out 2>/kit/errors &
echo $! >/kit/pid
exec /kit/next
END
cat >next <<'END'
#!/bin/bash
exec 3<>/kit/in 4<>/kit/out
echo >&3
until IFS= read -rt 1 -u 4 part; do
	line+=$part
	kill -0 "$(</kit/pid)" 2>/dev/null || { printf 'the program is gone %s' "$(tail -n 1 /kit/errors)" && exit; }
done
printf %s "$line$part"
END
chmod +x serve next
