package stubs

import (
	"bufio"
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"
)

var census = flag.String("census", "", "a file that lists more programs and libraries to compare with their disassembly")

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func searchBytes(t testing.TB, file []byte) *Findings {
	t.Helper()
	found, err := Search(t.Context(), bytes.NewReader(file), int64(len(file)), NewBudget())
	check(t, err)
	check(t, found.Validate())
	return found
}

// compile links assembly into a static program.
func compile(t testing.TB, source string) []byte {
	t.Helper()
	out := filepath.Join(t.TempDir(), "program")
	gcc := exec.Command("gcc", "-nostdlib", "-static", "-Wl,--eh-frame-hdr", "-x", "assembler", "-o", out, "-")
	gcc.Stdin = strings.NewReader(".intel_syntax noprefix\n.globl _start\n_start:\n" + source + "\n")
	if text, err := gcc.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, text)
	}
	file, err := os.ReadFile(out)
	check(t, err)
	return file
}

func TestSitesAreChosen(t *testing.T) {
	const before, after = ".cfi_startproc;", "; ret; .cfi_endproc; .balign 16"
	for name, c := range map[string]struct {
		source   string
		calls    callSet
		replaced uint32
		obstacle bool
	}{
		"a constant":                   {source: "mov eax, 262; mov r10d, ecx; syscall", calls: callsNumbered(262), replaced: 5},
		"another call":                 {source: "mov eax, 1; syscall"},
		"another call, in a loop":      {source: "mov r8d, 202; 1: mov eax, r8d; syscall; test eax, eax; jnz 1b"},
		"either of two":                {source: "mov r8d, 4; test edi, edi; jz 1f; mov r8d, 6; 1: mov eax, r8d; mov rdi, rsi; syscall", calls: callsNumbered(4) | callsNumbered(6), replaced: 6},
		"an argument":                  {source: "mov rax, rdi; mov rdi, rsi; syscall", calls: anyCall, replaced: 6},
		"a register that a call loses": {source: "mov r8d, 1; call 2f; mov eax, r8d; mov rdi, rsi; syscall; 2:", calls: anyCall, replaced: 6},
		"a branch to the call":         {source: "mov eax, 5; 1: syscall; cmp rax, -4; je 1b", calls: anyCall, replaced: 6},
		"an operand":                   {source: "mov eax, 5; mov ecx, 0x050f"},
		"after AVX-512 and SHA":        {source: "vpternlogd zmm1, zmm2, [rax+0x50f], 15; sha1rnds4 xmm1, xmm2, 1; rorx eax, ebx, 5; endbr64; mov eax, 5; syscall", calls: callsNumbered(5), replaced: 5},
		"between two branches":         {source: "jz 1f; jc 2f; 1: syscall; 2: inc eax", obstacle: true},
		"a table after the function":   {source: "ret; .cfi_endproc; .rept 40; .byte 0, 5, 10, 15, 5, 1, 2, 3; .endr; .rept 8; .long 0x050f; .endr; .cfi_startproc"},
	} {
		found := searchBytes(t, compile(t, before+c.source+after))
		var calls callSet
		var replaced uint32
		for _, site := range found.Sites {
			calls, replaced = callSet(site.Calls), replaced+site.Replaced
		}
		if calls != c.calls || replaced != c.replaced || (found.Obstacle != "") != c.obstacle {
			t.Errorf("%s: found %v", name, found)
		}
	}
}

var (
	disassembled = regexp.MustCompile(`^ *([0-9a-f]+):\t(\S+) *(\S*)`)
	loadsNumber  = regexp.MustCompile(`^\$0x([0-9a-f]+),%[er]ax$`)
)

// TestSitesAgreeWithObjdump checks that every site is a system call, and that every system call just after a
// translated number is a site.
func TestSitesAgreeWithObjdump(t *testing.T) {
	self, err := os.Executable()
	check(t, err)
	paths := []string{"/lib/x86_64-linux-gnu/libc.so.6", "/lib64/ld-linux-x86-64.so.2", "/sbin/ldconfig", self}
	if *census != "" {
		list, err := os.ReadFile(*census)
		check(t, err)
		paths = strings.Fields(string(list))
	}
	for _, path := range paths {
		file, err := os.ReadFile(path)
		check(t, err)
		began := time.Now()
		found := searchBytes(t, file)
		took := time.Since(began)
		if found.Obstacle != "" || len(found.Sites) == 0 && *census == "" {
			t.Errorf("%s: %d sites; %s", path, len(found.Sites), found.Obstacle)
		}
		if len(found.Sites) == 0 && len(file) > 4<<20 { // objdump would take long
			continue
		}
		p := openProgram(&blockReader{file: bytes.NewReader(file), size: uint64(len(file)), budget: NewBudget(), blocks: map[uint64][]byte{}})
		if p == nil {
			continue
		}
		sites := map[uint64]bool{}
		listed, err := exec.Command("objdump", "-d", "--no-show-raw-insn", path).Output()
		check(t, err)
		for _, site := range found.Sites {
			address, _ := p.addressOf(site.Offset + uint64(site.Call))
			sites[address] = true
			if !bytes.Contains(listed, fmt.Appendf(nil, " %x:\t", address-uint64(site.Call))) {
				t.Errorf("%s: the site of %#x starts in the middle of an instruction", path, address)
			}
			if err := assembleBoth(site); err != nil {
				t.Errorf("%s: %#x: %v", path, address, err)
			}
		}
		calls := 0
		for address, number := range systemCalls(listed) {
			if Translates(number) && !sites[address] {
				t.Errorf("%s: missed call %d at %#x", path, number, address)
			}
			delete(sites, address)
			calls++
		}
		for address := range sites {
			t.Errorf("%s: there is no system call at %#x", path, address)
		}
		if calls > 0 {
			t.Logf("%s: %d sites among %d system calls, in %v", path, len(found.Sites), calls, took)
		}
	}
}

func assembleBoth(site *Site) (err error) {
	for _, edition := range []Edition{First, Second} {
		page := &Page{Address: 1<<32 - edition.size(), Edition: uint32(edition)}
		_, failed := assemble(site, 1<<32, page, page.Address+uint64(edition.headerSize()+len(edition.sharedCode())))
		err = errors.Join(err, failed)
	}
	return err
}

// systemCalls returns their numbers by address, or -1 where the few instructions before one do not show it.
func systemCalls(text []byte) map[uint64]int {
	calls, number := map[uint64]int{}, -1
	for lines := bufio.NewScanner(bytes.NewReader(text)); lines.Scan(); {
		line := lines.Text()
		if !strings.Contains(line, "ax") && !strings.Contains(line, "call") && !strings.Contains(line, "\tj") && !strings.Contains(line, "\tret") {
			continue
		}
		parts := disassembled.FindStringSubmatch(line)
		if parts == nil {
			continue
		}
		if parts[2] == "syscall" {
			address, _ := strconv.ParseUint(parts[1], 16, 64)
			calls[address] = number
		}
		number = -1
		if constant := loadsNumber.FindStringSubmatch(parts[3]); constant != nil && parts[2] == "mov" {
			n, _ := strconv.ParseUint(constant[1], 16, 31)
			number = int(n)
		}
	}
	return calls
}

func TestSearchIsBounded(t *testing.T) {
	file := compile(t, ".rept 200000; syscall; .endr")
	budget := &Budget{Bytes: 1 << 30, Instructions: 1 << 20}
	if _, err := Search(t.Context(), bytes.NewReader(file), int64(len(file)), budget); !errors.Is(err, ErrTooMuchCode) {
		t.Errorf("got %v", err)
	}
}

func FuzzSearch(f *testing.F) {
	f.Add(compile(f, ".cfi_startproc; mov eax, 5; 1: syscall; cmp rax, -4; je 1b; lea rsi, [rip+9]; mov eax, edi; syscall; ret; .cfi_endproc"))
	f.Fuzz(func(t *testing.T, file []byte) {
		found := searchBytes(t, file)
		if strings.Contains(found.Obstacle, "cannot be decoded") {
			t.Error("the search panicked")
		}
		for _, site := range found.Sites {
			_ = assembleBoth(site)
		}
	})
}

// A snapshot may hold any site that Validate accepts.
func FuzzAssemble(f *testing.F) {
	f.Add([]byte{0xb8, 5, 0, 0, 0, 0x0f, 0x05, 0x74, 0xf0}, uint32(5), uint32(9), uint32(anyCall))
	f.Fuzz(func(_ *testing.T, code []byte, call, replaced, calls uint32) {
		site := &Site{Code: code, Call: call, Replaced: replaced, Calls: calls}
		if (&Findings{Sites: []*Site{site}}).Validate() == nil {
			patched(site, 1<<32, 1<<32-memoryPage)
			_ = assembleBoth(site)
		}
	})
}
