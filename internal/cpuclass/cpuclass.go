// Package cpuclass says which hosts can run the processes of a snapshot. Hosts and gateways share it.
//
// A host's class and a snapshot's needs have one form, "VDSO-FEATURES": the build of the kernel's vDSO, and a
// set of features in hexadecimal: the processor's, the kernel's, and the levels that the build reads.
// Needs leave the first part empty unless a thread is tied to it.
//
// Invariants:
//   - A feature keeps its bit for ever, as needs are stored with snapshots.
//   - Compatible depends on its arguments alone, so a gateway and a host always agree.
package cpuclass

import (
	"fmt"
	"math/big"
	"slices"
	"strings"
	"sync"

	"github.com/forkyard/forkyard/internal/level"
)

// CPUID executes that instruction.
func CPUID(leaf, subleaf uint32) (a, b, c, d uint32)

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
	{7, 0, 1, "mpx:14"},
	{notCPUID, 0, 0, TimerIDs + ":0"},
	{notCPUID, 0, 0, levelPrefix + "2:0"},
	{notCPUID, 0, 0, levelPrefix + "3:0"},
	{notCPUID, 0, 0, levelPrefix + "4:0"},
	{notCPUID, 0, 0, levelPrefix + "5:0"},
}

// notCPUID is the leaf of features that the processor does not report.
const notCPUID = 1<<32 - 1

// levelPrefix begins the name of a feature that stands for the formats of a level.
const levelPrefix = "level_"

// WithLevel adds the formats of every level up to l to a class, or to needs. Level 1 has no feature, as every host reads it.
func WithLevel(class string, l level.Level) string {
	for ; l > level.One; l-- {
		class = With(class, fmt.Sprint(levelPrefix, l))
	}
	return class
}

// TimerIDs is a feature of the kernel, which CPUID does not report: it lets a timer's id be chosen.
const TimerIDs = "timer_ids"

// With adds a feature of the kernel to a class, or to needs.
func With(class, name string) string {
	vdso, hex, _ := strings.Cut(class, "-")
	var set big.Int
	set.SetString(hex, 16)
	return vdso + "-" + set.SetBit(&set, slices.IndexFunc(list(), func(f feature) bool { return f.name == name }), 1).Text(16)
}

// signalFrames ends the names of the features that stand for a vendor's layout of signal frames.
const signalFrames = "_signal_frames"

// registerSets are the features that add registers which glibc's loader saves while it binds a symbol. It works out the
// stack space for that when a program starts, and would overwrite the stack on a processor that has more of them.
var registerSets = []string{"avx", "mpx", "avx512f", "apx"}

// unused is a feature that no program needs. It is listed only for its registers.
const unused = "mpx"

// A feature is one entry of the table above. Its index in list is its bit in a class.
type feature struct {
	name          string
	leaf, subleaf uint32
	register, bit int
}

var list = sync.OnceValue(func() (all []feature) {
	for _, word := range features {
		for entry := range strings.FieldsSeq(word.names) {
			name, number, _ := strings.Cut(entry, ":")
			f := feature{name: name, leaf: word.leaf, subleaf: word.subleaf, register: word.register}
			_, _ = fmt.Sscan(number, &f.bit) // the table is well formed
			all = append(all, f)
		}
	}
	return all
})

func (f feature) present() bool {
	const firstExtendedLeaf = 1 << 31
	if highest, _, _, _ := CPUID(0, 0); f.leaf == notCPUID || f.leaf > highest && f.leaf < firstExtendedLeaf {
		return false
	}
	a, b, c, d := CPUID(f.leaf, f.subleaf)
	return [4]uint32{a, b, c, d}[f.register]>>f.bit&1 != 0
}

// Features returns this processor's features, in the form that a class has them.
var Features = sync.OnceValue(func() string {
	return encode(func(f feature) bool { return f.present() && !strings.HasSuffix(f.name, signalFrames) })
})

// FeaturesAndVendor adds the vendor to Features. A thread needs that while it is inside a signal handler.
var FeaturesAndVendor = sync.OnceValue(func() string { return encode(feature.present) })

func encode(has func(feature) bool) string {
	var set big.Int
	for index, f := range list() {
		if has(f) {
			set.SetBit(&set, index, 1)
		}
	}
	return set.Text(16)
}

// An IncompatibleError says what a host lacks to restore a snapshot.
type IncompatibleError struct{ What string }

func (e *IncompatibleError) Error() string { return "the snapshot needs " + e.What }

// Compatible returns an *IncompatibleError unless a host of the given class can restore a snapshot with these needs.
func Compatible(needs, class string) error {
	if needs == "" || needs == class {
		return nil
	}
	neededVDSO, neededHex, _ := strings.Cut(needs, "-")
	vdso, hex, _ := strings.Cut(class, "-")
	needed, ok := new(big.Int).SetString(neededHex[:min(len(neededHex), 256)], 16)
	if !ok || needed.Sign() < 0 {
		return &IncompatibleError{fmt.Sprintf("a host of the unknown class %.80q", needs)}
	}
	if neededVDSO != "" && neededVDSO != vdso {
		return &IncompatibleError{fmt.Sprintf("a kernel with vDSO %.16s, not %s", neededVDSO, vdso)}
	}
	offered, ok := new(big.Int).SetString(hex, 16)
	if !ok {
		offered = new(big.Int)
	}

	var missing, added []string
	var highest string // of the levels that the host lacks
	runs := false      // needs that name no feature of a processor are those of files alone
	for index, f := range list() {
		runs = runs || f.leaf != notCPUID && needed.Bit(index) != 0
		switch {
		case needed.Bit(index) > offered.Bit(index) && strings.HasPrefix(f.name, levelPrefix):
			highest = strings.TrimPrefix(f.name, levelPrefix)
		case needed.Bit(index) > offered.Bit(index) && f.name != unused:
			missing = append(missing, f.name)
		case needed.Bit(index) < offered.Bit(index) && slices.Contains(registerSets, f.name):
			added = append(added, f.name)
		}
	}
	if highest != "" {
		return &IncompatibleError{"a newer Forkyard, for the formats of level " + highest}
	}
	if new(big.Int).AndNot(needed, offered).BitLen() > len(list()) {
		return &IncompatibleError{"a newer Forkyard, for features that this version does not know"}
	}
	switch {
	case slices.Contains(missing, TimerIDs):
		return &IncompatibleError{"Linux 6.15, as a process has made very many timers"}
	case len(missing) > 0:
		return &IncompatibleError{"a processor with " + strings.Join(missing, " ")}
	case len(added) > 0 && runs:
		return &IncompatibleError{"a processor without " + strings.Join(added, " ") + ", as its programs have left no room to save those registers"}
	}
	return nil
}
