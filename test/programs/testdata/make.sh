# Two makes share one job server.
for d in a b; do
	mkdir $d
	for i in $(seq 8); do
		printf '#include <stdio.h>\n__attribute__((constructor)) static void f(void) { printf("%s "); }\n' $d$i >$d/$i.c
	done
	printf 'all.o: $(patsubst %%.c,%%.o,$(sort $(wildcard *.c)))\n\tld -r -o $@ $^\n' >$d/Makefile
done
echo 'int main(void) { return 0; }' >main.c
printf 'main: main.o a/all.o b/all.o\n%%/all.o:\n\t$(MAKE) -C $*\n' >Makefile
make -s -j4 CFLAGS=-O2
./main
sha256sum main
