package sandbox

import (
	"fmt"
	"os"
	"testing"

	"github.com/forkyard/forkyard/internal/sandbox/process/stubs"
)

func TestStubsDoNoHarm(t *testing.T) {
	top := newYard(t)
	flags, err := os.ReadFile("testdata/flags.c")
	check(t, err)
	write := func(name, text string) string { return fmt.Sprintf("cat >%s <<'END'\n%s\nEND\n", name, text) }
	// The writer's open returns once the program waits.
	const start = "mkfifo /in /out; (/p &>/said; cat /said >/out) &>/dev/null & exec 3>/in; sleep 600 &>/dev/null & "
	const finish = "echo >/in; cat /out"

	// RT-2.
	t.Run("FlagsAreKept", func(t *testing.T) {
		for _, build := range []string{
			"gcc -mno-red-zone -o /p /p.c;",
			`gcc -mno-red-zone -DLATER -shared -fPIC -o /p.so /p.c
			echo 'void *dlopen(), *dlsym(); int main() { ((int (*)())dlsym(dlopen("/p.so", 2), "main"))(); }' | gcc -xc -o /p -;`,
		} {
			b := top.create(t, nil)
			b.sh(write("/p.c", string(flags)) + build + "echo >/in; /p && rm /in || exit;" + start)
			equal(t, b.replaceByChild(top).sh(finish), "kept\n")
		}
	})

	// RT-3.
	t.Run("DataInTheTextIsKept", func(t *testing.T) {
		b := top.create(t, nil)
		b.sh(write("/outer.c", carrier) + `cd /; echo 'int main() { return remove("x"); }' | gcc -w -static -xc -o whole -; objcopy -O binary -j .text whole bare`)
		for _, how := range []string{"whole gcc", "bare gcc", "bare gcc -s", "bare gcc -static -s"} {
			equal(t, b.sh("cd /; set "+how+"; cp $1 inner; ${@:2} -o outer outer.c 2>&1 && ./outer | cmp - inner 2>&1 || echo $@"), "")
		}
		// As with musl or Go, no table lists the runtime.
		b.sh("cd /; cp whole inner; gcc -static -s -o outer outer.c && objcopy --rename-section .eh_frame=.other outer && ./outer | cmp - inner")
	})

	// RT-4, and what RT-3's cure must not undo: no table lists this code.
	t.Run("AssemblyRunsAndSeesConstantNumbers", func(t *testing.T) {
		b := top.create(t, nil)
		b.sh(write("/p.s", exercise))
		for _, how := range []string{"", "-s", "-no-pie -s", "-static -s"} {
			equal(t, b.sh("gcc "+how+" -o /p /p.s 2>/dev/null; /p; echo $?"), fmt.Sprintln(stubs.ConstantDevice&0xff))
		}
	})

	// BT-4.
	t.Run("SoDoesAnUnlistedCallback", func(t *testing.T) {
		b := top.create(t, nil)
		b.sh(write("/p.c", callback))
		for _, how := range []string{"", "-fno-pie -no-pie"} {
			equal(t, b.sh("gcc -w -O2 -s -fno-asynchronous-unwind-tables "+how+" -o /p /p.c; /p"), fmt.Sprint(stubs.ConstantDevice))
		}
	})
}

const callback = `#include <stdio.h>
#include <stdlib.h>
static void last(void) {
	long number = 4, answer[18];
	asm volatile("syscall" : "+a"(number) : "D"("/"), "S"(answer) : "rcx", "r11", "memory");
	printf("%ld", answer[0]);
}
int main() { atexit(last); }`

const carrier = `#include <stdio.h>
__asm__("start: .incbin \"inner\"\n end:\n");
extern const char start[], end[];
int main() { fwrite(start, 1, end - start, stdout); }`

// exercise exits with the low byte of the root's device.
const exercise = `.intel_syntax noprefix
.data
root: .asciz "/"
answer: .zero 144
.text
.globl main
look:
	mov eax, 4
	movabs rdi, offset root
	movabs rsi, offset answer
	syscall
	mov rdi, [rsi]
	ret
main:
	mov eax, 87
	movabs rdi, offset root
	syscall
	mov eax, 4
	lea rsi, [rsp-144]
	syscall
	call look
	mov eax, 60
	syscall`
