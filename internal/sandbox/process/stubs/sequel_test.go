package stubs

import (
	"fmt"
	"testing"
)

func TestLaterSitesAreChosen(t *testing.T) {
	// These are as in glibc 2.41, where the caller comes first. Its other call is one that both editions redirect.
	const cancellable = `call 9f; mov edx, [rbx+0x308]; ret; .cfi_endproc; .balign 16
9: .cfi_startproc; mov eax, [rdi]; test byte ptr [rdi], 8; jne _start; mov r11, rdi; mov rax, rsi; mov rdi, rdx; mov rsi, rcx; mov rdx, r8
mov r10, r9; mov r8, [rsp+8]; mov r9, [rsp+16]; mov [rsp+8], r11; syscall; ret; .cfi_endproc; .balign 16
.cfi_startproc; mov eax, 5; syscall`
	for source, want := range map[string]string{
		"mov eax, 83; syscall":                                                                 "before",
		"mov eax, 0; syscall; cmp rax, -4096":                                                  "",
		"mov eax, 257; syscall; cmp rax, -4096":                                                "after 257",
		"mov eax, 61; syscall; mov edi, eax; cmp rax, -4096":                                   "after 61",
		"mov eax, 257; syscall; 1: cmp rax, -4096; je 1b":                                      "before",
		"mov eax, 257; syscall; mov eax, 5; syscall":                                           "",
		"mov eax, 2; jz 1f; mov eax, 85; 1: mov rdi, r8; mov rsi, r9; syscall; cmp rax, -4096": "before",
		cancellable: "after any",
		"mov eax, 1; syscall; cmp rax, -4096; ja 1f; ret; nop; 1: mov edx, 7":           "after 1",
		"mov eax, 1; syscall; cmp rax, -4096; ja 1f; nop; 1: mov edx, 7":                "",
		"jz 1f; mov eax, 1; syscall; cmp rax, -4096; ja 1f; ret; 1: mov edx, 7":         "",
		"jz 2f; mov eax, 1; syscall; 2: cmp rax, -4096; ja 1f; ret; 1: mov edx, 7":      "",
		"jz 2f; mov eax, 1; syscall; cmp rax, -4096; ja 1f; ret; 2: nop; 1: mov edx, 7": "",
	} {
		var got string
		for _, site := range searchBytes(t, compile(t, ".cfi_startproc;"+source+"; ret; .cfi_endproc; .balign 16")).LaterSites {
			switch check(t, assembleBoth(site)); {
			case site.Sequel == nil:
				got += "before"
			case site.Sequel.Cancellable:
				got += "after any"
			default:
				got += fmt.Sprint("after ", site.Sequel.Number)
			}
		}
		if got != want {
			t.Errorf("%s: got %q, want %q", source, got, want)
		}
	}
}
