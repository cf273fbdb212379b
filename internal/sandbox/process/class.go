package process

import (
	"fmt"
	"math/big"
	"strings"
	"sync"
)

func cpuid(leaf, subleaf uint32) (a, b, c, d uint32)

// features lists the instructions that programs look for once and then rely on, as CPUID reports them. A class
// holds one bit for each, by position: only ever append. Left out, to keep classes wide, are those that only code
// built for one processor uses (sse4a, avx512_vp2intersect, rdpid, serialize, movdir, clwb), and those that
// sandboxes are denied (protection keys, AMX).
var features = []struct {
	leaf, subleaf uint32
	register      int
	names         string // name:bit
}{
	{1, 0, 2, "sse3:0 pclmulqdq:1 ssse3:9 fma:12 cx16:13 sse4_1:19 sse4_2:20 movbe:22 popcnt:23 aes:25 xsave:26 avx:28 f16c:29 rdrand:30"},
	{7, 0, 1, "fsgsbase:0 bmi1:3 avx2:5 bmi2:8 rtm:11 avx512f:16 avx512dq:17 rdseed:18 adx:19 avx512ifma:21 avx512cd:28 sha_ni:29 avx512bw:30 avx512vl:31"},
	{7, 0, 2, "avx512vbmi:1 waitpkg:5 avx512_vbmi2:6 gfni:8 vaes:9 vpclmulqdq:10 avx512_vnni:11 avx512_bitalg:12 avx512_vpopcntdq:14"},
	{7, 0, 3, "avx512_fp16:23"},
	{7, 1, 0, "sha512:0 sm3:1 sm4:2 avx_vnni:4 avx512_bf16:5 cmpccxadd:7 avx_ifma:23"},
	{7, 1, 3, "avx_vnni_int8:4 avx_ne_convert:5 avx_vnni_int16:10 avx10:19 apx:21"},
	{0xd, 1, 0, "xsaveopt:0 xsavec:1 xgetbv1:2"},
	{0x80000001, 0, 2, "lahf_lm:0 abm:5 3dnowprefetch:8 xop:11 fma4:16 tbm:21"},
	{0x80000001, 0, 3, "rdtscp:27"},
	{0, 0, 1, "intel" + signalFrames + ":1 amd" + signalFrames + ":12"}, // bits in which the vendors' names differ
}

// signalFrames ends the names of the features that only a thread with a tie needs.
const signalFrames = "_signal_frames"

// eachFeature calls fn for every feature in turn, with whether this processor has it.
func eachFeature(fn func(index int, name string, present bool)) {
	highest, _, _, _ := cpuid(0, 0)
	index := 0
	for _, word := range features {
		var regs [4]uint32
		if word.leaf <= highest || word.leaf >= 1<<31 {
			regs[0], regs[1], regs[2], regs[3] = cpuid(word.leaf, word.subleaf)
		}
		for entry := range strings.FieldsSeq(word.names) {
			name, number, _ := strings.Cut(entry, ":")
			var bit int
			_, _ = fmt.Sscan(number, &bit)
			fn(index, name, regs[word.register]>>bit&1 != 0)
			index++
		}
	}
}

// Class describes what this host offers to running programs, as "vdso-features". They have chosen code for
// its processor. Its vDSO matters only to a thread with a tie; otherwise needs leave that part empty.
func Class() string { return tie{vdso: true, vendor: true}.needs() }

func (t tie) needs() string {
	set, withVendor := hostFeatures()
	if t.vendor {
		set = withVendor
	}
	if t.vdso {
		return hostVDSO().Build + "-" + set
	}
	return "-" + set
}

var hostFeatures = sync.OnceValues(func() (string, string) {
	var set, withVendor big.Int
	eachFeature(func(index int, name string, present bool) {
		if present {
			withVendor.SetBit(&withVendor, index, 1)
		}
		if present && !strings.HasSuffix(name, signalFrames) {
			set.SetBit(&set, index, 1)
		}
	})
	return set.Text(16), withVendor.Text(16)
})

// An IncompatibleError says what a host lacks to restore an Image.
type IncompatibleError struct{ What string }

func (e *IncompatibleError) Error() string { return "the snapshot needs " + e.What }

// Compatible returns an *IncompatibleError unless a host of the given Class can restore an Image with these needs.
func Compatible(needs, class string) error {
	if needs == "" || needs == class {
		return nil
	}
	neededVDSO, neededHex, _ := strings.Cut(needs, "-")
	vdso, hex, _ := strings.Cut(class, "-")
	var missing, offered big.Int
	if _, ok := missing.SetString(neededHex[:min(len(neededHex), 256)], 16); !ok || missing.Sign() < 0 {
		return &IncompatibleError{fmt.Sprintf("a host of the unknown class %.80q", needs)}
	}
	if neededVDSO != "" && neededVDSO != vdso {
		return &IncompatibleError{fmt.Sprintf("a kernel with vDSO %.16s, not %s", neededVDSO, vdso)}
	}
	if _, ok := offered.SetString(hex, 16); ok {
		missing.AndNot(&missing, &offered)
	}
	if missing.Sign() == 0 {
		return nil
	}
	what := "a processor with"
	for index, name := range featureNames() {
		if missing.Bit(index) != 0 {
			what += " " + name
		}
	}
	if missing.BitLen() > len(featureNames()) {
		what += " features that this version does not know"
	}
	return &IncompatibleError{what}
}

var featureNames = sync.OnceValue(func() (names []string) {
	eachFeature(func(_ int, name string, _ bool) { names = append(names, name) })
	return names
})
